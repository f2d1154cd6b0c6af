# After a restore of a run's `replicas/`, `status` and `export` returned an earlier version

- **Found by:** an independent test of restores.
- **How it showed:** after version 15, a copy of `replicas/` at version 5 was put back. `train` exited 2, but `status` and `export` gave
  version 5 with status 0.
- **Cause:** only `train` [compared the positions](train-waits-on-restored-replicas.md) in `credentials/` with the stopped replicas.
- **Fix:** each read of a stopped run does, unless it has `--single-replica`. `replay` still checks whatever history it is given.
- **Second fix:** a further test restored two replicas by one version. The check counted the third one's last entry, which a read omits as
  unsaved. It now compares with what a read returns.
- **Test:** `test_position_reveals_that_two_replicas_have_lost_the_last_version` in `tests/cli/test_offline_reads.py`, and
  `test_train_refuses_restored_replicas_and_names_the_way_out` in `tests/cli/test_restored_cluster.py`.
- **Cost:** such a read reads the control stream and the latest job's stream once more for each distinct position.
  An export at 1,200 versions took 4.0 s against 2.2 s, once, on a loaded machine.
