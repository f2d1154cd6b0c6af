# V21: with one coordinator down, a reboot of a second stops all saves (open)

- **Found by:** an independent test of the documented limits.
- **How it showed:** no version is saved until the third coordinator, or an empty replacement, starts.
- **Cause:** a reboot erases the high-water mark, so the replica cannot tell its disk from a restored copy,
  and needs both peers.
- **Fix:** none is safe after a crash of the host.
  Let A be running, B rebooted and C down. In one run B's disk is current. In another,
  A was cut off, B and C saved version N, C failed, and B was restored from an image that predates the cut. A
  and B hold the same bytes in both runs, and only one disk is old, which the guarantees allow. If they
  continue in the first run, they replace version N in the second. Telling the runs apart needs a counter that
  survives a reboot but not a restore, or a bound on clocks to prove that A was never cut off. Safety depends
  on neither today, and images of virtual machines can include a virtual TPM.
- **Limit of that argument:** it covers a crash or a power loss. Before an orderly reboot, B could leave a
  single-use token in A's memory, and vote again only after it has redeemed it. An image could not redeem it
  twice. But B cannot tell a reboot from a restart of its service, so every such restart would need A, where C
  suffices today. That moves the outage, and was not built.
- **Test:** `test_saves_continue_after_a_reboot_while_another_replica_is_down` in
  `tests/storage/test_recovery.py`, an expected failure.
- **Cost:** availability; nothing is lost.
