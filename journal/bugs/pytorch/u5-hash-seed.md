# U5: a factory that enumerates a set failed replay and resume

- **Found by:** an adversarial test before this round.
- **How it showed:** `train` passed, and no message named `PYTHONHASHSEED`.
- **Cause:** each process had its own hash seed.
- **Fix:** every command, and each job's process, runs with [a fixed
  seed](../../design/pytorch-user-code.md#the-hash-seed).
- **Test:** `test_train_resume_and_replay_do_not_depend_on_the_hash_seed` in
  `tests/pytorch/test_train.py`.
- **Cost:** See the linked entry.
