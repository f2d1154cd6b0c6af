# Padding inflated the estimate of a sample's activations

- **Found by:** reading the code, in an independent test of the first estimate.
- **How it showed:** with 60 time steps in the trial's batch of 16 and 100 in that of 24, the estimate was 1.8 times too high. The
  memory check of `train` uses it.
- **Cause:** the growth from 16 samples to 24 included the longer padding of the first 16.
- **Fix:** the estimate is at most the larger batch's saved tensors, without the parameters, over its samples.
- **Test:** `test_activation_estimate_does_not_multiply_the_padding_of_a_longer_batch` in `tests/pytorch/test_padded_lengths.py`.
- **Cost:** none.
