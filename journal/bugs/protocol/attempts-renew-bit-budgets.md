# 4.9, 4.10: reports and relays exceed their bit budgets

- **Found by:** independent tests of the core and of the numerics.
- **How it showed:** in a version with several attempts, a worker sent 5.0 bits against 3, and a relay 25 against 10, which
  the records hid. A job with 800 shards at 3.25 bits was accepted, and its workers dropped their attestations.
- **Cause:** `WorkerCore.send_frame` subtracted earlier attempts only for a part, and `RelayCore` reset its count at each
  `step_id`. The reserve for reports is `CONTROL_BITS`, whatever the number of shards.
- **Fix, workers:** every frame counts against its version. A worker whose report does not fit sends one `VersionBudgetSpent`,
  for which it keeps 68 bytes, and repeats that in the join test of a new leader. The leader then does without it for that
  version, and does not count it as silent. In a first attempt it ignores the claim if the worker's reports fit their reserve.
  A job whose reports of one attempt certainly exceed the budget is refused.
- **Fix, relays:** `relay/budget.py` counts by version, and keeps 1/64 for reports. A relay answers an attempt's first order
  with its earlier bytes. The leader takes the slices that no longer fit, and adds those bytes to `machine_bits_max`.
- **Limits:** a request for weights is never dropped, since no later version could be computed. One that does not fit counts
  toward the next version. The record of a job's last version has the relay's previous attempt in place of its last.
- **Tests:** `protocol/test_version_budgets.py`. The simulation checks both budgets by version in every schedule.
- **Cost:** from about the fourth attempt that reaches its update, the leader adds the slices and sends the update to every
  worker itself. At 200M parameters and 480 workers that is 24 GB for each further attempt; it was not timed.
