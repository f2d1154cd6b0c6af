# A column that was constant on the first night never got an effect

- **Found by:** an independent test of the night.
- **How it showed:** In a large table, every later night had a WAPE of 42%, against 6% from a cold start, and the gate
  had no covariate baseline.
- **Cause:** A warm start discarded the fitted effects if the previous model had none, on the assumption that its
  network had learned them.
- **Fix:** From job revision 6 a warm start always uses them. The previous model is still scored without.
- **Test:** `tests/data/test_covariate_effects.py`: `test_warm_start_of_a_large_table_fits_a_column_that_was_constant`.
- **A second cause,** from an independent test of the fix: a constant price kept its placeholder deviation of 1, so a
  discount of 500 was a clipped input, and the WAPE was 10.4% against 5.8%. A warm start now adopts a deviation that has
  more than tripled, and has 5.8%: `test_warm_start_rescales_a_price_that_was_constant`.
- **Cost:** A network that had learned an effect itself must unlearn it on that night.
