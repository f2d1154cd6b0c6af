# review2-1: a shard's first copies can share a host (open in part)

- **Found by:** Independent review of the changed tests.
- **How it showed:** In the simulation, with nine of a group's 16 workers on one host, a team had two
  workers of that host. A test of 17e14fc required distinct hosts for this input, and 47cc9fb deleted it.
- **Cause:** `form_bundles` puts each worker in exactly one team, so a host with more workers than there
  are teams is in some team twice. The first assignment to groups made that common: it kept the
  workers of a host together, so four hosts of eight workers became two groups of two hosts.
- **Fix:** The first assignment spreads each host over its site's groups. The rest is open. eee7a5c also
  left a host's surplus workers out of the teams, and was undone in that part because it made steps slower
  and let two stragglers stall them ([protocol4-1](protocol4-1-group-shrinks-to-one-team.md)). With
  each worker in one team, the seven other workers of the example cannot fill four teams. No wrong step
  follows; the loss of the large host makes others compute some shards again.
- **Test:** `tests/protocol/test_host_placement.py`, with two expected failures.
- **Cost:** None.
