# 7.1: the test of a silent site failed on a fast machine

- **Found by:** CI. `test_job_continues_without_a_silent_site_before_its_connections_close[False]` failed in 4 of 9 runs on
  idle cores, and in none of 29 on a busy machine.
- **Cause:** the test was wrong. It expected the tenth version after the freeze to have at most 12 workers. The plans omit a
  silent worker after about a second, in which a fast machine saves more than ten versions without waiting for it.
- **Fix:** the test checks the tenth version as before, unless the first version that is planned after the leader's time to
  detect silence (2.5 s) is later. No connection may have closed. Independent reviews found two earlier replacements weaker:
  one waited up to 90 s for such a record, and one always allowed ten more versions.
- **Cost:** none.
