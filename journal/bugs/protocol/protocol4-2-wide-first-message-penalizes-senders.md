# protocol4-2: a wide first message over its budget penalizes honest senders (open)

- **Found by:** Independent test of the protocol.
- **How it showed:** Without faults and with `compression.bit_budget = 4.5`, some steps of 0.2 s took 1.2 to
  2.4 s, and up to four of 16 honest workers got probation. The digest was right. The default budget
  shows neither.
- **Cause:** Wide segments can double a message, so below a budget of two messages the first one may not
  fit. The worker drops it and reports `BudgetSpent`. `Senders.exhaust_budget` ignores that report for a first
  message, so the leader waits for the timeout, penalizes the sender and orders the message from another.
- **Fix:** None. Believing the report below a budget of two messages was tried in the simulation. It removed
  the delay and the penalties, but 2, 4 or 10 workers that withheld every message with that report then
  never got probation, which all of them get today. A fix must check the report against the leader's own
  computation of the bundle, with `estimate_message_size`. That was not tried. Since messages are packed, it takes
  integers of over 12 bits at a budget of 6.25, and no spike that was tried reproduces it at 4.5.
- **Test:** The expected failure in `tests/protocol/test_budgets.py`, `-k wide_first_message`.
- **Cost:** None.
