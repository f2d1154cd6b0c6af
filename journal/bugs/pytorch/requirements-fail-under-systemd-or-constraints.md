# `model.requirements` failed under the systemd units, and with a project's constraints

- **Found by:** an independent test of security.
- **How it showed:** uv failed with "Permission denied", or because a constraint of an unrelated package was not pinned.
- **Cause:** the units' user cannot create `$XDG_CACHE_HOME/uv`. `uv pip install --require-hashes` reads the project's
  constraints and overrides.
- **Fix:** uv runs without a cache, and installs with `uv pip sync`, which reads neither. Installed units need no
  change.
- **Test:** `test_uv_configuration_changes_neither_the_lock_nor_a_file` and
  `test_constraint_variable_applies_only_to_the_lock` in `tests/pytorch/test_requirements.py`.
- **Cost:** none beyond that of the missing cache.
