# clients4-2: with class weights, a shard's padding changed its divisor

- **Found by:** independent test of the clients.
- **How it showed:** a probability of 0.24 for 0.47, with a `collate_fn` that pads to the longest sequence.
- **Cause:** the divisor was a target's mean weight times the number of targets, which includes padding. A
  selection such as `labels[mask]` had the same fault.
- **Fix:** if the trial sees a varying number of targets for each sample, the divisor is a sample's mean
  weight times the shard's sample count. That requires that four copies of a batch give each call four
  times the targets, so a loss over pairs of samples or over chunks keeps the earlier divisor. A padded
  loss that splits only batches of over 48 samples into chunks cannot be told from one call, and is too small
  by the number of chunks; it is a call that the trial does not make
  ([torch2-2](torch2-2-shared-class-weights-misweigh-heads.md)).
- **Test:** the cases `padded` and `selected` of
  `test_weighted_loss_of_sequences_has_the_gradient_of_the_whole_batch` in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** that of [clients4-1](clients4-1-per-sample-weighted-loss.md).
