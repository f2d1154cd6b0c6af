# A restoration added two successive corrections of one sum

- **Found by:** an independent test of the night.
- **How it showed:** two files of a `--data` directory had set a sum to 300 and then to 310. After a changed history, the night exited 0 with 610.
- **Cause:** all restored files were written in one append, which adds its rows. No record said which files had replaced sums together.
- **Fix:** a file's record has the number of the last append in which it replaced sums. Files of the same times are restored in that order, one append
  for each number. The first of these appends checks the periods of all, and only the last clears the replaced spans, so an interrupted restoration starts again.
- **Test:** `tests/night/test_night_sums.py::test_successive_corrections_of_a_sum_are_restored_in_their_order`, and the two after it.
- **Cost:** about 20 bytes for each such file, and one more append for each further correction of the same times.
