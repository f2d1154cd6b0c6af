# A worker of another release was `active` until a job started

- **Cause:** a worker named its release only in the join test, which needs a job.
- **Fix:** every `Hello` names it, and an idle cluster lists such a worker or relay as `incompatible`, with both releases. It stays connected, since the
  coordinators may be the ones that are upgraded next.
- **Test:** `protocol/test_upgrade.py -k idle`.
