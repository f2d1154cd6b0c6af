# forecast4-3: the report of a held night omitted its rejected tables

- **Found by:** independent test of the forecaster.
- **How it showed:** `summary.json` named a rejected table, and `report.html` had only the reason for the hold.
- **Cause:** The fix of [night-4](../operations/night-4-summary-says-ship-for-held-model.md) wrote the report again
  without a cluster status, the only source of its problems.
- **Fix:** The night passes the summary's problems to the report. The report of a night that submitted no
  job also names the tables that are not in the dataset.
- **Test:** `tests/night/test_night_stages.py`:
  `test_report_of_a_held_model_keeps_the_problems_of_its_summary` and
  `test_report_of_a_night_without_a_job_names_its_rejected_tables`.
- **Cost:** None.
