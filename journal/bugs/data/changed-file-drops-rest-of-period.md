# A changed file of a directory dropped the rows that an unchanged one had in its last period

- **Found by:** an independent test of the night.
- **How it showed:** with `data.last_complete = "day"`, a changed file ended on a Sunday morning. The append exited 0, and that week had 250 for 280.
- **Cause:** skipped files were compared by exact times. The check for whole periods resolves only hours, or days after such a declaration, so a boundary within an hour was missed too.
- **Fix:** a skipped file that shares a period with a run of replacing files is refused, with the advice to pass `--replace`.
- **Test:** `tests/data/test_overlap.py::test_replacement_drops_no_row_of_an_unchanged_file_of_the_same_period`.
- **Cost:** None.
