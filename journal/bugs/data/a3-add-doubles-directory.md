# A3: `--identical-files add` doubled a growing directory

- **Found by:** independent test of tables.
- **How it showed:** The option, which an error advised, summed every stored file again.
- **Cause:** It also applied to files with both the name and the rows of an earlier one.
- **Fix:** Those are always skipped. The error lists the files that the option applies to.
- **Test:** `tests/data/test_repeated_rows.py`: `test_equal_file_of_another_directory_is_added_alone`.
- **Cost:** None measured.
