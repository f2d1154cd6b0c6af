# Other NumPy kernels removed honest workers (open for streams)

- **Found by:** a review of the manual's limits.
- **How it showed:** `np.exp` in a collate function gives other bits with and without AVX-512, so a worker on another
  CPU became `incompatible`. No wrong result was saved.
- **Cause:** NumPy and OpenBLAS select their kernels when they are imported.
- **Fix:** a new job's inputs record that its model and audit processes start with variables that select the AVX2 kernels and one
  BLAS thread. The trial and a resume's comparison keep the submitter's kernels; the nodes compare no number with theirs.
- **Still open:** a job on an `IterableDataset`. Its nodes must reproduce the trial's digest of the first samples, so pinning only
  the nodes would fail jobs on a uniform fleet. Stored jobs keep their bits.
- **Test:** `test_gradient_does_not_depend_on_the_kernels_of_numpy` in `tests/pytorch/test_task_process.py`, whose `stream` case is
  an expected failure.
- **Cost:** NumPy code in a factory or a dataset has no AVX-512, and its matrix products one thread.
