# Empty replies exceed a relay's budget

- **Found by:** the [promise check](../../design/promise-check.md), scenario `colluders`, seed 13.
- **How it shows:** while a site was cut off, an honest worker's relay sent 1,557,146 bytes in a step whose budget was
  1,553,677. This breaks P6. No result is affected.
- **Cause:** `RelayCore.send_frame` always sends a frame without a payload, so that reports pass. `send_blob` limits
  replies only to 30% of the budget. Once sums and updates have spent the rest, replies that say "not found" still
  leave: 1.29 times the budget in the test. The recorded run has no list of frames, so that this was its cause is inferred.
- **Fix:** `send_blob` also compares `_sent_bytes + size` with the budget.
- **Test:** `protocol/test_budgets.py::test_empty_replies_do_not_exceed_a_budget_that_updates_have_spent`.
- **Cost:** none.
