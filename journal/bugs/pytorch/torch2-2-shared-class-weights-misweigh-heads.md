# torch2-2: two calls of one weighted loss shared a divisor

- **Found by:** independent test of the PyTorch fixes.
- **How it showed:** a probability of 0.75 for 0.42, with one `CrossEntropyLoss` on two sets of labels.
- **Cause:** the fix of Y11 estimated one mean target weight for each tensor of class weights, so both
  calls divided by the average of their divisors. A first fix keyed the estimate by the call's index in
  its pass, which made a term 11 times too large when shards skipped the preceding call.
- **Fix in revision 4:** the index is used only if all trial passes, 32 of two samples among them, make the same calls.
  Otherwise a call is identified by the batch column of its targets, the parameters and views nearest to
  its logits, and the lines of the job's files on the stack. A batch that skips a call with sparse targets
  counts as one of ignored targets, unless the same samples make the call under another seed.
  If the model counts steps, the trial looks for new calls at steps that are 2^(1/4) apart, and estimates up
  to four such phases. Before that, class weights that start after a warm-up were normalized for each shard.
- **Open in revision 4:** a call that fewer than four estimation batches make, such as one that depends on the size
  of the shard or on the trained weights, gets the mean of the most similar calls. With class weights of its
  own, it is normalized for each shard. The exact divisor needs every shard's targets (Y11).
- **Test:** `test_each_call_of_a_weighted_loss_has_its_own_divisor`,
  `test_skipped_call_of_a_weighted_loss_does_not_change_the_next_divisor`,
  `test_weighted_call_of_later_steps_has_its_own_divisor` and
  `test_weighted_call_that_shards_skip_has_its_own_divisor`, whose case `unseen` is an expected failure, in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** with class weights, the trial has 32 to 512 forward passes of 48 samples, and 32 of two, for each
  phase. A model that counts steps has about 60 more.
- **Fix in revision 5:** one call has [the exact divisor](../../design/loss-divisor.md). Calls with different divisors are
  refused, or stop the job. `test_second_divisor_that_shards_skip_gives_no_step` and its neighbors replace those tests.
