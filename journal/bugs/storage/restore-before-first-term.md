# A backup from before the first term could not be restored

- **Found by:** a restore with `--accept-data-loss` that never became ready, once in three runs. Its logs were
  not kept, so this cause is inferred.
- **How it showed:** the replicas wait with "No replica holds data".
- **Cause:** a complete disk without a term or an entry counted as empty. A recovery without entries also left
  `data_loss_id` at 0.
- **Fix:** `--accept-data-loss` recovers from any complete disk, and the id is never 0.
- **Test:** `test_backup_from_before_the_first_term_is_restored` in `tests/storage/test_recovery.py`.
- **Cost:** none measured.
