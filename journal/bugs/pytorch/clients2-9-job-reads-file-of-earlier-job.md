# clients2-9: a job trained on a cache file that an earlier job had left on the nodes

- **Found by:** independent test of the clients.
- **How it showed:** a factory cached its dataset beside `__file__`. A second job with other arguments
  exited 0 with the first job's weight, 1.0 for 3.0.
- **Cause:** all processes with the same shipped files shared one writable copy, which kept other files.
- **Fix:** each load of the code gets a new directory, which its process locks. A load deletes the
  directories that nobody locks, so a killed process still leaks none. The dataset's digest now skips
  arrays of strings, whose paths would differ between processes.
- **Test:** `test_code_does_not_see_a_file_that_an_earlier_job_wrote_beside_it` and
  `test_only_copies_without_a_live_process_are_deleted` in `tests/pytorch/test_data_files.py`.
- **Cost:** A copy of up to 256 MiB for each process instead of each machine. Each process fills such a cache itself.
