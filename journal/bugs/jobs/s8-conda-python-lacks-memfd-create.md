# S8: `train` failed on conda-forge's Python

- **Found by:** a test of installations.
- **How it showed:** "500 Internal Server Error" at the submission.
- **Cause:** that interpreter is built against old headers, so it has no `os.memfd_create` and no
  `socket.TCP_NOTSENT_LOWAT`.
- **Fix:** gradcode calls the C library's `memfd_create`, and defines the constant.
- **Test:** `tests/cli/test_interpreter_build.py`.
- **Cost:** None.
