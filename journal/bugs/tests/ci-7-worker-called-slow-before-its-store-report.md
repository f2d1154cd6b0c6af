# ci-7: a worker was called slow before it could report the store

**Found by.** A search for tests that fail now and then: `cli/test_store_outage.py` on a loaded machine.

**How it showed.** The version that waited for a hanging store had the incident "is slow: 0.196 s a shard
or more; the median is 0.059 s".

**Cause.** A worker reports a read after 0.4 s. With short shards, the leader calls it slow or puts it on
probation sooner. A first attempt lengthened the tests' shards, which only hid that.

**Fix.** In a job with a store, these events and states wait for 1 s. A report in that time cancels them.
The penalty itself applies at once, as before.

**Test.** `protocol/test_fleet.py`: `test_lateness_is_shown_only_once_a_store_delay_could_have_been_reported`.

**Cost.** They show 1 s later. Repetitions within that second count once, and a leader's crash loses it.
