# V9: a resume reset omitted keys

- **Found by:** independent test of the documented limits.
- **How it showed:** `keep_jobs` fell from 30 to 2, and `max_colluders` from 20 to 10.
- **Cause:** each changeable key took its default unless it was set.
- **Fix:** an omitted key keeps its stored value. A deadline keeps its point in time until that has
  passed.
- **Test:** the first three tests of `tests/cli/test_resumed_config.py`.
- **Cost:** A resume can no longer unset a key; it has an upgrade step.
