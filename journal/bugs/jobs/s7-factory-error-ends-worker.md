# S7: an exception in a factory ended the worker, and the next `submit` did not count it

- **Found by:** a test of partial faults.
- **How it showed:** after one worker had lacked a module of a finished job, a job without that module was
  refused for too few workers, although all were running.
- **Cause:** a worker exited on every failed join test. The idle leader kept the last job's state
  `incompatible`, even for a connected worker.
- **Fix:** a worker whose own load has raised stays connected. It repeats the join test after 5 s, and after
  up to 10 minutes if that keeps failing. An idle leader lists each connected worker as active, and the
  report takes the incompatible workers from the events. A worker that computes other bits still exits.
- **Test:** `tests/cluster/test_failed_load.py`.
- **Cost:** None known.
