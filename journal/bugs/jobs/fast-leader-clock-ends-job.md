# A new leader whose clock was 7 hours fast ended the job at once

- **Cause:** the leader compared `training.deadline` with its own clock, and nothing compared the clocks.
- **Fix:** each status poll between the replicas carries the time. A coordinator whose clock differs from the median of the three by over 5 s uses the median
  for deadlines, records and events, and `status` names it. Of two clocks, the earlier counts. A peer's time is kept relative to the monotonic
  clock, so a jump is corrected before the next poll.
- **Limits:** the operator's clock sets the deadline. The retention of uploads still uses each machine's own clock, with its own margin.
- **Test:** `storage/test_cluster_clock.py`.
