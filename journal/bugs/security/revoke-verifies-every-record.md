# Each `revoke` of one client verified every stored record again

- **Found by:** the reproduction of [V19](../storage/v19-earlier-job-times-out.md), which revokes 20,000 names.
- **How it showed:** the script did not end in 15 minutes on a loaded machine.
- **Cause:** `Client.revoke` loads the authority for each call, and each load verified the signatures of the whole file, so the total was quadratic.
- **Fix:** a process shares one reader of that file, which verifies only new lines and starts over after a restore.
- **Test:** `test_process_verifies_each_record_of_the_authority_once` in `tests/transport/test_revocation_records.py`.
- **Cost:** a process keeps the records of up to eight authorities in memory.
