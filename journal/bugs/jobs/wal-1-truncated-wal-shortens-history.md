# wal-1: a truncated WAL shortened an offline history

**Found by.** Reading the code.

**How it showed.** A data directory whose `log.sqlite-wal` was cut short gave an older version as the latest.

**Cause.** `log.sqlite-commits` was compared only if the WAL had an invalid frame.

**Fix.** Every offline read of a stream compares it.

**Test.** `cli/test_offline_reads.py::test_truncated_wal_is_an_error_unless_two_replicas_are_intact`.

**Cost.** A copy of a running coordinator's directory whose count is newer than its WAL is refused when read
alone. The error says how to read it.
