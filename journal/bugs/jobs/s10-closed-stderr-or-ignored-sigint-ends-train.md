# S10: `train` ended without a model on a closed standard error or an ignored SIGINT

- **Found by:** a test of unattended runs.
- **How it showed:** the job stopped when the reader of its progress lines exited, or on a Ctrl-C for the script
  that had started it in the background.
- **Cause:** a failed progress line raised `BrokenPipeError`, and `train` installed its SIGINT handler unconditionally.
- **Fix:** every command drops what it cannot write to standard error. `train` and the nodes leave an
  ignored SIGINT ignored.
- **Test:** `test_closed_stderr_and_ignored_sigint_do_not_end_a_run` in `tests/cli/test_train.py`.
- **Cost:** a script must stop its background commands with SIGTERM.
