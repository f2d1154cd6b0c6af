# review2-1: a shard's first copies could share a host

- **Found by:** Independent review of the changed tests.
- **How it showed:** In the simulation, with nine of a group's 16 workers on one host, a team had two
  workers of that host. A test of 17e14fc required distinct hosts for this input, and 47cc9fb deleted it.
- **Cause:** `form_bundles` put each worker in exactly one team, so a host with more workers than there
  are teams was in some team twice. The first assignment to groups made that common: it kept the
  workers of a host together, so four hosts of eight workers became two groups of two hosts.
- **Fix:** A host has at most one worker in each team, and its others only audit. The group has as many
  teams as the remaining workers fill. The first assignment spreads each host over its site's groups.
  A group with fewer hosts than a team needs has no such placement, and keeps every worker in a team.
- **Test:** `tests/protocol/test_host_placement.py`.
- **Cost:** A group with a large host has fewer and larger bundles: two instead of four in the example.
