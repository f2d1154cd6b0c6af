# G6: the night archived a table that it had not read

**Found by.** Independent test of the operator's tools.

**How it showed.** A table that was delivered again during its append moved to `appended/` unread.

**Cause.** The night read and then moved the table by its name.

**Fix.** It first renames the table into `incoming/.appending/`. A table that a crash leaves there is
appended first.

**Test.** `tests/night/test_night_stages.py`:
`test_table_that_is_delivered_again_during_its_append_is_read`,
`test_table_of_an_interrupted_night_is_appended_first`.

**Cost.** None measured.
