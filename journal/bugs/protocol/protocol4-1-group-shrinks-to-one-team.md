# protocol4-1: on three hosts, a group shrank to one team that two stragglers stalled

- **Found by:** Independent test of the protocol. It was a regression of eee7a5c.
- **How it showed:** With 16 workers on hosts of 8, 7 and 1, a step without faults took 0.85 s instead of
  0.48 s. With DIANA on hosts of 6, 5 and 5, two silent workers made a step of 0.9 s take over 4 s.
- **Cause:** The fix of [review2-1](review2-1-team-shares-a-host.md) kept one worker of a host for each
  team. Fewer workers formed fewer teams, which kept still fewer workers, down to one team of three. That
  team computed every shard, and with two members silent it had no median from which they were late.
- **Fix:** That selection is undone: every worker is in a team again.
- **Test:** `tests/protocol/test_host_placement.py`, `-k "team_count or two_stragglers"`.
- **Cost:** review2-1 is open again for a host with more workers than its group has teams.
