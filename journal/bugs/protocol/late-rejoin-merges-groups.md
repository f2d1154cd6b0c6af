# Workers that rejoin a new leader late get their groups drawn again (open)

- **Found by:** a suspicion from an earlier test, confirmed by an independent test of the core.
- **How it shows:** after a failover in a network outage, steps ran with 3 or 4 of 24 workers in one group, and 1 or 2 workers
  then had another group. No result is affected.
- **Cause:** a new leader starts 0.3 s after the last join, and `Planner.select_members` merges half empty groups at once.
- **Fix:** none tried.
- **Test:** `protocol/test_elastic_groups.py::test_groups_survive_a_failover_after_which_most_workers_reconnect_late`, an expected failure.
