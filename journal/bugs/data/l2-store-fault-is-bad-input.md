# L2: a store's fault was reported as bad input

- **Found by:** a test before this round.
- **How it showed:** Valid tables moved to `rejected/`.
- **Cause:** Every `PermissionError` counted as an absent file.
- **Fix:** Commit 47cc9fb: such faults exit 1.
- **Test:** `tests/data/test_store_faults.py`: `test_commands_fail_without_blaming_their_input`,
  `test_night_keeps_a_valid_table_that_it_cannot_append`.
- **Cost:** None measured.
