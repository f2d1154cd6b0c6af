# gate-1: untrained weights were reported as the previous model

- **Found by:** reading the code; reproduced by the test.
- **How it showed:** After a first Saturday made the season longer than the warm start's context, the job began
  with random weights, and `previous_model_wape` was their score.
- **Cause:** `has_previous_model` followed from `model.warm_start` alone.
- **Fix:** `JobInputs.ignores_warm_start` records that the weights are unused.
- **Test:** `tests/data/test_previous_model.py`: `test_unused_warm_start_is_no_previous_model`.
- **Cost:** One stored field.
