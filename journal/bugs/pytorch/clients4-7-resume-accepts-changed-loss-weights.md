# clients4-7: a resume accepted changed weights that the loss holds

- **Found by:** independent test of the clients.
- **How it showed:** the resume exited 0 after 5 of 1,000 weights in a file had changed, and `replay` then failed.
- **Cause:** the digests of [Y12](y12-resume-accepts-changed-data.md) covered only the dataset.
- **Fix:** the manifest has a digest of the sampler's weights, and of the tensors, arrays, pandas columns and
  containers of numbers that the model, the loss and the shipped modules refer to. It is omitted if two calls
  of the factory differ; with an opened, unshipped file that is refused. A single number is not included, as it
  may be a time.
- **Test:** `test_resume_refuses_changed_weights_outside_the_dataset` in `tests/pytorch/test_same_model.py`, and
  `test_missing_file_that_changes_an_array_of_the_model_is_refused` in `tests/pytorch/test_data_files.py`.
- **Cost:** the submission hashes those arrays twice.
