# review2-1: a shard's first copies can share a host (open)

- **Found by:** Independent review of the changed tests.
- **How it showed:** In the simulation, with nine of a group's 16 workers on one host, a team had two
  workers of that host. A test of 17e14fc required distinct hosts for this input, and 47cc9fb deleted it.
- **Cause:** `form_bundles` puts each worker in exactly one team, so a host with more workers than there
  are teams is in some team twice.
- **Fix:** None was tried. No wrong step follows; the loss of that host makes others compute those shards
  again.
- **Test:** The expected failure in `tests/protocol/test_host_placement.py`.
- **Cost:** None.
