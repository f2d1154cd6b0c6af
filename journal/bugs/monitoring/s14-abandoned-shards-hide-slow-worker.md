# S14: a worker that never finished a shard was shown as active

- **How it showed:** With trusted audits, a worker that was 20 times slow had a normal speed. A
  healthy one was listed as slow after one late shard.
- **Cause:** Its tasks were cancelled before 2.5 median times, and gave no sample. One clipped sample
  could lift the moving average over the threshold.
- **Fix:** Eight cancellations in a row, each after the median time, mean slow. The average counts only
  after two late shards in a row, and two normal ones end the state.
- **Test:** `tests/protocol/test_slow_workers.py`, and `test_one_late_shard_does_not_make_a_worker_slow`
  in `test_fleet.py`.
