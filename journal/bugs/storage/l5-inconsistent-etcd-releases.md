# L5: etcd releases that can lose transactions were accepted

- **Found by:** reading etcd's release notes.
- **How it showed:** it was not observed here.
- **Cause:** the version check accepted every 3.5 release.
- **Fix:** 3.5.0 to 3.5.5 are refused ([etcd-releases.md](../../design/etcd-releases.md)).
- **Test:** `test_unsupported_version_is_refused` in `tests/storage/test_etcd.py`.
- **Cost:** a machine with such a release needs another etcd.
