# State that a PyTorch forward pass changes

## Problem

A gradient must be a pure function of the weights and the batch, so until job revision 3 every pass
started from the initial buffers and its changes were discarded. The export then ran 64 training
batches to estimate running statistics. That is right only for a state that forgets within 64
batches and never feeds back into training. Three kinds of model finished with status 0 and a wrong
export: batch normalization with a momentum of 0.01, spectral norm, which trained with its initial
vectors, and any loss module with a parameter, which was neither trained nor exported.

## Options

| Option | Result |
| --- | --- |
| More calibration batches | Not built. It cannot repair spectral norm, whose state changes the gradient. |
| Refuse every changing buffer | Not built. It refuses batch normalization. |
| Send one shard's exact state beside the gradient | Not built. It needs its own signatures, storage, replay and download. |
| **Append the state to the weight vector** | Chosen. A shard writes `(old - new) / shard_count` as the gradient of a region of kind `state`, and the step subtracts the sum. Verification, snapshots and replay need no change. |

Validation loss of the export after 600 steps, batch 256 in two shards, rate 0.05; the range of three
seeds, with the same batches on all sides. The models are in `tests/pytorch/state_models.py`.

| Model | Plain PyTorch | Revision 3 | Carried |
| --- | --- | --- | --- |
| Batch normalization, momentum 0.01 | 0.0001 to 0.0044 | 1.8 to 2.1 | 0.00017 to 0.005 |
| Batch normalization, cumulative | 0.0002 to 0.0073 | 0.0059 to 0.017 | 0.00035 to 0.0076 |
| Spectral norm | 0.00088 to 0.001 | 0.71 to 0.73 | 0.00097 to 0.0013 |
| Batch normalization of 8 unscaled inputs | 0.00022 to 0.00097 | 1.1 to 1.2 | see below |

## Compression noise in the state

The first guess was that a factor for each row and column makes the noise of every state value
proportional to that value. It was wrong three times, because a variance spans the square of the
inputs' range:

| Input | Validation loss, three seeds | Cause | After the fix |
| --- | --- | --- | --- |
| 8 inputs, variances from 1e-3 to 1e9 | 0.0014 to 0.035 | A factor was at least 2^-30 of its axis's largest | 0.0003 to 0.0013 at 2^-50; now 2^-80 |
| 48 inputs, variances from 1e-3 to 1e11 | 3.3 to 1,531 (plain: 0.0003 to 0.0037) | A long axis got the floor that is meant for rarely used rows | 0.0005 to 0.0035 without it |
| The same after 200 steps, one seed | 0.036 (plain: 0.0046) | The factors fell more slowly than the changes of a converging average | 0.0051, with every variance within 0.3% of plain PyTorch's |

Storing a variance as its root or logarithm would narrow the range, but the mean of the shards would
then be biased for a rare flag, whose variance is zero in most shards. It was not built. A variance
is clamped at zero when it is loaded.

State that only some passes change, such as a target network that is copied every 100 steps, has a
region of its own. Its factors fall while it is idle, so its next change is a spike, and the rotation
would spread the noise of that spike over its neighbors.

## Integers

A noisy counter breaks `step % 100 == 0`, and rounding works only while the noise of every jump stays
below a half. So no integer is sent. The trial fits `initial + first + increment * (steps - 1)` to each
integer-valued tensor, a pass computes the value from its version and checks the result, and the
vector holds one number, the step count, for validation and export. Its change is always 1; after 60
steps in 64 shards it was 60.005.

## Finding the state

- Comparing values misses a moving average of weights, which starts equal to them, and a clamp that
  has not yet bound. `Tensor._version` misses writes through `.data`. The trial therefore also records
  the storages that operators write to.
- A buffer that changes only at a multiple of a counter does not change in three passes. The trial
  sets the counters to 239,999 and runs two more, which also reveals a counter that wraps.
- Every pass ends with a digest of the state that is not carried. A change restores the tensor and
  then stops the job; without the restoration the worker's other shards would be wrong and it could be
  excluded. It also compares the trained parameters with the weights, since a change to one in a rare
  branch would be discarded silently. That takes 24 ms for 50M parameters (AMD EPYC Zen 5).
  It first ran after the model's lock was released, and failed honest jobs that use several threads.

The mean of the shards is right only for an average. The trial compares the mean of two half batches'
results with that of the whole batch, relative to the change, and allows for the noise of dropout.
Refusals in 30 datasets each:

| Update | Any of 3 trials above 0.35, after three passes | **Sum of 6 trials above 0.22, after one pass** |
| --- | --- | --- |
| Average of one variance; of one deviation (should pass) | 2; 3 | 0; 0 |
| Average of 8 variances; of a mean after dropout (should pass) | 0; 0 | 0; 0 |
| Maximum of one value; of 8 values | 18; 28 | 24; 30 |
| Sum | 30 | 30 |

That check misses a scalar maximum if the first batch, or the initial value, is the largest. So four more
passes start from +2^60 and -2^60. An average treats both alike. An extremum keeps one exactly, and
replaces the other by a value that depends on the batch; a constant clamp does not depend on it.

## Code that is not a pure function

Such code gets an honest worker excluded, so the trial looks for it. Comparing two gradients of one
batch, the earlier check, passes a counter that matters from step 100, a value set from the first
batch, a date, and noise in the factory. Refusing every attribute that a pass assigns would be wrong
too: caches, instance normalization's last mean and `weight_norm` all assign one. The rules are:

| Check | Finds |
| --- | --- |
| A variable differs after two identical passes | Counters, logs, private generators and averages, in attributes, closures and globals |
| One batch gives another gradient after other batches, or in a second instance | State from earlier batches, and randomness in the factory |
| Evaluation gives other outputs after training passes | State that the export would lack |
| A profile of one pass shows a clock call in shipped code | Dates, which are constant during the trial |
| Two reads of 256 samples differ | Unseeded noise in a few samples |

Small random BERT, GPT-2, T5, Llama, PatchTST and ResNet models of `transformers` 5.27, a packed GRU,
activation checkpointing and a scripted module all pass. A masked-language collator with its own
`seed` is refused as `collate_fn.generator`, rightly. `sys.setprofile` first ran on the calling thread
and failed under cProfile, whose hook cannot be set again from Python; it now runs on a new thread.
