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
| Dropout, batch normalization | The trial makes the masks constant and uses running statistics, so a Dice term beside them is still refused. If real masks give a shard a loss weight that its batch lacks, it also compares with those. |
| Other random tensors | A shard gets its rows of the tensor that the batch drew in the same call, if the distribution's parameters are equal. |
| Padding, a random `collate_fn` | If the collated shards differ, slices of the collated batch are compared. The collated shards' counts must add up, and together they may have no value more often than the batch, except in a random tensor. A first version that ignored how often a value occurs hid `w / w.max()`. |
| A loss weight | An operand without a gradient among a term's nearest 24 elementwise nodes and reductions. It only starts a comparison of gradients. |
| Weights that were equal for all samples of the trial | Each pass looks for unequal ones, and then compares the weights of two unequal parts of its shard. |
| A second divisor that the trial did not see | The job stops and names the declarations. |

## Declarations replace the guesses

In revision 6, unequal gradients proved nothing if a model had padding, random numbers or its own batch statistics. The trial then
accepted the loss unless one of three searches found a dependence on the batch: probes of the loss weights under eight seeds, a pass with
the batch's result of each reduction, and a pass with changed ranks. Each was added for a silent wrong gradient, and they still missed
weights and ranks from NumPy, plain Python or `vmap`, ranks of whole numbers, a selection of a layer's input, and in-batch negatives.

`Training.count_targets` gives a refusal a way out that is exact wherever one count exists. That left the question what to refuse.

| Option | Result |
| --- | --- |
| Keep the searches, and refuse what they cannot observe | Three more rules, for values that leave PyTorch, for `vmap`, and for tensors with two axes of samples. Negatives from `roll` would still pass. Not built. |
| Refuse all unequal gradients | No guess remains, but a padded convolution under `MSELoss`, a diffusion model, a masked language model and `IQLoss` would need a declaration. Not built. |
| Exchange samples between four batches of one shape and seed | The longest sample must be in all four, which hides a normalization by the maximum. It also misses weights that are only random. Not built. |
| Remove the cause of the difference, then refuse all unequal gradients (chosen) | A shard gets the padding and the random numbers that its samples have in the batch (`alignment.py`). A wrong alignment can only refuse. |

Of the 187 cases in the four test files on padding, weights, ranks and acceptance, the first version changed 29. Five were expected
failures that now pass. Twenty-four had been accepted and now need a declaration: 20 depend on other samples (mixup, a random subset of the batch, its
statistics or size), and 4 sort the samples before they draw noise.

The first version took a shard's rows at an offset proportional to its first sample. That refused `IQLoss`, because neuralforecast drops
the windows without targets before the draw. Each shard now continues where the previous one ends. Of the other models and losses of both
forecasting libraries that were tried, none lost its acceptance.

A declared count of 0 skips the backward pass, so a loss of NaN is harmless, and a step without targets uses no parameter. The inferred count gives that
step its penalty, at the price of other shards' forward passes. A declaration promises one pass, so it does not.

A job of revision 6 keeps its digests, since a check only raises. It loses the three searches in its checked steps, and compares no random or padded halves.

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

For revision 7, the CPU time of one shard on one thread of a loaded machine, as the range of four ordinary and three checked steps:

| Example | Samples | Ordinary | Checked |
| --- | --- | --- | --- |
| LoRA on DistilGPT-2 | 16 | 0.46-0.59 s | 2.4-2.7 s |
| Llama | 16 | 15-18 ms | 111-125 ms |
| PatchTST | 256 | 58-64 ms | 262-299 ms |
| LSTM | 256 | 34-46 ms | 153-162 ms |

The goal of twice an ordinary step is missed. A check runs the shard and its halves forward to read their terms, and then both
forward and backward. Reading the terms in the second pair of passes would leave three times an ordinary step, since the job's own pass has
real dropout masks and cannot be one side of the comparison. Twice needs a comparison of under half of the shard's samples, which would find fewer rare
ones. Neither was built. A job with `count_targets` has no checked step.
