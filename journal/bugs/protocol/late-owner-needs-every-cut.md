# A late owner kept its slice if the leader supplied a lane

- **Found by:** `make check-promises`, seed 599883, scenario `streams`, on 375c741. A job was stopped and resumed while a
  coordinator's disk hung. Version 50 then waited about 60 s with "1 slices have not been added". A rerun held.
- **Cause:** the owner hedge starts its timeouts when the leader's own slices are done and every lane has been cut, that is, has
  its senders. A lane that the leader computes has no senders, so it is never cut, and the hedge never fired. Only the refusal
  after 10, 20 and 40 stalls remained, and each new attempt chose the same owner, which had got no penalty.
- **How the run got there** is inferred, since its logs were not kept. After a resume, the workers' budgets for the repeated
  version can be spent, so the leader supplies bundles. A follower with a hung disk still reports its old version, and lacks the
  parent. The simulation gives the same message from those two conditions.
- **Fix:** the leader always owns slice 0, so its finished slices already show that every lane can deliver. The condition on the
  cut is gone.
- **Test:** `protocol/test_slice_deadlines.py -k late_owner`.
- **Other waits of a slice:** see [the design note](../../design/late-cohorts.md).
