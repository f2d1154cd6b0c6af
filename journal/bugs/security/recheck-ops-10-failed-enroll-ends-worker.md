# recheck-ops-10: a failed `enroll` ended the running worker

**Found by.** Independent test of the fixes for credentials and the night.

**How it showed.** `enroll NAME` with an unusable `--output-dir` exited 2, and the worker was dismissed
as replaced.

**Cause.** The generation advanced before the key was written, and K3's periodic merge sent it to the
cluster.

**Fix.** It advances last.

**Test.** `tests/cli/test_enrollment.py`: `test_failed_enroll_keeps_the_old_key_valid`.

**Cost.** None measured.
