# 4.8: a busy leader never judged a dispute

- **Found by:** an independent test of the core.
- **How it showed:** with 8 workers and a PyTorch job, a liar was not excluded until the job ended.
- **Cause:** a free audit thread goes to the first caller. The steps asked first, and always had a shard waiting, so the
  second computation of a PyTorch dispute never started.
- **Fix:** a dispute that is four versions old asks first. Younger ones stay off the critical path.
- **Test:** `protocol/test_late_evidence.py::test_leader_that_recomputes_every_shard_judges_a_dispute_within_20_versions`.
- **Cost:** on a leader without a free thread, such a dispute delays a step by up to two computations of its shards.
