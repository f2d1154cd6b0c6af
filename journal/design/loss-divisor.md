# The divisor of a PyTorch loss

## Problem

The mean of the shards' weighted or masked means is not that of the whole batch. Revision 4 estimated the
divisor of each call of `nll_loss` in a trial, and needed a new rule for each loss whose targets changed later
([Y11](../bugs/pytorch/y11-class-weights-per-shard.md) and its successors). Masked means stayed wrong.

## Design

Each pass walks its loss's autograd graph through sums and products of scalars, and reads the count of each
term: the size of a mean, the weight sum of `nll_loss`, or the operand of a division. The shard's gradient is
multiplied by that count, and the owners divide by [the sum](gradient-metadata.md). A penalty on the parameters
is exact under any such weights. Nothing is estimated, so a count may depend on the step or on the weights.

The trial splits three random batches, and up to three of rare samples, into shards of 2 to 16 samples. It compares
the shards' sum with the whole batch's gradient, to 0.2%. It tries the count, then the number of samples, and otherwise
refuses the job. It stores which counts are proportional to the samples, which terms are penalties, and which terms it
has seen with targets.

During the job each shard repeats that comparison on its own halves: in some steps, and whenever its loss has a term that the
trial has not seen. The outcome is a function of the weights and the batch, so the protocol treats a failure like any exception of a pass.

| Case | Decision |
| --- | --- |
| `mask.sum().clamp(min=8)` | A count has no graph, so the forward pass records the operand of a scalar clamp. A hook divides by the unclamped count, and the owners clamp the sum. |
| A shard without targets | Its backward pass uses a count of 2^-30, so no 0 / 0 arises. A sum of zero gives a zero gradient. |
| A penalty | A term whose nearest 24 nodes have equal shapes in batches of different sizes. |
| A penalty in a step whose count is below its limit | The first shard runs other shards' forward passes until it knows the missing count, and adds that to its weight. |
| A difference at a kink or at an exact fit | Rounding decides it. It counts only if it persists at two perturbations of the parameters by 0.1%. |
| Dropout, Gaussian noise, batch normalization | The trial makes the first two constant and uses running statistics, so a Dice term beside them is still refused. |
| Other randomness, padding, own batch statistics | Unequal gradients prove nothing. The counts must add up, and terms without a count must not depend on the samples. A shard's loss weights must be among those of its batch. |
| A loss weight | An operand without a gradient among a term's nearest 24 elementwise nodes and reductions. It is compared only if it is equal under eight other seeds and perturbed model weights, and only confirms a failed comparison of gradients. |
| Padding | Only a shard that is padded like its batch has its weights compared, since a factor may depend on the padded length. |
| A weight that is random or comes from the model | A shard repeats its pass with the batch's result of each reduction over the samples. Such a reduction has equal output shapes and other input shapes in all shards. It is refused if that changes a weight and the gradient, but no carried state and no input of a layer. An element of a sorted tensor counts as a reduction. |
| A ranking across samples | A `topk`, `sort` or `argsort` has as many rows in a shard as in its batch, but shorter ones. The batch repeats its pass with its last shard's keys above all others, and then below. It is refused if both change the gradient, but no carried state and no input of a layer. The order within a sample stays, so a sort by segments passes. Keys that are whole numbers, or depend on the seed but not on the parameters, are exempt. |
| Weights that were equal for all samples of the trial | Each pass looks for unequal ones, and then compares the weights of two unequal parts of its shard. |
| A second divisor that the trial did not see | The job stops and names `model.loss_reduction`. |

## What failed or was rejected

- Treating every multiple of the sample count as the size of a tensor. With class weights of 1 and 49, one rare
  target gives n + 48, a multiple of most of the trial's sizes. A sum of weights is now never such a size.
- Identifying a penalty by its count, as revision 5 does ([rare terms](../bugs/pytorch/rare-loss-terms-are-averaged-over-shards.md)).
- A tiny weight for the penalty of every empty shard. The owners' factor would multiply the noise of compression.
- A comparison of the whole batch on the leader. It needs the activations of all shards in one process.
- Several exact divisors would need a gradient for each, or a round trip between the forward and the backward pass.
- Python's `max(count, 8)` reaches PyTorch as a comparison, but so does `if self.step < 8`. It is left to the
  trial, which refuses it if one of its shards is below the limit, and to the later comparisons.
- Making every random number constant, so that gradients decide. Mixup with `flip` or `roll` would then be refused, and padding remain.
- Taking a constant mean of varying weights for a normalization. Mixup's weights and a softmax for each sample have one too.
- Pools of other shards' outputs, for RMSE and Dice, were tried and undone in revision 4 (Y11).

## Cost

For revision 5, one run each, in CPU seconds of the trial and of the whole preparation: 0.35 of 1.6 for `examples/torch_lstm`,
0.69 of 7.1 for PatchTST, and 0.69 of 8.8 for Llama, whose count of tokens it derives.
