# torch4-3: a trial pass of two samples hung the submission

- **Found by:** independent test of the fix of [X6a](x6a-unused-parameter-gets-zero-gradient.md).
- **How it showed:** `train` printed nothing and never ended, with a triplet loss that draws negatives in a loop.
- **Cause:** the loop cannot end if both samples have one class. The estimate of class weights had such passes too.
- **Fix:** the trial drops a pass of two samples once one call of a shipped function has executed 20,000 lines.
  A timeout would make the manifest depend on the machine. A dataset's `__getitem__` is not interrupted, as that
  could leave its cache partly filled. The limit does not cover a loop inside an installed package.
- **Test:** `test_trial_interrupts_a_loop_that_two_samples_cannot_end` and
  `test_loop_limit_does_not_interrupt_the_read_of_a_sample` in `tests/pytorch/test_batch_gradient.py`.
- **Cost:** those passes run under `sys.settrace`. A model with a longer finite loop loses them, so the trial
  knows only the modules that its larger passes leave unused.
