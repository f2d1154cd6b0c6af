# ci-10: the peers' test expected torchrun to name the killed rank

- **Found by:** CI.
- **How it showed:** `test_peer_follows_the_reference_and_survives_a_preemption[ddp-fp16]` failed once.
  The run had restarted and saved all 238 versions, but its output had `exitcode: -6` and no `exitcode:
  -9`.
- **Cause:** The test was wrong. Rank 0 aborted on the reset connection before torchrun's next poll, and
  torchrun logs only one of the ranks that it finds dead.
- **Fix:** The test counts the calls that kill a rank, and requires exactly one of them and exactly one
  failure in torchrun's output.
- **Test:** That test, in `tests/benchmarks/test_peers.py`.
- **Cost:** None.
