# protocol4-2: a wide first message over its budget penalizes honest senders

- **Found by:** Independent test of the protocol.
- **How it showed:** Without faults and with `compression.bit_budget = 4.5`, some steps of 0.2 s took 1.2 to
  2.4 s, and up to four of 16 honest workers got probation. The digest was right. The default budget
  shows neither.
- **Cause:** Wide segments can double a message, so below a budget of two messages the first one may not
  fit. The worker drops it and reports `BudgetSpent`. `Senders.exhaust_budget` ignores that report for a first
  message, so the leader waits for the timeout, penalizes the sender and orders the message from another.
- **Failed fix:** To believe the report removed the delay, but 2, 4 or 10 workers that withheld every message with it
  then never got probation.
- **Fix:** Below a budget of two messages the sender is replaced at once. The leader recomputes the bundle, and the
  sender gets probation if the packed message fits with a tenth to spare.
- **Tests:** `tests/protocol/test_budgets.py -k wide_first_message`, with true and false reports.
- **Cost:** One recomputed bundle for each such report. A false one escapes if its step ends before that.
