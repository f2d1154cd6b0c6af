# Y13: a warm start from a copied safetensors file gave series the rows of others

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** 19 of 19 series had another's embedding row.
- **Cause:** the series ids were only in `torch_model.json`.
- **Fix:** the file's metadata has them too, with the encoding of the covariates. A copy of an earlier
  export's file is refused if the model has a table of series.
- **Test:** `test_warm_start_from_a_copied_file_matches_rows_by_series_id` in
  `tests/pytorch/test_same_model.py`.
- **Cost:** The ids are stored twice, up to 32 MiB.
