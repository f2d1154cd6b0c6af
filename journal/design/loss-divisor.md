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

The trial splits three batches into shards of 2 to 16 samples. It stores which counts are constant and which
are proportional to the samples, and compares the shards' sum with the whole batch's gradient, to 0.2%. It tries
the count, then the number of samples, and otherwise refuses the job.

| Case | Decision |
| --- | --- |
| `mask.sum().clamp(min=8)` | A count has no graph, so the forward pass records the operand of a scalar clamp. A hook divides by the unclamped count, and the owners clamp the sum. |
| A shard without targets | Its backward pass uses a count of 2^-30, so no 0 / 0 arises. A sum of zero gives a zero gradient. |
| Dropout, Gaussian noise, batch normalization | The trial makes the first two constant and uses running statistics, so a Dice term beside them is still refused. |
| Other randomness, padding, own batch statistics | Unequal gradients prove nothing. The counts must add up, and terms without a count must not depend on the samples. |
| A second divisor that the trial did not see | The job stops and names `model.loss_reduction`. |

## What failed or was rejected

- Treating every multiple of the sample count as the size of a tensor. With class weights of 1 and 49, one rare
  target gives n + 48, a multiple of most of the trial's sizes. A sum of weights is now never such a size.
- Several exact divisors would need a gradient for each, or a round trip between the forward and the backward pass.
- Python's `max(count, 8)` reaches PyTorch as a comparison, but so does `if self.step < 8`. It is left to the
  trial, which refuses it if one of its shards is below the limit.
- Pools of other shards' outputs, for RMSE and Dice, were tried and undone in revision 4 (Y11).

## Cost

One run each, in CPU seconds of the trial and of the whole preparation: 0.35 of 1.6 for `examples/torch_lstm`,
0.69 of 7.1 for PatchTST, and 0.69 of 8.8 for Llama, whose count of tokens it derives.
