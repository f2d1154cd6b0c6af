# ci-9: the retention test waited for the deletion of a running job's input

- **Found by:** CI.
- **How it showed:** `test_earlier_jobs_keep_only_their_final_model_until_they_are_deleted` timed out
  once, waiting until no blob from before the last submission was left. All three disks held only the new
  job's 23 blobs.
- **Cause:** The test was wrong. Blobs are named by content, and the datasets of seeds 1 and 4 have two
  in common. If a replica still held the deleted job's copy when the test listed the old blobs, the test
  required the deletion of an input of the new job. The shared blobs were measured; that the recovered
  replica held one is inferred.
- **Fix:** The test prepares the last table itself, and exempts the blobs of that dataset. Its seeds and
  timeout are unchanged.
- **Test:** That test, in `tests/cli/test_retention.py`.
- **Cost:** None.
