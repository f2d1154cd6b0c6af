# Three upgrade steps discarded or blocked the running night

- **Found by:** an independent test of upgrades, which followed the changelog word for word.
- **How it showed:** after deleting `data.overlap = "add"`, or setting `model.context_length` to the old length, a night of 0.4.0 replaced
  its job and trained from version 0. After `data.missing = "zero"`, a night of 0.3.0 and every later one exited 2.
- **Cause:** `list_legacy_digests` rebuilt the digest of 0.4.0 only from the present values of the keys. The other two steps change the
  job's settings, but the changelog did not say to wait for the running night, nor that `"zero"` needs a new dataset.
- **Fix:** the digests are rebuilt with each rule of `data.overlap`. The changelog has the order of the other steps, and the refusal of a
  key that contradicts the dataset names the way out. Those two keys still replace a job if they are set too early, like any other setting.
- **Test:** `test_night_of_release_0_4_0_keeps_its_job_without_its_overlap_rule` in `tests/night/test_night_upgrades.py`, and
  `test_train_refuses_a_default_that_contradicts_the_dataset`. No test reads the changelog.
- **Cost:** none.
