# control5-1: a replica with a damaged WAL counted as complete after a reboot

- **How it showed:** one coordinator lagged, all lost power, one WAL bit flipped and one disk was replaced.
  The saved version went from 25 to 5, where the replicas should have waited.
- **Cause:** SQLite drops the WAL from its first invalid frame on. The high-water mark, which shows that
  after a crash, does not survive a reboot.
- **Fix:** a start checks the WAL and a [synced commit count](../../design/commit-count.md).
- **Test:** `tests/storage/test_lost_commits.py`.
