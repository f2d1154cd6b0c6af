# A rewritten Parquet file with an equal footer went unnoticed

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** a file's labels were reordered. The resume exited 0, and `replay` then failed. A running job read the new rows.
- **Cause:** only the footer identified a file. It has sizes and statistics, but no checksum of the values.
- **Fix:** the submission stores each file's ETag or modification time, and the digests of the 32 MiB blocks that its scan reads
  in 60 s. A read of a file with another tag compares the row group's blocks once, and a resume compares all. If the scan did not
  reach a block, the other tag itself stops the read or the resume.
- **Rejected:** the tag alone, since a copy or a second upload of the same bytes changes it. A digest of every byte, since a
  submission would then read terabytes.
- **Limit:** nodes may have local copies with other times, so without digests a node compares a local file only with its own load.
  Without reading all bytes, nothing shows a rewrite that also restores the time.
- **Test:** `test_rewritten_file_with_an_equal_footer_stops_a_resume` and the four tests after it, in
  `tests/pytorch/test_large_datasets.py`.
- **Cost:** a submission reads the files for up to 60 s, and a resume of such a job reads them once. Each file's load and each read of a
  row group has one more `stat` or `HEAD`. Equal bytes with a new tag stop a job whose files took longer to read.
