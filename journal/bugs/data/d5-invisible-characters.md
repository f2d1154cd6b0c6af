# D5: a no-break space split a series without a message

- **Found by:** a test before this round.
- **How it showed:** Two series for one id.
- **Cause:** Ids are compared exactly.
- **Fix:** Commit 47cc9fb: a warning names such ids. [table-checks.md](../../design/table-checks.md) says why they are not
  merged.
- **Test:** `tests/data/test_typed_tables.py`: `test_ids_that_look_the_same_are_reported`.
- **Cost:** None measured.
