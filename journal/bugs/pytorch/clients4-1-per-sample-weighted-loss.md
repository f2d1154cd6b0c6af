# clients4-1: a class-weighted loss of each sample got the dataset's divisor

- **Found by:** independent test of the clients.
- **How it showed:** a probability of 0.51 for 0.17, with exit status 0. The loss called `cross_entropy`
  with class weights for each sequence, and averaged the results.
- **Cause:** the fix of Y11 replaced the divisor of every weighted mean, also of one that covers one sample.
- **Fix:** the trial runs 12 samples, and then four copies of each. If that at least doubles the calls from
  some source lines, but not the targets of a call, those calls keep PyTorch's divisor. Copies have the same
  padding and the same rare labels, so no sampling noise enters the decision.
- **Test:** the cases `samples` and `samples and padded` of
  `test_weighted_loss_of_sequences_has_the_gradient_of_the_whole_batch` in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** with class weights, 16 to 64 more forward passes in the trial.
