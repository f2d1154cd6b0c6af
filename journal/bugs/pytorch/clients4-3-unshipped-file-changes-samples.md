# clients4-3: the nodes trained without a file that the factory had read

- **Found by:** independent test of the clients.
- **How it showed:** 1.00 for 2.00 in ten corrected rows, with exit status 0 and no warning. The factory
  applied every file that a `glob` found, and `model.files` omitted them.
- **Cause:** the two calls of the factory were compared only by one gradient of 16 samples. Their different
  dataset digests were taken for an uninitialized cache.
- **Fix:** if the code can locate files beside it, the sample digests of
  [Y12](y12-resume-accepts-changed-data.md) are computed for both calls, and must be equal. That also covers a
  file that a native library opens. If the dataset is too slow for a scan, different arrays together with an
  opened, unlisted file are refused. Any other such file is named in a warning: reading a secret beside the
  code is valid.
- **Test:** `test_missing_file_that_changes_one_sample_is_refused` in `tests/pytorch/test_data_files.py`.
- **Cost:** such a job's samples are read twice at submission.
