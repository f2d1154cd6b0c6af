# 7.2: probation for a wrong checksum kept a colluder from its exclusion

- **Found by:** CI. `test_ten_colluders_leave_the_clean_digest_and_are_all_excluded[one_group-16]` failed in 2 of 26
  runs under load, and in 2 of 19 when it was repeated with four clusters on four cores.
- **How it showed:** nine colluders were excluded, and the tenth had 103 to 600 s of probation for its checksum.
- **Cause:** these colluders report every shard at once, with an empty checksum, and then compute. Logs of four failures show
  that the tenth had finished no shard when the step ended, so it had signed nothing. The unsigned checksum cost it 64 step
  times of probation, and a worker on probation gets no task in which to sign a lie.
- **A wrong guess:** the first fix assumed that the lie was about a discarded candidate, whose late attestation is ignored. The
  simulation shows that this has the same effect, so the fix stays: a checksum counts once its parent is final. But the real test
  still failed in 6 of 40 runs.
- **Fix:** a worker's wrong checksums are no offense in its first three such attempts of a term. A signed lie is penalized at
  once, as before. Signing the checksum would not help against a liar that omits the signature. Audit tasks for workers on
  probation would need attempts with members that may not report.
- **Limit:** a liar that signs nothing in four attempts still gets probation and no exclusion, as P5 states.
- **Tests:** `protocol/test_late_evidence.py`: `test_liar_that_was_too_late_to_sign_gets_another_task_and_is_excluded`,
  `test_worker_that_only_reports_wrong_checksums_gets_probation` and
  `test_wrong_checksum_about_a_discarded_candidate_does_not_delay_the_exclusion`. The test of real processes is unchanged.
- **Cost:** a worker that only misstates checksums can disturb three more attempts in each term.
