# Y17: a renamed factory file could not resume, and train missed a relative path

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** the resume exited 2; the nodes raised `FileNotFoundError` after the trial had
  passed.
- **Cause:** the manifest has the file's name, and the nodes of `train` run in the run directory.
- **Fix:** a resume keeps the stored manifest if only that name differs. A local cluster runs a job's
  process in the launcher's working directory.
- **Test:** `test_resume_accepts_a_renamed_factory_file_and_refuses_a_changed_data_file` in
  `tests/pytorch/test_same_model.py`, and the test of five jobs in `tests/pytorch/test_task_process.py`.
- **Cost:** None measured.
