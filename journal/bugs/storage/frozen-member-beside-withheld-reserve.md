# Beside a withheld reserve, a frozen etcd member is never replaced

- **Found by:** an independent test of storage.
- **How it showed:** a program filled one follower's disk until it withheld its reserve, and exited. Then the other follower's etcd
  was stopped with SIGSTOP. In three runs, no version was saved for the 70 to 90 s observed. One `gradcode status` ends the stall.
  Nothing is lost. It is a regression of 5fab5f5: at 71e0feb the job continues after 5 s.
- **Cause:** while a peer withholds its reserve, `Membership._run_cycle` keeps `stuck_s` at 0, so no replica discards its member.
  The full replica releases a step only after a peer has discarded its member. Each waits for the other.
- **Fix:** the full replica releases one step when both peers answer, neither withholds, and neither has had a quorum for about 5 s.
  It does so once in each outage, and keeps the last 32 MiB. On real processes, with tmpfs and with ext4, the job continued after
  13 s; before, it saved nothing in 64 s.
- **Test:** `test_frozen_member_beside_a_withheld_reserve_is_recovered` and
  `test_outage_of_the_peers_releases_one_step_to_a_program_that_keeps_writing` in `tests/storage/test_disk_space.py`.
- **Cost:** a program that still writes takes that step. The job then waits for a command, and the reads have one step fewer.
