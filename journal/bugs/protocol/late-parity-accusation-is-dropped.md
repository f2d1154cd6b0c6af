# 4.8: a parity accusation that arrived after its attempt was dropped

- **Found by:** an independent test of the operator's tools.
- **How it showed:** behind a relay that was 1 s late, a worker forged its spare part at most versions and was not excluded.
- **Cause:** for an ended attempt, the leader read only replies to traces.
- **Fix:** it reads parity accusations too, for the same 32 attempts and under the same quotas.
- **Test:** `protocol/test_late_evidence.py::test_parity_accusation_that_arrives_after_the_save_is_judged`.
- **Cost:** none.
