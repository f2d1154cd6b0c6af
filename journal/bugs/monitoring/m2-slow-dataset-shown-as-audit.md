# M2: a slow dataset was shown as fingerprints and audits

**Found by:** an independent test of the status page.

**How it showed:** A dataset that took 1.3 s a shard was not named.

**Cause:** Data loading was not measured by itself.

**Fix:** It is a phase of the critical path ([critical-path.md](../../design/critical-path.md)).

**Test:** `cluster/test_monitoring.py::test_slow_dataset_shows_as_data_loading`.
