# 7.2: probation for a wrong checksum kept a colluder from its exclusion

- **Found by:** CI. `test_ten_colluders_leave_the_clean_digest_and_are_all_excluded[one_group-16]` failed in 2 of 26
  runs under load, and in 2 of 19 when it was repeated with four clusters on four cores.
- **How it showed:** nine colluders were excluded, and the tenth had 103 to 600 s of probation for its checksum.
- **Cause:** its first lie was about the child of a wrong candidate. The leader penalized the unsigned checksum at once,
  then discarded that attempt with its parent, and ignored the attestation that followed. A worker on probation gets no task,
  so it signed nothing that could be proven. The fix of [ci-6](../tests/ci-6-probation-kept-a-liar-from-its-exclusion.md) covered only a
  timely attestation. This order is inferred from the events of both failures, and the simulation reproduces it.
- **Fix:** a wrong checksum is penalized once its parent is final, when an attestation can still be judged. Signing the
  checksum would have needed another evidence format, and could not prove a lie about an unsaved candidate either.
- **Test:** `protocol/test_late_evidence.py::test_wrong_checksum_about_a_discarded_candidate_does_not_delay_the_exclusion`.
  The test of real processes is unchanged.
- **Cost:** such a liar takes part in the next plan too.
