# storage2-5: an earlier job's blocked factory stopped all retention

- **Found by:** independent test of storage.
- **How it showed:** no later job was compacted, and `jobs --delete` freed nothing.
- **Cause:** the retention loop awaited the trial export that lists a compacted job's inputs, without a timeout.
- **Fix:** after 5 s the trial continues in the background, while the job keeps its inputs. It is cancelled after
  10 minutes, and a failed one is repeated after an hour.
- **Test:** `cli/test_concurrent_retention.py::test_trial_export_that_blocks_does_not_stop_retention`.
- **Cost:** one trial runs at a time, so a blocked one delays the deletion of other compacted jobs' inputs.
