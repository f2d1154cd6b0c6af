# ci-8: the leader corrected an attempt whose parent was wrong

- **Found by:** CI.
- **How it showed:** `test_relays_that_send_a_wrong_sum_lose_their_duty` counted three corrections for
  two lying relays. The log said that version 10 was saved after a correction, although the attempt that
  was saved had none.
- **Cause:** Version 10 had been planned on the wrong candidate of version 9, with the same lying relay.
  The correction of version 9 took long enough for version 10 to be verified and to start its own. That
  attempt was then discarded with its parent.
- **Fix:** A correction starts only once the step's parent is final (`Step.advance`). The failed test is
  unchanged.
- **Test:** `tests/protocol/test_relay_faults.py`:
  `test_an_attempt_on_a_wrong_parent_starts_no_correction` forces the order.
- **Cost:** A step that is verified before its parent waits for that parent before it is corrected.
