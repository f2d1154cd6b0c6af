# S4: an old join test set the timeouts of a new leader

- **How it showed:** After a slow join test, a later failover took 15 to 18 s in place of 7.
- **Cause:** A new leader estimated a step as six times the time of the workers' first join test.
- **Fix:** [Inherited timings](../../design/inherited-timings.md).
- **Test:** `tests/protocol/test_failover.py`: `test_a_new_leader_ignores_the_times_of_old_join_tests`.
