# A sparse series got a factor of 1,000 for the day after a holiday

- **Found by:** a comparison of the summed means with the generator's true rates.
- **How it showed:** In 3 of 8 small tables of 150 lanes, one intermittent lane had its own factor of 32 to 1,000 for a
  day beside a holiday. Its mean was 1,670 for a true 0.5. The series check removes the effects, so it saw nothing.
- **Cause:** The fit minimizes the absolute error of a mean of the last seasons. A huge factor on a rare day of the
  context moves that mean to 0, which is a sparse series' median, and the few such days in a horizon have a bounded loss.
- **Fix:** A group's own values must also beat a forecast of 0, in the data's units. Requiring less squared error missed
  one of the three. The bounded loss refused a lane that ships only on holidays.
- **Test:** `tests/data/test_covariate_effects.py`: `test_sparse_series_gets_its_own_factor_only_for_a_real_effect`.
- **Cost:** A series that ships on under half of its days keeps the shared values, unless its shipments follow the covariate.
