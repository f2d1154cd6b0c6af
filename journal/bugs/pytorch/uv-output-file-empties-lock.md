# uv's `output-file` emptied the lock

- **Found by:** an independent test of security.
- **How it showed:** `train` overwrote the user's `requirements.txt`, locked nothing, and trained with the machine's
  release.
- **Cause:** the lock was uv's standard output, and nothing compared it with the requirements.
- **Fix:** uv writes to a private file. The submission installs the lock and checks each direct and transitive
  requirement against it.
- **Test:** `test_uv_configuration_changes_neither_the_lock_nor_a_file` and
  `test_lock_that_does_not_cover_the_requirements_is_refused` in `tests/pytorch/test_requirements.py`.
- **Cost:** a configuration with `no-deps`, or that excludes or overrides a needed package, exits 2.
