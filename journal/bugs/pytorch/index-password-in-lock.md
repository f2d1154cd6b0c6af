# The index's password entered the lock

- **Found by:** an independent test of security.
- **How it showed:** with uv's `emit-index-url`, the password was on every node and in the export.
- **Cause:** the lock was whatever `uv pip compile` printed.
- **Fix:** the lock is written from the pinned and hashed lines of that output, and from nothing else.
- **Test:** `test_uv_configuration_changes_neither_the_lock_nor_a_file` in `tests/pytorch/test_requirements.py`.
- **Cost:** a lock that 0.4.0 stored keeps its line, because the job's digests cover it.
