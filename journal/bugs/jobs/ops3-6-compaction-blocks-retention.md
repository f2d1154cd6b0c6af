# ops3-6: the blocked factory of a job without a snapshot stopped all retention

**Found by.** Independent test of the operator's tools.

**How it showed.** `jobs --delete` freed nothing, and no later job was compacted.

**Cause.** The retention loop awaited the restore of the job's last version, which runs the factory if there is no
snapshot.

**Fix.** After 5 s the restore continues in the background. It is cancelled if the job is deleted or resumed, or if it
has taken 10 minutes and another job waits; it is then repeated after an hour. A plain timeout would never compact a job
whose restore is merely slow.

The API had the same mistake: a blocked export held the lock of all exports on its coordinator forever. It now ends
when its client disconnects.

**Test.** `test_restore_that_blocks_does_not_stop_retention` and
`test_export_whose_factory_blocks_ends_when_its_client_disconnects` in `cli/test_concurrent_retention.py`.

**Cost.** One restore runs at a time, so a blocked one delays the compaction of other jobs by 10 minutes in 70.
