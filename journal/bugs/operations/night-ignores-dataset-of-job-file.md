# `--data` created another dataset beside that of the job file

- **Found by:** an independent test of `night`.
- **How it showed:** `forecast.csv` was replaced by a forecast from one day's rows.
- **Cause:** `data.path` was only examined without `--data`.
- **Fix:** `night/sources.py` resolves both defaults. The night records its dataset, so one that is absent for a night is not taken for a table either.
- **Test:** `tests/night/test_night_appends.py::test_table_is_appended_to_the_dataset_of_the_job_file`.
- **Cost:** None.
