# `train` waited for its cluster past the deadline

- **Found by:** an independent test that recorded clients' calls, on [a full disk](../storage/best-weights-wait-for-space.md);
  the other triggers by reading the code around it.
- **How it showed:** the job ended in time, and the model was written 600 s after `training.deadline`.
- **Cause:** before it stops the cluster, `train` waits for the last validation (600 s, which an outage of the dataset's
  store uses up), a snapshot (43 s at 200M parameters) and an open status page (13.5 s). None knew the deadline.
  And `export --best` ignored a last version that no leader had validated, as after a deferred verdict.
- **Fix:** the waits end in the middle of the time that the deadline reserves for the export. The validation of a local
  dataset is still awaited: the export needs its metrics, and would only start it again. `export --best` and the summary
  rank a last version that has no verdict by their own validation.
- **Test:** `tests/cli/test_train_shutdown.py`.
- **Cost:** with a dataset at a URL, a last validation that outlasts that time is started again by `train`, as by `submit --wait`.
