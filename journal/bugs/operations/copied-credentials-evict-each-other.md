# Two machines with the same credentials kept evicting each other

- **How it showed:** with a copy of a worker's credentials, as from a machine image, each process closed the other's session for ever, without a message.
  `slurm_workers.sh` produced such copies if `sbatch` exported a shared `TMPDIR`.
- **Cause:** the newest connection of a name always won, because a coordinator could not tell a reconnection or a restart from a second process.
- **Fix:** a `Hello` has a random identifier of its process. Another process waits while the holder of the session is heard. It gets the session
  once the holder is gone or has been silent for 1.5 s, so a restart is not refused. If the holder is still heard after 3 s, the other
  is dismissed as a duplicate and exits. Only the leader's dismissal counts, so the three coordinators need not agree on the first.
  The script's directory now has the node's name.
- **Tests:** `transport/test_duplicate_credentials.py`, `deploy/test_deploy_files.py -k share_tmpdir`.
