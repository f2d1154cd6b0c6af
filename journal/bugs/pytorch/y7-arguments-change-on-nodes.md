# Y7: nodes got other arguments than the trial

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** a TOML date was a string on the nodes, and `options.pop` removed a key from the
  submitted job. Both exited 0.
- **Cause:** the log's encoding has no dates, and the trial got the configuration's own dictionaries.
- **Fix:** the job file's dates, times and NaN are stored as `{"$toml": TEXT}`, and each call of the
  factory gets a decoded copy. A stored job keeps its strings on resume. A value from Python that the
  log would change is refused.
- **Test:** `test_every_call_of_the_factory_gets_the_arguments_of_the_job_file` in
  `tests/pytorch/test_same_model.py`.
- **Cost:** `JobConfig.model.arguments` shows the encoded form.
