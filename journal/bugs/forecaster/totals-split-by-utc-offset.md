# Hourly totals in CSV had one row for each time zone

- **Found by:** an independent test of the data.
- **How it showed:** 28 rows of about 200, where Parquet had 14 of about 400.
- **Cause:** The rows were grouped by the text of their time.
- **Fix:** They are grouped by instant, and written with the least offset.
- **Test:** `tests/data/test_predict_output.py`: `test_csv_totals_add_series_with_different_utc_offsets`.
- **Cost:** None.
