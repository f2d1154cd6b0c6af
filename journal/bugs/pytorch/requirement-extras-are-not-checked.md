# The extras of a requirement were neither checked nor locked

- **Found by:** an independent test of security.
- **How it showed:** an extra that needs `numpy<1` was accepted, and `fsspec[tqdm]` locked nothing.
- **Cause:** markers were evaluated without an extra, and uv excludes a fixed package together with its extras.
- **Fix:** the submission follows extras through the installed metadata, and adds what the lock lacks to uv's inputs.
- **Test:** `test_extra_of_a_fixed_package_is_locked` and `test_requirement_is_refused` in
  `tests/pytorch/test_requirements.py`.
- **Cost:** a second resolution if a dependency asks for such an extra. Only the submitter compares an extra with its
  fixed packages.
