# R1: a job never started while workers kept joining

**Found by:** an independent test of recovery and churn.

**How it showed:** With one worker too few and a join every 5 s, the job met its deadline at version 0.

**Cause:** Each new name restarted the wait for the missing worker.

**Fix:** Replacements no longer extend that wait. The original case now finishes.

**Test:**
`protocol/test_stalls.py::test_a_fleet_that_is_one_short_starts_although_workers_keep_being_replaced`.
