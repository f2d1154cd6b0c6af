# A categorical column of times lost its time zone

- **Found by:** an independent test of tables.
- **How it showed:** Midnights in Berlin with the pandas type `category` were stored a day early.
- **Cause:** pyarrow reads a dictionary of zoned timestamps from Parquet as UTC.
- **Fix:** The reader takes the zone from the file's `ARROW:schema`.
- **Test:** `tests/data/test_typed_tables.py`: `test_dictionary_of_zoned_times_keeps_its_clock_dates`.
- **Cost:** None measured.
