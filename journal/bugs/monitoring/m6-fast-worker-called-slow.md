# M6: a worker faster than the median was called slow

**Found by:** an independent test of the status page.

**How it showed:** "slow: 0.029 s a shard or more; the median is 0.097 s".

**Cause:** The worker's time and the median were from different moments.

**Fix:** Each time counts as a ratio to the median of its moment.

**Test:** `protocol/test_fleet.py::test_only_a_slow_worker_is_called_slow_while_the_median_rises`.
