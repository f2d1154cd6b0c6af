# R7: plan said that the 200M job fits into six hours

**Found by:** a run of 200M parameters on 480 machines.

**How it showed:** Commit 17e14fc took 5.0 to 6.7 s a step, where `plan` said 2.2 s. A development build
before 47cc9fb took 5.3 s with faults; with the slower float32, `plan` still said 3.0 s.

**Cause:** The model was fitted at 48 workers, and has no hedges, slow coordinators or lost links.

**First fix:** It added the 3.0 s that it could not explain at 477 workers, in proportion to the parameters and the
workers beyond 48, and said 6.0 s. Release 0.4.0 then measured 2.87 s, so that constant described a build that no longer
exists, and doubled the projection (row 8.9, found by a reading of the manual).

**Fix:** `fleet_delay_ns` is fitted to the run of 0.4.0, which gives 0. `plan` says 3.0 s, or 3.4 s with the costs of
those machines. That is still a fit to one run of 31 steps, and it names the workers as the limit where the run's was the
coordinators. 0.4.1 has not run on 480 machines.

**Test:** `planning/test_plan.py::test_large_job_is_projected_near_its_measured_time_and_no_faster`. It replaces a test
whose lower limit was the 5.3 s of the old build, and the expected failure for six hours.

**Cost:** None.
