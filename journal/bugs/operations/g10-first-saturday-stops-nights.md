# G10: one Saturday row stopped training and `predict`

- **Found by:** independent test of tables.
- **How it showed:** Both exited 2 on every later night.
- **Cause:** The append changed the season from 5 to 6 steps, and both required the model's calendar.
- **Fix:** A warm start takes the new season, with new weights if it exceeds the context. `predict` leaves out
  new times of the week, up to a tenth of all times, and reports them.
- **Test:** `tests/data/test_forecast_periods.py`:
  `test_first_saturday_stops_neither_predict_nor_a_warm_start`.
- **Cost:** The accuracy of the first such warm start is not measured.
