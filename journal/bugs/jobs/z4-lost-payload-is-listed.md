# Z4: `jobs` lists a version whose payload every replica has lost

- **Found by:** reading the code; reproduced on a stopped run.
- **How it showed:** version 1 was listed as exportable, and reading it failed. By reading, a running replica
  only logs the loss.
- **Cause:** the listing follows from the pruned range and the snapshots, and checks no payload.
- **Fix:** a listing compares each replica's references with its blob directory, and with the blobs that the
  replica has found corrupt. If no replica has a payload, the range starts at the next snapshot. Earlier versions
  can still be exported. The repair now treats a corrupt blob as a missing one.
- **Test:** `cli/test_offline_reads.py::test_job_list_omits_a_version_whose_payload_every_replica_has_lost` and
  `cli/test_kept_versions.py::test_job_list_omits_the_versions_that_need_a_lost_payload`.
- **Cost:** one directory listing for each `jobs` and `export`; not measured. A stopped run has no scrubber, so
  its listing reads one copy of each payload (`test_job_list_omits_a_version_whose_payload_is_corrupt_on_every_replica`).
  A running cluster knows a corruption of all three copies once its scrubber or an export has read them.
