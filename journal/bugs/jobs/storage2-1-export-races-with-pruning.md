# storage2-1: an export of the latest version raced with pruning

- **Found by:** independent test of storage.
- **How it showed:** with `storage.keep_versions = 1` and a snapshot every 2 versions, 8 to 10 of 10 exports of a
  running job failed.
- **Cause:** the client fixed the version before it loaded the task, and a restore fixed its snapshot.
- **Fix:** the client reads the weights first, and follows the latest version up to 20 times. A restore that loses
  a payload continues from a newer snapshot. None of 10 exports then failed.
- **Test:** the last two tests of `tests/cli/test_concurrent_retention.py`.
- **Cost:** a restore that fails reads its snapshot twice.
