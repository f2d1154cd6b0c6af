# clients4-6: a weighted loss of pseudo-labels kept the untrained model's divisor

- **Found by:** independent test of the clients.
- **How it showed:** a probability of 0.87 for 0.68. The loss ignored targets below a confidence threshold,
  which 2% passed at the start and most passed later.
- **Cause:** the fix of Y11 estimated each divisor once, at the initial weights.
- **Fix:** the trial repeats 8 to 32 batches with doubled and perturbed weights. A call whose divisor then
  changes keeps PyTorch's, so each shard normalizes it, as in 0.2.0. The whole batch's divisor is the open
  part of [Y11](y11-class-weights-per-shard.md).
- **Test:** `test_weighted_loss_of_pseudo_labels_does_not_keep_the_divisor_of_the_initial_weights` in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** with class weights, those forward passes of 12 samples, and one more copy of the weights in the trial.
