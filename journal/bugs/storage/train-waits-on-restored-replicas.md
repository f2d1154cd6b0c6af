# `train` waited ten minutes on a restored `replicas/`

- **Found by:** a review of the fix for [restores](restore-rolls-back-saved-versions.md); reproduced with `cp -a`.
- **How it showed:** it deleted the run's summary, and repeated advice to pass `--accept-data-loss`, which it does not have.
- **Cause:** the coordinators found positions in `credentials/` that the logs lack, and waited for the operator.
- **Fix:** `train` compares the positions with the stopped replicas before it changes anything, and exits 2. The
  message names both ways out: the newer replicas, or deleting the positions.
- **Test:** `test_train_refuses_restored_replicas_and_names_the_way_out` in `tests/cli/test_restored_cluster.py`.
- **Cost:** a resume reads the control stream and the job's stream once more for each distinct position.
