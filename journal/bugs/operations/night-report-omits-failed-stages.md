# A night's report omitted a failed forecast and a rejected table

- **Found by:** an independent test of `night`.
- **How it showed:** "No fault was recorded" after `predict` had failed. A rerun that followed no job did not list the table that it rejected.
- **Cause:** Only the command that followed the job wrote the report.
- **Fix:** After each stage, the night writes its failed and pending stages and its missing tables into the report and the summary.
- **Test:** `tests/night/test_night_reruns.py::test_results_name_a_failed_forecast_until_a_rerun_writes_it`.
- **Cost:** None.
