# Workers that rejoin a new leader late get their groups drawn again

- **Found by:** a suspicion from an earlier test, confirmed by an independent test of the core.
- **How it showed:** after a failover in a network outage, steps ran with 3 or 4 of 24 workers in one group, and 1 or 2 workers
  then had another group. No result is affected.
- **Cause:** a new leader starts 0.3 s after the last join, and `Planner.select_members` merges half empty groups at once.
- **Fix:** for 10 s a new leader moves no worker, unless a stored group has too few to take part.
- **Tests:** `protocol/test_elastic_groups.py -k "reconnect_late or new_leader"`.
- **Cost:** after a failover that coincides with a real loss, up to 10 s of steps run on depleted groups.
