# The test of the fleet's table can measure too few versions (open)

- **Found by:** Ten repeats of `tests/benchmarks/test_fleet.py` on idle cores, of which one failed. It passed ten of ten under load.
- **How it shows:** The table covers only one or two intervals, such as versions 42 to 44, and then lacks a row that the test expects. That
  output is from three later failures of `test_a_job_is_run_and_reported`; the first failure's output was not kept.
- **Cause:** `watch_job` in `benchmarks/fleet/__main__.py` starts to measure when its poll and its first trace have returned, and ends at the absolute
  `--last-version`. At 0.07 s a step, the job can be near or past that version by then.
- **Fix to try:** End the measurement `last_version - warmup` versions after it began. Force the race by delaying the first poll.
- **Test:** None forces it yet. The test uses fixed addresses and ports, so two copies of it cannot run at once.
