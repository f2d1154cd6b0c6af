# torch3-3: a paused process blocked every model load on its host

- **Found by:** reading the code.
- **How it showed:** in a test, a load waited for another that was deleting an old copy of the shipped files.
- **Cause:** one `flock` on `gradcode-models-UID`, without a timeout, kept the cleanup from deleting a directory
  that its owner had not locked yet.
- **Fix:** no process waits for a lock. The owner locks a hidden directory and then renames it, and the cleanup
  checks that a path still names the directory that it has locked.
- **Test:** `test_process_that_is_paused_while_it_copies_files_blocks_no_other` in
  `tests/pytorch/test_data_files.py`.
- **Cost:** a process that is killed before the rename leaves an empty directory.
