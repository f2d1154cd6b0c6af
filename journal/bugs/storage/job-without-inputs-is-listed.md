# `jobs` lists a job as exportable whose inputs are lost (open)

- **Found by:** an independent test of operations at scale.
- **How it showed:** two coordinators lost their disks and the third its blobs. After `--accept-data-loss`, `jobs` showed version 12
  as exportable, and `export` exited 1 with the path of `submit`'s temporary directory.
- **Cause:** the listing covers payloads and snapshots, but not the inputs that an export reads.
- **Fix:** none was attempted. Only a trial export knows which inputs those are, and they may be at a URL, so a listing would run
  the job's code and wait for its store. It takes a loss on all three disks, and `export` gives no wrong model.
- **Test:** `test_job_list_omits_the_versions_of_a_job_whose_inputs_are_lost` in `tests/cli/test_offline_reads.py`, an expected failure.
- **Cost:** none.
