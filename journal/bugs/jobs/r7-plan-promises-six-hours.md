# R7: plan said that the 200M job fits into six hours (open in part)

**Found by:** a run of 200M parameters on 480 machines.

**How it showed:** Commit 17e14fc took 5.0 to 6.7 s a step, where `plan` said 2.2 s. A development build
before 47cc9fb took 5.3 s with faults; with the slower float32, `plan` still said 3.0 s.

**Cause:** The model was fitted at 48 workers, and has no hedges, slow coordinators or lost links.

**Fix:** It adds the 3.0 s that it cannot explain at 477 workers, in proportion to the parameters and the
workers beyond 48. That is a fit to one run. It now says 6.0 s and 8 h 23 min. The job itself still misses its
six hours.

**Test:** `planning/test_plan.py::test_large_job_is_not_projected_faster_than_it_was_measured`.

**Expected failure:** `planning/test_plan.py::test_large_job_is_projected_to_end_within_six_hours`.
