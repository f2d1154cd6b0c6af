# ops2-old: a coordinator of 0.2.0 could lead two upgraded ones

- **Found by:** independent test of the operator's tools.
- **How it showed:** it led while the cluster was idle, and later crashed on a new record.
- **Cause:** the storage protocol had the same paths in both releases. By reading, such a leader would also
  drop the queue and the other new fields from the control state.
- **Fix:** the paths start with `/v2/`, so no term or write has a majority of both releases. `status` shows the
  old coordinator as unreachable until it is upgraded.
- **Test:** the requests to the storage port in `storage/test_replica.py`.
- **Cost:** until then, the cluster tolerates no further coordinator fault.
