# clients4-5: a file was refused if its new day had the volumes of the week so far

- **Found by:** independent test of the clients.
- **How it showed:** With weekly sums of standing orders, a month-to-date file exited 2 each Tuesday. Nothing was
  stored wrongly.
- **Cause:** The fix of clients3-1 compared the new rows of a grown file with sums that include its old rows.
- **First fix (0.3.0, since removed):** The file's whole sums are compared, in the periods of its new rows. A file whose new rows all follow
  the last time of all earlier files is not compared.
- **Left open in 0.3.0:** A new file with Tuesday's standing orders is refused if another file has already brought that day. Its
  sums are also those of a copy of rows that the dataset has for that day, because a sum does not record its
  days. Accepting it would add such a copy twice, so `--identical-files add` must decide.
- **Cost in 0.3.0:** None.
- **Fix:** No value is compared. The dataset remembers `data.overlap = "add"`.
  See [the design](../../design/declared-ingest-rules.md).
- **Test:** `tests/data/test_overlap.py`: `test_standing_orders_of_two_depots_are_added_to_one_week`.
