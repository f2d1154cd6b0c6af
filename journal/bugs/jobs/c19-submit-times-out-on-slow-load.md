# C19: submit reported an outage while the leader loaded the job

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** exit 1 with a factory of 65 s, while the job ran.
- **Cause:** the load had to end within one request.
- **Fix:** the leader answers within 2 s that the load continues, and the client asks again with the
  same id. A load whose client is silent for 30 s is cancelled.
- **Test:** `test_requests_outlast_a_slow_load_and_an_export_needs_no_store` in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** None known.
