# A read returned a job's old state with its new version

- **Found by:** an independent check of clients' records.
- **How it showed:** `queued` with saved versions, `stopped` at a version of the resume, and a status with the events
  of the next job.
- **Cause:** the control stream and the job's stream are two reads, and nothing checked what happened between them.
- **Fix:** a queued job's versions are not read. For any other job the control stream is read again, and the read
  repeats after a resume. A status repeats until the ledger and the leader name the same job.
- **Rejected by reasoning:** repeating after any new control entry. Concurrent submissions could starve a reader.
- **Test:** `test_state_and_version_have_coexisted` and `test_status_has_the_events_of_its_own_job` in
  `tests/cli/test_job_index.py`.
- **Cost:** one more linearizable read for each ledger or listing.
