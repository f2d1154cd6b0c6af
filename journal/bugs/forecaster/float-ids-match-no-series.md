# Ids saved as 1001.0 matched no series

- **Found by:** an independent test of the data.
- **How it showed:** `gradcode.predict` forecast a promotion of 300 as 100, without a message.
- **Cause:** Ids were compared as text, and the count of unmatched rows was logged at the level INFO.
- **Fix:** An id without an exact match is compared without its zero fraction. A forecast warns of a table without any
  match, which is valid for a subset of the series.
- **Test:** `tests/data/test_covariate_joins.py`: `test_integer_id_matches_its_spelling_as_a_float`,
  `test_forecast_warns_of_a_table_that_matches_no_series`.
- **Cost:** None.
