# A lane that ships on holidays got the shared factor

- **Found by:** an independent test of the data.
- **How it showed:** 31 for 100, after 28 holidays without a drop.
- **Cause:** The score divided the squared sum of the errors by their sum of squares, so it could not exceed twice the
  number of events.
- **Fix:** From job revision 6, four agreeing events suffice if they are significant against both their own residuals
  and the ordinary days' noise.
- **Test:** `tests/data/test_series_effects.py`: `test_series_that_ignores_a_rare_holiday_gets_its_own_factor`.
- **Cost:** None.
