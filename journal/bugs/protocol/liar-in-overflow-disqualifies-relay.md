# 4.11: the relay that reported a liar in an overflowing attempt lost its duty

- **Found by:** an independent test of the core.
- **How it showed:** an honest relay got "it accused workers whose messages were right", until the next submission.
- **Cause:** honest workers stream the slices that do not overflow, so the relay saw a forged part contradict them. The
  leader's own computation of that shard overflows and yields no slice, and a verdict without a proof blamed the accuser.
- **Failed fix:** a verdict blamed the accuser only if the leader had every shard of the bundle. A relay could then accuse
  falsely without a penalty in such an attempt, and a forged part there proved nothing.
- **Fix:** an overflow carries the integers of its other segments (`ShardFailure.partial_shard`), on the CPU and the GPU. A part
  is compared with those. A part of a segment that overflows is false, since no honest worker streams it. After a non-finite
  gradient or an exception nothing is decided: the kernels may differ in where a NaN spreads, and the job fails anyway.
- **Tests:** `protocol/test_late_evidence.py -k overflowing`, `protocol/test_proofs.py -k overflow`, `gpu/test_backend.py::test_overflow`.
- **Cost:** a shard that overflows also quantizes its wide segments, and a GPU downloads it. No other step changes.
