# 4.7: a late attestation restored an exclusion that `readmit` had lifted

- **Found by:** an independent record of clients' requests under faults.
- **How it showed:** a readmitted worker was excluded again for the same lie, although it was not running.
- **Cause:** each late attestation reopens its shard's dispute with every statement. The leader ignored a proof that
  preceded a readmission only if an earlier leader had stored its dispute.
- **Fix:** when a readmitted node first joins, the leader notes the attempts that it still reads or judges. A proof about
  those, or any proof before that join, excludes nobody, and the probation that it caused ends. A bound on the version
  was rejected: a group that waits for the readmitted worker attempts the same version again, and that lie must count.
- **Tests:** `protocol/test_late_evidence.py`: `test_late_attestation_does_not_restore_a_lifted_exclusion` and
  `test_lie_after_a_readmission_is_judged`.
- **Cost:** the leader keeps the contexts of about 35 attempts for each readmission, until the job ends.
