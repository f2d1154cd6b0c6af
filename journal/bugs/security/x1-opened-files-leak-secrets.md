# X1: a secret in a file that the factory opened was shipped to every worker

- **Found by:** the final check of the unreleased work toward 0.3.0. No release had the bug.
- **How it showed:** a `config.yaml` with `token: hf_...` or `wandb_key: ...` became a blob of the job.
- **Cause:** small text files that the factory opened were shipped unless a pattern suggested a secret.
- **Fix:** the automatic shipping and its patterns are removed. Only `model.files` is shipped. If the
  shipped factory fails or gives another gradient, the error names the other opened files.
- **Test:** `test_no_blob_has_the_content_of_an_opened_file_that_is_not_listed` in `tests/pytorch/test_data_files.py`.
- **Cost:** a model that reads a file beside its code needs one more key.
