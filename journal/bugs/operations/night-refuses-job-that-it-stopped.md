# The night blamed an operator for its own `stop`

- **Found by:** an independent test of `night`.
- **How it showed:** After a setting was changed and changed back, status 1.
- **Cause:** Every stopped job of the night's name was refused.
- **Fix:** The night records the jobs that it replaces, before it stops them.
- **Test:** `tests/night/test_night_reruns.py::test_job_that_the_night_has_stopped_is_replaced`.
- **Cost:** None.
