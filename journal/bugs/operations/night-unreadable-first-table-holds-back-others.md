# An unreadable first table holds back the valid ones (open)

- **Found by:** an independent review of the changed tests.
- **How it showed:** While no dataset exists, an empty or truncated file stays in `incoming/`, and holds back a valid later table
  until an operator corrects or deletes it. `night.md` of 0.4.0 said that bad input moves to `rejected/`, although that release kept it too.
- **Cause:** `prepare` attributes an error to the table only in an append, because a setting may be what refuses a first table. But no setting can read these files.
- **Fix:** None yet. An error that no setting can cause should be the table's, also without a dataset.
- **Test:** `tests/night/test_night_tables.py::test_unreadable_first_table_does_not_hold_back_a_valid_one` is expected to fail.
- **Cost:** No night trains until then. No table is lost, and the report names the file.
