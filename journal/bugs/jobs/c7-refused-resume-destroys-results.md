# C7: a refused resume destroyed the earlier results

- **Found by:** independent test of the clients.
- **How it showed:** `summary.json` was gone and the report said "Do not ship" after exit 2.
- **Cause:** the results were reset before the resume was checked.
- **Fix:** a resume resets them once the leader has accepted it, in `train` too.
- **Test:** `test_results_survive_a_closed_output_and_a_refused_resume` in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** None known.
