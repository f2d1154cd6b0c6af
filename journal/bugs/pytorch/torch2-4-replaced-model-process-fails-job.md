# torch2-4: one kill of the leader's model process failed the job

- **Found by:** independent test of the PyTorch fixes.
- **How it showed:** "the model's process was restarted, and its dataset content is ...", for a dataset
  with a `torch.empty` cache. The installation of an unrelated package had the same effect.
- **Cause:** the fix of Y1 required a replacement to match every property of the first process's machine.
- **Fix:** the check omits the dataset's digest if the trial found that it is not reproducible. It compares
  the `__version__` of the packages that are imported after the factory, not all installed ones. The
  other checks remain, since a leader with changed data would exclude honest workers.
- **Test:** `test_replacement_must_match_only_imported_packages_and_reproducible_data` in
  `tests/pytorch/test_task_process.py`.
- **Cost:** only the first gradient checks such a dataset, a package without `__version__`, or one that a
  pass imports.
