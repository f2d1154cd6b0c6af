# B6: two relays slowed every step without a penalty

**Found by:** an independent test with bad machines.

**How it showed:** Steps took 1.4 times as long, and nobody went on probation.

**Cause:** The leader accepted unsigned suspects, and did not penalize a node without heartbeats.

**Fix:** Only signed parts are evidence, and such a node is penalized too. The messages of the original case
no longer exist.

**Test:**
`protocol/test_bad_machines.py::test_relays_that_accuse_right_parts_and_pause_their_heartbeats_gain_nothing`
and `protocol/test_fleet.py::test_a_node_without_heartbeats_is_penalized_too`.
