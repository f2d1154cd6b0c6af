# A test of a restore's memory raced with an executor's thread

- **Found by:** A run of `.ci/run` under load.
- **Cause:** The test was wrong. It asserts that the first state is freed before the last payload is applied, but the thread that
  created that state retains it until it is scheduled again. A delay of that thread fails the test every time.
- **Fix:** The test's executor has one thread, which drops each result before its next task. The assertion is unchanged, and still
  fails without the fix that it guards.
- **Test:** `test_a_restore_retains_no_state_before_the_parent`, in `tests/cli/test_standby.py`.
