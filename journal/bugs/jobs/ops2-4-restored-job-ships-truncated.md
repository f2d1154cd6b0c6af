# ops2-4: a job that had lost versions was finished, and shipped

- **Found by:** independent test of the operator's tools.
- **How it showed:** two disks were lost while the third caught up. After `--accept-data-loss` the job was
  `finished` far below its target, with the verdict of a version that no longer existed.
- **Cause:** a replica copies the control stream first, and only a running job was failed after a data loss.
- **Fix:** every read compares an ended job's record and last validation with its last version. If versions
  are missing, the job is `failed` and has no verdict. A data directory in that state shows it as interrupted.
- **Test:** `cli/test_offline_reads.py::test_job_whose_last_versions_are_missing_is_not_finished`.
- **Cost:** a coordinator's first listing reads one more head for each ended job.
