# Other NumPy kernels remove honest workers (open)

- **Found by:** a review of the manual's limits.
- **How it showed:** `np.exp` in a collate function gives other bits with and without AVX-512, so a worker on another
  CPU becomes `incompatible`. No wrong result is saved.
- **Cause:** NumPy and OpenBLAS select their kernels when they are imported.
- **Fix:** none was attempted. The variables must be set before that import, and only for new jobs. The trial, a resume,
  `replay` and the audit processes have imported NumPy before they read the job's revision.
- **Test:** the expected failure `test_gradient_does_not_depend_on_the_kernels_of_numpy` in
  `tests/pytorch/test_task_process.py`.
- **Cost:** none.
