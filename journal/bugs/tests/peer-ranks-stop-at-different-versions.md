# The ranks of a peer could stop at different versions, and then hung

- **Found by:** A run of `.ci/run` on 375c741, in which
  `test_variants_of_one_invocation_each_follow_the_reference` hung for 300 s. It then passed 48 times.
- **Cause:** Rank 0 announced a last version two steps ahead, and each rank read it in a background thread.
  Nothing made a rank wait for that thread. A step of the test's model takes milliseconds, so a descheduled
  thread let its rank begin a further allreduce while the others waited in the final barrier. The failed run
  left no stack, so this is the cause of a hang with the same signs, which a delay of that thread gives every time.
- **Fix:** Each rank reads the store during a step, and waits for that read before the next. The
  round trip still overlaps with the step. The test's launcher also fails as soon as any rank does.
- **Test:** `test_ranks_stop_at_one_version_if_one_reads_the_stop_signal_late`, in `tests/benchmarks/test_peers.py`.
- **Cost:** One request to rank 0's store for each rank and step, off the critical path. gradcode itself was not affected.
