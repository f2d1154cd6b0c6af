# Locked packages replaced gradcode's own imports

- **Found by:** an independent test of security.
- **How it showed:** with an old `boto3`, `train` could not read S3. The backport `dataclasses` replaced the standard
  library's module.
- **Cause:** the installation precedes everything in `sys.path`, and the resolution ignored gradcode's `s3` extra.
- **Fix:** the requirements of the installed S3 client constrain the resolution, and an installation drops modules with
  a name of the standard library.
- **Test:** `test_locked_botocore_fits_the_s3_client_of_the_machine` and
  `test_backport_does_not_replace_the_standard_library` in `tests/pytorch/test_requirements.py`.
- **Cost:** a `boto3` that conflicts with the submitter's S3 client exits 2, even if the job reads no S3 URL.
