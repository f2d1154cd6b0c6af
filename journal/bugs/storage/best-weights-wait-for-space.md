# On full disks, the wait for the best weights lost the last validation

- **Found by:** an independent test that recorded clients' calls.
- **How it showed:** in a job with `training.validation_interval` and two full disks:
  - `export --best` of the stopped job blocked for 10 minutes.
  - With another job in the queue, the verdict became `failed` after 30 s, and `export --best` wrote version 30
    (WAPE 0.2927) instead of 46 (0.2878), also after the space had returned.
  - `train` exported 10 minutes after `training.deadline`.
  - A running job that waited for that space showed "saving version 11".
- **Cause:** a validation was stored only together with the weights of a new best version, and the wait for their
  space was only logged. The fix of [full disks](full-disk-stops-the-cluster.md) had added that wait.
- **Fix:**
  - Retention keeps every job's last version, so an ended job stores its record without the weights if they do not fit.
    A resume first appends the record again with them, and readers skip the repetition.
  - A running job still waits, and the status names the disks.
  - Deferring the verdict was rejected: it would hold a good model, and leave `export --best` without an answer.
- **Test:** `tests/protocol/test_best_weights.py`; `test_version_at_a_stop_on_full_disks_stays_the_best_after_a_resume`.
- **Cost:** such a resume restores the last version once more, and is refused until the weights fit.
