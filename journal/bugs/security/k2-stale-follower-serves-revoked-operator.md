# K2: a stale follower served a revoked operator

**Found by.** Independent test of clients' histories.

**How it showed.** A paused, restarted or cut-off coordinator returned the ledger and a job's inputs to
a revoked operator.

**Cause.** The revocations came from the local head of the control stream.

**Fix.** Each request is authorized by a linearizable read: a write before it takes effect, a read after
it has its result. Without a quorum the answer is 503. A 421 or 503 needs no read, so failing over is no
slower.

**Test.** `tests/transport/test_stale_coordinators.py`:
`test_stale_follower_authorizes_by_the_current_log`.

**Cost.** One more etcd transaction for each API request; its time was not measured. A coordinator
without a quorum serves no blob.
