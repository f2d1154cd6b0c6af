# The depots 4.1 and 4.10 were added together

- **Found by:** an independent test of the night.
- **How it showed:** The totals had no depot `4.10`.
- **Cause:** Static texts that look like numbers get one spelling.
- **Fix:** A table, or a covariate table's key, with two such spellings is refused. Keeping the text would split the
  categories of stored datasets and models.
- **Test:** `tests/data/test_covariate_joins.py`: `test_static_codes_that_are_equal_numbers_are_refused`.
- **Cost:** A numeric column in which one series has `1.5` and another `1.50` is refused too. The pointer stores the
  spellings for appends; those of rows that 0.4.0 or earlier stored are unknown.
- **A first fix** missed codes that arrive in an append, and refused one series whose file was saved again with `2.5` for
  `2.50`: `test_second_spelling_of_a_number_is_accepted_only_from_the_same_series`.
