# core4-2: a WAL that was cut right after the schema read as an empty history

- **Found by:** Independent test of the core.
- **How it showed:** A data directory with 10 versions, whose `log.sqlite-wal` was cut to 48 KiB, gave "No job has
  been submitted" and exit status 0.
- **Cause:** The fix of wal-1 skipped the commit count if the state row was corrupt or absent.
- **Fix:** It is skipped only for a corrupt row.
- **Test:** `tests/cli/test_offline_reads.py`, `-k first_state_row`.
- **Cost:** None.
