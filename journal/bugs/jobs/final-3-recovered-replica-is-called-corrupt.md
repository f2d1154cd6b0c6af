# final-3: a recovered replica was called corrupt

**Found by.** Independent test of the newest fixes.

**How it showed.** After a follower had recovered from a flipped bit in its WAL, `versions DATA_DIR`
still exited 1.

**Cause.** The fix of recheck-core-4 reads the whole WAL, and SQLite leaves the abandoned frames in it.

**Fix.** A replica truncates such a WAL once its recovery is complete.

**Test.** `test_replica_that_has_recovered_from_a_damaged_wal_is_read`.

**Cost.** None measured.
