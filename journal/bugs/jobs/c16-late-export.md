# C16: an export was written after the deadline

- **Found by:** independent test of the clients.
- **How it showed:** `ship` after an outage of the store, and an export 40 s late with a slow
  factory.
- **Cause:** nothing compared the export with the deadline, the export waited for the store, and the
  reserved time excludes the factory.
- **Fix:** a late export exits 3 with `hold`. The export needs no store (V8), and the wait for a
  validation's data ends at the deadline. With a deadline, the factory runs while the job trains.
- **Test:** `test_export_after_the_deadline_is_held` and
  `test_factory_of_a_job_with_a_deadline_runs_before_the_wait` in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** A field in the job record. The waiting command holds the model in memory.
