# R4: coordinators grew by 5 KiB a version

**Found by:** an independent test of recovery and churn.

**How it showed:** Their memory rose throughout 3,692 versions without faults.

**Cause:** Mostly etcd, whose growth stops. The rest was cyclic garbage and tables of departed names
([control-log.md](../../design/control-log.md)).

**Fix:** Those are freed. [X6](x6-open-faults.md) has what remains.

**Test:** `transport/test_departed_peers.py` and
`monitoring/test_report.py::test_history_does_not_grow_with_the_versions_and_keeps_its_statistics`.
`benchmarks/soak.py` measures it.
