# ops-12: a rerun of a night started a second job

**Found by.** Independent test of the operator's tools.

**How it showed.** After the night's job had met its deadline and another job had run, the rerun began
at version 0.

**Cause.** The night resumed only the most recent job.

**Fix.** It resumes its job by id, and retries while the cluster is busy.

**Test.** `tests/night/test_night_stages.py`:
`test_night_that_met_its_deadline_resumes_after_another_job`.

**Cost.** None measured.
