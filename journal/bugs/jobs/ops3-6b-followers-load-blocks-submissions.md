# ops3-6b: a load that blocked on a follower blocked every submission in its term

**Found by.** A rerun of the script of [ops3-6](ops3-6-compaction-blocks-retention.md), on real processes.

**How it showed.** After a restart and a `stop` of the job whose factory blocked, `submit` of another job never returned.

**Cause.** The coordinator had begun to load the job as a follower, and then won the election. That load held the standby's
lock, and was cancelled only by the start of another job, which needs the lock.

**Fix.** On a leader, that load is cancelled once the job has ended.

**Test.** `cli/test_blocked_standby.py`.

**Cost.** The validation of a job that ends during such a load loads it again.
