# D2: weekly pandas Periods were read as years

- **Found by:** a test before this round.
- **How it showed:** The year 2213 for 2012.
- **Cause:** The ordinal was parsed as text.
- **Fix:** Commit 47cc9fb: ordinals are converted by their frequency.
- **Test:** `tests/data/test_typed_tables.py`: `test_pandas_periods_are_their_first_instants`.
- **Cost:** None measured.
