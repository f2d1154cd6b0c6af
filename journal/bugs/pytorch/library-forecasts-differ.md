# The forecasts of some library models differed from the library's

- **Found by:** independent tests of PyTorch models.
- **How it showed:** `QuantileLoss(q=0.8)` was published as `q50`, `IQLoss` gave random quantiles, `cat_exog_list`
  indexed its embedding with raw values, `inference_input_size` was padded with zeros, and the 80% interval of
  `DecoderMLP` covered 66%.
- **Cause:** the adapters had been compared with the libraries only for the examples. They assumed a median without
  `loss.quantiles`, and sampled paths if `forward` had `n_samples`.
- **Fix:** `IQLoss`, `inference_input_size` and `DecoderMLP` follow the library's `predict`, also in stored exports. A
  new job is refused for another `q` than 0.5, for `cat_exog_list`, and for a loss of the library that no test has
  compared.
- **Test:** all of `tests/pytorch/test_library_forecasts.py`, which compares each model and loss with the library's
  `predict`.
- **Cost:** a stored job with such a `q` or with `cat_exog_list` resumes and predicts as before.
