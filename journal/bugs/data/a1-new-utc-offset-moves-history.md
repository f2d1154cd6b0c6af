# A1: an append with a lower UTC offset moved the history

- **Found by:** independent test of tables.
- **How it showed:** Hourly rows at +02:00 got a day that ends at +01:00. Every stored row moved by an hour,
  and one was overwritten.
- **Cause:** A dataset with one offset stores clock times. Its conversion to instants read them at the new,
  lowest offset.
- **Fix:** The conversion takes each row's offset from the stored summary of timestamps. Rows of format 1,
  which has none, get the earliest known offset. If a stored time had several offsets, the append exits 2.
- **Test:** `tests/data/test_append_conventions.py`: `test_new_utc_offset_moves_no_stored_row`,
  `test_stored_rows_without_offsets_continue_into_the_first_offset`.
- **Cost:** None measured.
