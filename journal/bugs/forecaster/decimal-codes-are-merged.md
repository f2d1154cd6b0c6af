# The depots 4.1 and 4.10 were added together

- **Found by:** an independent test of the night.
- **How it showed:** The totals had no depot `4.10`.
- **Cause:** Static texts that look like numbers get one spelling.
- **Fix:** A table, or a covariate table's key, with two such spellings is refused. Keeping the text would split the
  categories of stored datasets and models.
- **Test:** `tests/data/test_covariate_joins.py`: `test_static_codes_that_are_equal_numbers_are_refused`.
- **Cost:** A numeric column that has both `1.5` and `1.50` as text is refused too. Codes that arrive in different
  appends are not detected: `test_static_code_of_an_append_does_not_join_an_equal_number` is
  expected to fail.
