# ci-11: a fault test expected a saved version to count a correction

- **Found by:** CI.
- **How it showed:** `test_short_run_keeps_every_promise[false]` failed in two runs with `corrections of
  job` at 0. Every promise had held.
- **Cause:** The test was wrong. Its only certain correction is that of version 7, by a lying relay, and
  its first fault is a power loss near that version. If the leader has stored that the relay lost its
  duty, but has not saved version 7, the next leader needs no correction and no record counts one. A
  power loss at most 0.4 s after version 6 gave this result in 2 of 10 runs; the logs of the failed CI
  runs were not kept.
- **Fix:** The test also accepts a coordinator's log line about the wrong sum, which only a correction
  writes. Its faults, timing and seed are unchanged. `docs/formats.md` says that `event_counts` covers
  the attempts of one leader.
- **Test:** That test, in `tests/history/test_random_faults.py`. The new check holds on the directories
  of both reproductions. `test_a_lying_relay_does_not_return_under_the_next_leader` covers the failover.
- **Cost:** None.
