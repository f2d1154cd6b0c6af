# clients4-5: a file was refused if its new day had the volumes of the week so far (open in part)

- **Found by:** independent test of the clients.
- **How it showed:** With weekly sums of standing orders, a month-to-date file exited 2 each Tuesday. Nothing was
  stored wrongly.
- **Cause:** The fix of clients3-1 compared the new rows of a grown file with sums that include its old rows.
- **Fix:** The file's whole sums are compared, in the periods of its new rows. A file whose new rows all follow
  the last time of all earlier files is not compared.
- **Open:** A new file with Tuesday's standing orders is refused if another file has already brought that day. Its
  sums are also those of a copy of rows that the dataset has for that day, because a sum does not record its
  days. Accepting it would add such a copy twice, so `--identical-files add` must decide.
- **Test:** `tests/data/test_repeated_rows.py`: `test_files_may_grow_by_the_volumes_of_the_first_day_of_the_week`,
  `test_file_may_grow_by_later_rows_that_equal_the_sums_of_another_file`, and the expected failure
  `test_second_file_of_a_day_may_have_the_volumes_of_the_day_before`.
- **Cost:** None.
