# An outage of the package index ended a night without a retry

- **Found by:** an independent test of the clients.
- **How it showed:** the index answered 503 for 40 s. `train` exited 2, so the night used none of its ten attempts.
- **Cause:** every failure of uv was an `InputError`.
- **Fix:** a failed download or a timeout exits 1, in `predict` too. A failed resolution or another hash still exits 2.
- **Rejected:** `StoreUnavailable`. A leader without access to the index would wait and fail the job, not let another coordinator try.
- **Test:** `test_outage_of_the_index_is_no_bad_input` in `tests/pytorch/test_requirements.py`.
- **Cost:** the rule reads uv's message. An index that answers with an empty page and status 200 looks like one without the package.
