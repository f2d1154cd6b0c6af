# clients3-5: the gate scored the previous model with the new job's effects

- **Found by:** independent test of the clients.
- **How it showed:** Absent rows passed 5% of a table. The new job lost its promotion effect, the previous
  model was scored without it too, and a model with 23 times its error shipped. An export of 0.2.0 with a WAPE
  of 0.0695 was scored 0.1527, because it got the effect twice.
- **Cause:** The previous model was the initial weights under the new job's `FeatureSpec`. That also dropped
  the seasonal naive blend of 0.2.0, and replaced outliers for a model that keeps them, in PyTorch too.
- **Fix:** The manifest stores the export's own effects, with series matched by id, and its outlier ratio,
  blend and clipping. The first table now also keeps its effect
  ([data2-3](data2-3-closed-weekday-hides-covariates.md)), and the second export is scored 0.0695. Effects
  by weekday cannot be carried to a calendar with other weekdays; the new ones stand in for that one job.
- **Test:** `tests/data/test_previous_model.py`: `test_previous_model_wape_is_that_of_its_export` and
  `test_effects_of_the_previous_model_are_matched_by_series_id`.
  `tests/pytorch/test_previous_model_inputs.py`:
  `test_previous_model_that_keeps_outliers_is_scored_with_them`.
- **Cost:** One optional field in the manifests of revision 4. The gate holds more warm starts from 0.2.0.
