# `submit` returned `running` for a queued job, and refused a repeated `submission_id`

- **Found by:** an independent check of a record of clients' calls.
- **How it showed:** `submit(queue=True)` returned the state `running` and no owner. A repeated call raised
  `InputError` once its job had ended and the next one ran.
- **Cause:** the client returned the record that it had built. It looked for the id only in the latest job, and then
  checked by itself that no job runs.
- **Fix:** the client asks the leader for the id before it prepares anything, and again after a refusal. It returns
  the stored record.
- **Test:** the tests of `submission_id`, and `test_submit_returns_the_stored_record`, in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** One more request for each call.
