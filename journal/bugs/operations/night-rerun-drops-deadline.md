# A rerun without `--deadline` published after the deadline

- **Found by:** an independent test of `night`.
- **How it showed:** `current` moved after the night had missed its deadline.
- **Cause:** An absent deadline counted as another one.
- **Fix:** Only the option, or a changed `training.deadline`, replaces the recorded deadline.
- **Test:** `tests/night/test_night_reruns.py::test_rerun_without_the_option_keeps_the_deadline`.
- **Cost:** None.
