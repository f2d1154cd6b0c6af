# V5: one flipped bit shortened an offline history

- **Found by:** independent test of storage.
- **How it showed:** `export` wrote version 11 of 60 as the latest, with exit 0.
- **Cause:** the chain ended at the first bad row, and an unreadable database counted as empty.
- **Fix:** the last entry is found independently of earlier ones. A read that needs a damaged entry
  or database fails and names it, unless other replicas stand in.
- **Test:** the first four tests of `tests/cli/test_offline_reads.py`.
- **Cost:** None known.
