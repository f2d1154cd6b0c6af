# V8: a saved model could not be exported without its dataset

- **Found by:** independent test of the documented limits.
- **How it showed:** `export` and `read_weights` failed after `prepare --prune` or a move.
- **Cause:** an export reads the series ids, and the state of version 0 needs the first batch.
- **Fix:** a submission stores those blobs with the job (`jobs/export_archive.py`). A restore
  from a snapshot reads no input. A job of an earlier release gets the copy at its next resume, or
  from an idle leader if its dataset is at a URL (`cli/test_deferred_work.py`).
- **Test:** `test_every_version_is_exported_without_the_dataset` in
  `tests/cli/test_offline_reads.py`, and
  `test_requests_outlast_a_slow_load_and_an_export_needs_no_store` in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** One trial export in a submission whose dataset is not uploaded, and the disk space of
  the copy; not measured.
- **Prune:** a stopped run of 0.2.0 has no copy, so `--prune` retains the states of earlier releases
  ([design](../../design/store-writes.md)). Test:
  `data/test_store_writes.py::test_prune_retains_the_states_of_an_earlier_release`.
- **Limit:** if the user deletes the dataset of such a job, its series ids are stored nowhere
  (the expected failure of `cli/test_offline_reads.py::test_job_of_revision_3_is_exported_without_its_dataset`).
