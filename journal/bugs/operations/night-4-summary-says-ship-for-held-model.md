# night-4: the summary said `ship` for a model that the night held

- **Found by:** independent test of the operator's tools.
- **How it showed:** The night exited 3 for a job that another operator had shortened. `summary.json` and the
  report said that the model may ship.
- **Cause:** Both have the verdict under the job's settings, and the night applied its own only to `current`.
- **Fix:** The night writes `hold` and its reason to both.
- **Test:** `tests/night/test_night_stages.py`: `test_summary_and_report_say_why_the_night_holds_a_model`.
- **Cost:** The report of such a night has no charts.
