# 4.9, 4.10: reports and relays exceed their bit budgets (open)

- **Found by:** independent tests of the core and of the numerics.
- **How it shows:** in a version with several attempts, a worker sent 5.0 bits against 3, and a relay 25 against 10, which
  the records hide. A job with 800 shards at 3.25 bits is accepted, and its workers drop their attestations.
- **Cause:** `WorkerCore.send_frame` subtracts earlier attempts only for a part, and `RelayCore` resets its count at each
  `step_id`. The reserve for reports is `CONTROL_BITS`, whatever the number of shards.
- **Fix:** none tried. A node that drops frames ends no attempt, so a limit for each version needs the leader to take over that
  node's work.
- **Tests:** `protocol/test_open_budgets.py`, three expected failures.
