# A promotion that triples all lanes was fitted as offsets

- **Found by:** an independent test of the data.
- **How it showed:** A lane's first promotion got 69 for 9, or 1,075 for 3,000.
- **Cause:** With their own values, the series fit both forms equally well, so noise chose the form.
- **Fix:** From job revision 6, the error under the shared values alone counts too. Of 18 tables, 4 had offsets, and
  none has now.
- **Test:** `tests/data/test_series_effects.py`: `test_promotion_that_triples_every_series_is_a_factor`.
- **Cost:** None.
