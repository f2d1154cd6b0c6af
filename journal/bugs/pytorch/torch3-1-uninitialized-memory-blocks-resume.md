# torch3-1: uninitialized memory in a dataset could block a resume (open in part)

- **Found by:** reading the code.
- **How it showed:** of six preparations of one dataset with a `torch.empty` tensor, one stored a dataset digest
  and five stored none. A resume with the other outcome is refused, and a job with a digest fails if its model
  process is replaced.
- **Cause:** the trial omits the digest if two calls of the factory differ, but their uninitialized memory can
  be equal.
- **Fix:** the trial also omits it if reading all samples overwrites an array, as it does a cache. A resume
  accepts a missing digest on the job's side, and on its own side if the digest of all samples is equal.
  From revision 6, `torch.empty` and its variants return zeros in the factory. PyTorch's own option fills with
  NaN, which an unused parameter would bring into the weights.
- **Still open:** replacing `np.empty` would also affect libraries that register it when they are imported. Its memory that no read overwrites, such as the unused end of a buffer, cannot be told from data
  that only some random draws use. If it is equal in the trial, a replaced process can fail the job. Ignoring
  the digest would let a leader with changed data exclude honest workers. Two ways to zero it were considered, but not built: glibc's
  `M_PERTURB` would touch every page of a large lazy buffer, and an allocator handler needs C code against NumPy's ABI, on which the
  extension does not depend.
- **Test:** `test_empty_tensors_of_a_factory_have_one_content`,
  `test_resume_accepts_other_uninitialized_memory` and
  `test_replaced_process_may_have_other_uninitialized_memory`, whose second case is an expected failure, in
  `tests/pytorch/test_same_model.py`.
- **Cost:** only the first gradient checks a replaced process whose dataset has a preallocated cache.
