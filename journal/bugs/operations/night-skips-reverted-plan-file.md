# A plan file that returned to its earlier bytes was skipped if a copy had been appended

- **Found by:** an independent test of the night.
- **How it showed:** a promotion was cancelled by restoring plan.csv. The night exited 0 and kept the promotion.
- **Cause:** only files with targets were tested for a return to earlier bytes, and the record of the copy's path has the same digest.
- **Fix:** the test also applies to files without targets, under any `data.overlap`.
- **Test:** `tests/night/test_night_tables.py::test_plan_that_returns_to_the_bytes_of_a_copy_is_delivered`.
- **Cost:** None.
