# ops2-3: after a recovery with `--accept-data-loss`, every run of the interrupted night exited 2

- **Found by:** independent test of the operator's tools.
- **How it showed:** "cannot be resumed", and no model that morning.
- **Cause:** The night resumed any job that was the latest, and exit status 2 is final.
- **Fix:** If the resume of a failed job is refused, the night queues a new one.
- **Test:** `tests/night/test_night_stages.py`: `test_failed_job_that_cannot_be_resumed_is_replaced`.
- **Cost:** None.
