# A rewritten Parquet file with an equal footer passes a resume (open in part)

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** a file's labels were reordered. The resume exited 0, and `replay` then failed.
- **Cause:** only the footer identified a file. It has sizes and statistics, but no checksum of the values.
- **Fix:** the submission's scan digests the bytes of the files, under the 60 s of a map-style dataset's scan. A resume
  compares that digest.
- **Rejected:** the ETag or the modification time. A copy or a second upload of the same bytes changes them, and the
  job could never be resumed.
- **Still open:** files that take longer to read, and a rewrite while the job runs.
- **Test:** `test_rewritten_file_with_an_equal_footer_stops_a_resume` in `tests/pytorch/test_large_datasets.py`, whose
  second case is an expected failure.
- **Cost:** a submission reads the files for up to 60 s, and a resume of such a job reads them once.
