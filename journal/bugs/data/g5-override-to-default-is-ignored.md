# G5: an override that equals the default was ignored

- **Found by:** independent test of tables.
- **How it showed:** `predict --set data.target_column=y` forecast 1,008 for 20.
- **Cause:** A default value was taken for an omitted key.
- **Fix:** The commands pass the keys that were set. One that contradicts a prepared dataset exits 2, also in
  `train` and `submit`, unless the store is unavailable at their start. A `JobConfig` in Python has no such
  record.
- **Test:** `tests/data/test_append_conventions.py`: `test_predict_applies_an_override_to_the_default`,
  `test_train_refuses_a_default_that_contradicts_the_dataset`.
- **Cost:** None measured.
