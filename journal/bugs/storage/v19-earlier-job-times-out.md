# V19: an earlier job was unreadable after many control entries

- **Found by:** independent check of recorded histories.
- **How it showed:** `export --job` timed out after 20,000 entries.
- **Cause:** each request read the control stream backwards, one entry at a time.
- **Fix:** each coordinator keeps an index of the jobs, which reads each entry once.
- **Test:** `test_ledger_of_an_earlier_job_reads_each_control_entry_once` in
  `tests/cli/test_job_index.py`.
- **Cost:** One more record in memory for each job.
- **Independent check:** After 20,000 writes, the export timed out at 17e14fc and took 1 s at 3e65877. A
  repeated revocation no longer appends an entry, so the copy of the original script raises one name's
  key generation instead. At 17e14fc it revokes one name repeatedly.
