# The next delivery replaced a table that waited after an outage

- **Found by:** an independent test of the data commands.
- **How it showed:** After one night's outage, the next `today.csv` replaced the first. That day was in no dataset and no archive.
- **Cause:** A table was moved back to `incoming/` after a fault, and the tables behind it were never claimed.
- **Fix:** A run claims all tables first, in a numbered batch, and they stay there until they are appended or rejected.
- **Test:** `tests/night/test_night_appends.py::test_delivery_does_not_replace_a_table_that_waits_after_an_outage`.
- **Cost:** A new delivery no longer withdraws a waiting table; its claimed file must be deleted.
