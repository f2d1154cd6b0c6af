# recheck-core-4: a flipped bit in the WAL shortened an offline history

- **Found by:** independent test of the fixes.
- **How it showed:** `export` wrote version 27 of 40 as the latest, with exit 0.
- **Cause:** SQLite ends a WAL at its first invalid frame without an error.
- **Fix:** `storage/wal.py` checks every frame. An invalid one is an error if a frame continues a later
  commit. In the last transaction it is an error if `log.sqlite-commits`, which is written after each fsync,
  counts that commit. A first version counted the commit frames after the invalid one, and so refused an
  intact log after two failed fsyncs, whose frames SQLite overwrites only in part.
- **Test:** `test_damaged_wal_is_an_error_unless_two_replicas_are_intact`,
  `test_flipped_bit_in_the_last_wal_transaction_is_an_error` and
  `test_frames_of_failed_commits_are_not_a_corruption` in `tests/cli/test_offline_reads.py`.
- **Cost:** About 4 ms for each WAL of 4 MB in an offline call, and one `pwrite` for each commit. By reading, a
  copy that a running coordinator's writes overtook is refused too: it has the bytes of a WAL with a lost write.
- **Later:** the count is [synced](../../design/commit-count.md), so a power loss cannot leave it behind. In a
  directory of 0.2.0, which has no count, an invalid frame in the last transaction is an error.
