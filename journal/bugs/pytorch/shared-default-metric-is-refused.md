# A model with a default metric as its loss was refused

- **Found by:** running the trial on each model of pytorch-forecasting.
- **How it showed:** `TiDEModel.from_dataset(dataset)` exited 2, since "a pass changes model.loss._update_count".
- **Cause:** its loss is a default argument, so both calls of the factory return the same metric. The first trial left it updated, and the
  second then took it for state that the factory had filled.
- **Fix:** the first trial resets the metrics that it has updated.
- **Test:** `test_two_calls_of_the_factory_may_share_a_metric` in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** none.
