# U9: a container's limits were ignored

**Found by:** reading the code.

**How it showed:** Nodes sized themselves by the host, the block cache could get a pod evicted, and
`nightly.py` as process 1 ignored SIGTERM.

**Cause:** Nothing read the control groups, and the script had no signal handler.

**Fix:** Cores and memory follow the control groups, the cache leaves the kubelet's share free, and the script
handles SIGTERM. None of it has run in a real container.

**Test:** `cli/test_environment.py::test_control_groups_limit_cores_and_memory`,
`data/test_disk_cache.py::test_cache_yields_its_space_before_a_kubelet_would_evict`, and that of
[U2](../operations/u2-night-lost-to-running-job.md).
