# Y8: one validation sample that raised blocked every export

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** `export` exited 1 for each version of a finished job.
- **Cause:** the export passed on every error of the validation.
- **Fix:** the model is exported without metrics, with a warning and a verdict that names the error.
  It fails a gate that applies. A validation that blocks is cancelled at the deadline, or without one
  after six hours.
- **Test:** `test_validation_that_raises_fails_the_gate_but_not_the_export` and
  `test_validation_that_blocks_ends_within_a_day_without_a_deadline` in
  `tests/cli/test_offline_reads.py`.
- **Cost:** Without a deadline, an export cannot run a validation that takes more than six hours.
