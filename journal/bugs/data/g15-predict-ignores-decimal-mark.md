# G15: `predict` read the training table's `1.200` as 1.2

- **Found by:** independent test of tables.
- **How it showed:** A forecast of about 1.25 for 1,250.
- **Cause:** The point was presumed for each batch, before the job's setting.
- **Fix:** The job's mark precedes the presumption, and an integer in any file disables it.
- **Test:** `tests/data/test_append_conventions.py`:
  `test_predict_reads_the_training_table_with_its_decimal_mark`,
  `test_integers_of_another_file_make_three_decimals_ambiguous`.
- **Cost:** None measured.
