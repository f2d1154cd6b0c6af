# The planted stale read stopped a replica

- **Found by:** CI, in `test_checker_reports_planted_bug[read_local_head]`.
- **How it showed:** the paused follower said that its data directory was older than the cluster's, and never served again.
- **Cause:** the new check of an operator's position first reads the head linearizably. The planted bug replaces that read, so a
  follower that only lagged took itself for restored.
- **Fix:** the planted bug also disables that check, and so is the same fault as before. The assertion is unchanged.
- **A second cause:** in 1 of 6 runs under load, the checker then reported P1 too. A reader requests weights every 30 s, which a
  slow run reaches, and the stale follower called the version unsaved. The planted bug now spares the ledger of a named job, as
  `cache_ledger` does. With a request for weights every second, 10 of 10 runs passed.
- **Cost:** none.
