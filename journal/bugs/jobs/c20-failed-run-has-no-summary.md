# C20: a run that lost two coordinators had no summary

- **Found by:** independent test of the clients.
- **How it showed:** exit 1 without `summary.json`.
- **Cause:** a summary was written only for the state `failed`.
- **Fix:** every failure after the submission writes one with `hold` and the cause.
- **Test:** `test_killed_coordinators_are_named_without_their_logs` in
  `tests/cli/test_report_of_faults.py`.
- **Cost:** `state` has further values.
