# An unreadable first table held back the valid ones

- **Found by:** an independent review of the changed tests.
- **How it showed:** While no dataset existed, an empty or truncated file stayed in `incoming/`, and held back a valid later table
  until an operator corrected or deleted it. `night.md` of 0.4.0 said that bad input moves to `rejected/`, although that release kept it too.
- **Cause:** `prepare` attributed an error to the table only in an append, because a setting may be what refuses a first table. But no setting can read these files.
- **Fix:** The readers raise `MalformedTableError` for such bytes, and that error is the table's also without a dataset. The table still waits
  if it is absent or served by a remote store, if a covariate table is the malformed one, or if a row with a wrong field count is not ASCII,
  which `data.encoding` may cause. A first `--data` table still holds back the others.
- **Test:** `tests/night/test_night_tables.py`: `test_unreadable_first_table_does_not_hold_back_a_valid_one`,
  `test_malformed_first_table_is_rejected` and `test_first_table_waits_after_a_fault_that_is_not_its_own`.
- **Cost:** If the rejected table was the history, the next valid table creates the dataset. The night exits 2, and its report names the file.
