# A6: one file changed the date order of later appends

- **Found by:** independent test of tables.
- **How it showed:** After one month-first file, `01/11/2025` overwrote 11 January.
- **Cause:** Each append stored its own convention.
- **Fix:** The first convention stays. After a file with another, an ambiguous value needs further evidence
  for the first one, because the source may have changed for good; otherwise it exits 2.
- **Test:** `tests/data/test_append_conventions.py`:
  `test_file_in_another_date_order_changes_no_later_reading`.
- **Cost:** Some appends need `data.time_format` or `data.decimal_mark`.
