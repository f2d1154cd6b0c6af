# torch2-3: the trial gave no pool to two losses that need one

- **Found by:** independent test of the PyTorch fixes.
- **How it showed:** a weight of 1.00 for 1.91 under WAPE with a random integer in each sample, and 0.23
  for 0.80 under a penalty on the batch's mean that is zero at the initial weights.
- **Cause:** the check for indices into the batch read the samples twice, and took their other random
  integers for indices. The trial evaluates a loss only at the initial weights.
- **Fix in revision 4:** none. Pools are removed, so this is the open part of Y11.
- **Test:** the expected failures of `test_shards_add_up_to_the_exact_gradient_of_the_loss` in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** none.
- **Fix in revision 5:** WAPE has [the exact divisor](../../design/loss-divisor.md). A penalty on the batch's mean is refused if it
  has a gradient at the initial weights; a trial cannot see any other, which `docs/pytorch.md` states as a limit.
