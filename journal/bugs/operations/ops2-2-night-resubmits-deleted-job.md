# ops2-2: a night trained again after an operator had stopped and deleted its job

- **Found by:** independent test of the operator's tools.
- **How it showed:** The night queued a new job, published its model and exited 0.
- **Cause:** `list_jobs` omits a deleted job, which the night took for one that it had never submitted.
- **Fix:** `start.json` gets the job's id as soon as `submit` prints it, and each attempt asks the cluster about
  that id. A kill between the submission and that line leaves only the job's name, as before.
- **Test:** `tests/night/test_night_stages.py`: `test_deleted_job_is_not_submitted_again`.
- **Cost:** To train such a night again, delete its `start.json`.
