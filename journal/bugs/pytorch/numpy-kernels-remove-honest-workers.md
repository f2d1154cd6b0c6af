# Other NumPy kernels remove honest workers (open)

- **Found by:** a review of the manual's limits.
- **How it showed:** `np.exp` in a collate function gives other bits with and without AVX-512, so a worker on another
  CPU becomes `incompatible`. No wrong result is saved.
- **Cause:** NumPy and OpenBLAS select their kernels when they are imported.
- **Failed attempt (2d8af66, undone):** a new job's model and audit processes started with variables that select the AVX2 kernels.
  An independent test then numbered 400 items by `value_counts().index`. NumPy's unstable sort orders ties by kernel, so the nodes built
  another vocabulary than the submission, and 190 exported rows were wrong with status 0. That is worse than this bug.
  `tests/pytorch/test_factory_kernels.py` failed with the attempt, and passes without it.
- **To try:** pin only if a pinned process gives the trial's digests of the samples. The variables must be set before that import, and only for new jobs. The trial, a resume,
  `replay` and the audit processes have imported NumPy before they read the job's revision.
- **Test:** the expected failures `test_gradient_does_not_depend_on_the_kernels_of_numpy` and `..._of_openblas` in
  `tests/pytorch/test_task_process.py`.
- **Cost:** none.
