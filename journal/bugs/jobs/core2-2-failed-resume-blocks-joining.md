# core2-2: after a resume failed to load, no worker could join the running job

- **Found by:** independent test of the core.
- **How it showed:** restarted workers stayed `joining`, and the status blamed a healthy store.
- **Cause:** the load dropped the standby's job, and only that job's uploaded inputs were served.
- **Fix:** the inputs of the job that the coordinator leads are served too.
- **Test:** `cli/test_standby.py::test_leader_writes_snapshots_after_a_resume_has_failed_to_load`.
- **Cost:** none.
