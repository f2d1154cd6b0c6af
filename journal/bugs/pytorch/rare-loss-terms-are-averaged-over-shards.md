# A masked or weighted term that the trial's samples lack is averaged over shards

- **Found by:** independent tests of PyTorch jobs.
- **How it showed:** with one labelled sample in 1,000 to 5,000, a head moved a sixth to a third as far as in plain
  PyTorch, and the job exited 0. The losses were a mean plus a masked mean, a masked mean plus a penalty,
  `total / max(count, 1)`, and weights divided by the batch's mean. A Dice term or a torchmetrics state that entered
  the loss after step 1 was computed for each shard.
- **Cause:** the trial drew 56 random samples, and took a term without a gradient for one that adds up. It then stored
  no counts, so no shard was checked. A count that was equal in all trial batches, or equal to the size of a
  parameter, was taken for a penalty's.
- **Fix:** a penalty is identified by the shapes of its graph. A term is accepted only if the trial saw it with targets;
  a shard with any other term is compared with its halves. The trial adds the samples with extreme values that the scan
  of the dataset finds, and some steps compare every shard ([design](../../design/loss-divisor.md)). A masked mean
  whose first trial batch has no target is no longer refused for its NaN. Stored jobs keep their rule.
- **Failed attempt:** the comparison first gave the missing count of a penalty to its first shard. A masked sum passed
  when its only target was in that shard. All shards of a comparison now share that count.
- **Regression of the fix:** in the first run with long shards, the compared steps made the leader call all twelve workers slow, and
  report a stall. It now measures the tasks of such steps separately (`tests/protocol/test_checked_versions.py`).
- **Second fix:** a comparison of gradients proves nothing with padding, batch statistics or random numbers, and without a scan
  no compared step may have a rare sample. So the weights themselves are read from the graph and compared, and the first shard
  whose weights are unequal, unlike the trial's, is checked.
- **Third fix:** weights that are random or depend on the model differ between a shard and its batch in a valid loss too. So a shard
  is compared with itself: its pass is repeated with the batch's results of PyTorch's reductions over the samples. Both passes have
  the same padding and random numbers. This costs three more forward passes in a checked step of such a model.
- **What that missed:** such weights if NumPy or plain Python normalizes them.
- **Final fix:** revision 7 deletes the probes of the second fix, and the third and the fourth fix. Only equal gradients accept a loss
  ([design](../../design/loss-divisor.md#declarations-replace-the-guesses)).
- **Test:** `tests/pytorch/test_rare_losses.py` and `tests/pytorch/test_loss_weights.py`.
- **Cost:** steps 4, 8, 16, 32, each 64th and the last run two more passes and two more forward passes: four to
  eight times the CPU time of a shard in the examples. The leader's deadlines grow with them. Every pass
  digests up to 24 nodes of each term and reads their weights. A shard with a rare mask or weight that the trial did not see runs
  two more forward passes. A model whose result depends on the size of its batch now needs
  `model.loss_reduction`.
- **Corrections of the second fix:** an independent test found that a quantile loss on padded sequences stopped a healthy job, because
  the sign of an error survived probes of 0.1%. The probes now grow until they exceed the model's weights. It also found that
  `loss[loss != loss] = 0`, `clamp` and `maximum` ended the search for weights, which now continues through them.
- **Corrections of the third fix:** an independent test found that a statistic of the model's input was refused under a Gaussian
  likelihood, whose quotient counts as a weight. A statistic that changes a layer's input is now the model's own. It also found that
  thresholds from `sort` and `kthvalue` passed, which are now replaced too.
- **Fourth fix:** a selection by rank, as with `topk`, has no statistic to replace. So the trial and the checked steps of a padded or
  random model change the ranks of one shard among the other samples, and compare the gradients (`tests/pytorch/test_sample_ranks.py`).
  Of 11 such losses, each padded and random, 19 cases were accepted before and none is now. All 42 cases of 21 valid rankings stay
  accepted. It costs one forward pass in a checked step of such a model, and three to ten passes more if the model ranks across samples.
  A ranking of whole numbers, or one that selects a layer's input, is still computed for each shard.
- **Equally padded halves:** the same test found that a checked step stopped a padded model with its own normalization if both halves
  had equal lengths. The job now records that its trial's gradients were not comparable (`tests/pytorch/test_padded_lengths.py`).
