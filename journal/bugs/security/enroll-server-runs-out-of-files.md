# `enroll-server` accepted no connection beyond its soft limit on open files

- **Found by:** an independent test of the operator's tools, by reading; reproduced in the test.
- **How it showed:** with as many open connections as the soft limit, which is 1,024 under systemd, it answered nobody.
- **Cause:** only coordinators, workers and relays raised that limit.
- **Fix:** `run_node`, which runs every server, raises it to the hard limit.
- **Test:** `tests/cli/test_enroll_server.py`.
- **Cost:** none.
