# A valid table was rejected for a fault of the job or the store

- **Found by:** an independent test of `night`.
- **How it showed:** An absent calendar, a typo in a setting or one empty 202 moved the day's table to `rejected/`, and the day stayed at 0.
- **Cause:** The night blamed the table for every status 2 that the dataset's schema did not explain.
- **Fix:** `prepare` attributes an error to the table itself, with a status of its own. Any other error leaves the table waiting.
- **Test:** `tests/night/test_night_appends.py::test_invalid_setting_rejects_no_table`.
- **Cost:** None.
