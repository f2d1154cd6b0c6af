# M1: slow saves were shown as the optimizer

**Found by:** an independent test of the status page.

**How it showed:** With 150 ms added to each fsync, all coordinators looked healthy.

**Cause:** The wait for an earlier save counted for the phase that followed it.

**Fix:** The page shows the critical path, and names slow replicas ([critical-path.md](../../design/critical-path.md)).

**Test:** `cluster/test_monitoring.py::test_slow_disks_show_as_a_save_phase_with_their_coordinators`. It needs
saves to take 70% of a step. At a load average of 150 on 32 cores it failed: all three disks were named, but
the starved workers left saves only 57%.
