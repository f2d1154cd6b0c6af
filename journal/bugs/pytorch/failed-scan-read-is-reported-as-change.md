# A failed read in the scan of a resume was reported as changed data

- **Found by:** reading the code, in an independent test of PyTorch jobs.
- **How it showed:** after one failed read of a Parquet block, a resume exited 2 with "the dataset has other samples". At a submission,
  the job silently got no digests.
- **Cause:** the scan took every exception for a sample that cannot be read, and returned no digest.
- **Fix:** an outage of a store exits 1 in both. A resume reports any other exception itself.
- **Test:** `test_failed_read_of_a_block_is_no_change_of_the_data` in `tests/pytorch/test_large_datasets.py`.
- **Cost:** a submission fails if a store is down during its scan.
