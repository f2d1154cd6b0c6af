# A partial fault of the leader's links stopped all saves

- **How it showed:** with the leader's large packets dropped, no version was saved, even after it was powered
  off. With its packets to the storage port dropped, it kept the lease for good.
- **Cause:** the lease, Raft's heartbeats and the status polls are all small messages. A member without a
  quorum was discarded as soon as those polls were answered for 30 s.
- **Fix:** [link probes, and the suspension of a stalled Raft leader](../../design/leadership-follows-progress.md).
- **Test:** `tests/storage/test_partial_faults.py` and `tests/storage/test_progress.py`.
