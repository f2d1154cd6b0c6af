# C4: a repeated request took effect twice

- **Found by:** independent check of recorded histories.
- **How it showed:** after a lost response, `submit` undid an acknowledged `stop`.
- **Cause:** a request had no identity. A job id alone does not tell a job from its resume.
- **Fix:** a submission and a readmission carry a random id that the log stores. `stop` names the
  job and its submission.
- **Test:** the three `test_repeated_*` tests of `tests/cli/test_concurrent_operators.py`.
- **Cost:** Two optional fields in the control state.
