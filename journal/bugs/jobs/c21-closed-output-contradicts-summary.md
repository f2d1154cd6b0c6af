# C21: a closed standard output made the report contradict the summary

- **Found by:** independent test of the clients.
- **How it showed:** `ship` in the summary and "Do not ship" in the report.
- **Cause:** the closing message was printed inside the block that reports failures.
- **Fix:** it is printed after that block, and a broken pipe does not change the exit status.
- **Test:** `test_results_survive_a_closed_output_and_a_refused_resume` in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** None known.
