# Factors for rows and columns

The gradient was within its bound and the model was wrong: an MLP on kilometres and flags ended at
ten times PyTorch's error, and the second of two heads at 85% accuracy in place of 99%. The rotation
gives every weight of a segment the same noise, and Adam needs each one's own precision.

The figures are validation MSEs, as means of three to five seeds, of three models with unscaled
inputs: "small" has 64 hidden units, "wide" two layers of 512, and "one-hot" 150 rare columns beside
kilometres. All are chaotic: a factor of 1.5 between two cells can be chance.

| Each row adds to those above | Small | Wide | One-hot |
| --- | --- | --- | --- |
| Plain PyTorch | 0.026 | 0.040 | 0.066 |
| Revision 3 | 0.35 | 0.29 | 0.95 |
| Factors that decay slowly, the [gate](noise-gate.md), a 2-bit update | 0.22 | 1.3 | 0.43 |
| An exact update ([update-bits.md](update-bits.md)) | 0.19 | 0.13 | 0.33 |
| Levels decay by 0.8 a step, idle ones too; a floor of 1/64 | 0.065 | 0.074 | 0.25 |
| `p = 4093`; a floor of 1/16 | 0.021 | 0.064 | 0.081 |
| A 16-bit update; a floor of 1/256, after jumps of 256 | 0.033 | 0.030 | 0.063 |
| Rows measured after the columns; a floor only after two jumps | 0.019 | 0.028 | 0.076 |
| Limits for a column that wakes up | 0.017 | 0.060 | 0.076 |

The last wide figure has seeds from 0.026 to 0.125. PyTorch's own were 0.037 to 0.042 on these
batches, and 0.016 to 0.12 on others. All models of `benchmarks/parity.py` have parity.

## What failed

- **Holding a peak for long,** to be safe from overflow. Flags are learned by units that are active
  for a few samples, whose gradient is a thousandth of the others'. With slow decay even `p = 4093`
  gave 0.17. Precision alone is no cure, and neither are factors alone.
- **Power-of-two scales and a gate at `p = 251`,** as first modelled in PyTorch. That model solves the
  small case, but gives 0.27 to 0.34 on the wide one. These gradients change tenfold between steps, so
  most steps use a few of the 251 levels. Three stripes of 12 bits are as many bits a message as two
  of 8. They cost a third sender per shard, 16-bit shards in memory and larger totals, so only PyTorch
  jobs get them. The factors are plain floats, since a whole tensor crossing a power of two would
  double its segment's sums in one step.
- **No floor.** A row that wakes up is then far above its level: the small model repeated 748 of
  3,000 steps. With a floor that is learned from such jumps it repeated 32.
- **A floor after one jump.** One error of the probe shard hid a bias vector's small values for the
  whole run, and a head of the block-diagonal model was 4% worse. Faster decay of the floor and separate
  floors for idle and active lines did not help. Running variances have no floor at all: with one,
  a variance of 1e-4 beside one of 1e6 became negative.
- **Row and column means of the same squares,** as in Adafactor. A small block of a block-diagonal
  matrix is enlarged twice: MSE 0.33 for 0.044. Rows are now measured after the columns' division.
- **Unbounded decay of an idle column.** Its wake-up after 245 steps raised every row's level, and
  the matrix made 3% of its progress in the next 50 steps. An idle level now stops after 75 steps, and a
  column that jumps gets a larger divisor. Limiting each row's growth instead repeated 7% of the
  one-hot model's steps.

## Cost

The forecaster has normalized inputs and no factors, so its shard runs the same code and gives the
same integers. A PyTorch job's plan has at most 80 KB of factors. They come from totals that are two
steps old, so that no pass over a total delays the next plan. A line's statistic is a maximum over
segments, which does not depend on how coordinators divide the ranges.

| Of 1,800 steps | Small | Wide | One-hot |
| --- | --- | --- | --- |
| A group sum exceeds `p / 2`: revision 3; now | 95; 13 | 175; 125 | 203; 63 |
| Steps computed again: revision 3; now | 203; 4 | 235; 5 | 237; 4 |

## The smallest fleet

The default tolerances need seven workers, which suffice for three stripes. Only `max_liars = 1` on
exactly `3 + max_stragglers` workers kept `p = 251`. The gap was real, over 40 seeds of `unscaled_inputs`:

| | PyTorch | `p = 4093` | `p = 251`, 4 workers | `p = 251`, 16 workers |
| --- | --- | --- | --- | --- |
| Mean MSE; median | 0.033; 0.024 | 0.038; 0.022 | 0.051; 0.036 | 0.065; 0.050 |

Two stripes of 12 bits would be 6 bits a message. So this fleet also gets three stripes, and if a liar
and every straggler leave two senders, the leader computes the bundle. With fewer workers than
signers it recomputes every shard anyway. A lower bit budget now gets more stripes, not a smaller prime.

## A tensor that is first used late

This was listed as a cost in retries, but it was a wrong model. The overflows enlarged the scale of the
whole segment, and the open gates of its other tensors passed that noise: into Adam's second moment,
or under SGD into the weights (an error of 24 on weights of size 1). `late_head` ended at 0.088 on
its *other* head, for PyTorch's 0.064.

Bounding the idle decay would not do: the search alone lowers a factor 65,536 times, and a tiny gradient
needs it. Instead, a verified total at a coarse scale names the lines that jumped, and the step is
computed again with their factors raised, as a refinement. `late_head` now has 0.064, with 4 further
attempts in place of 9. Values below 7.5 deviations are left out of that measurement, or the noise
would raise every line.

## Clipped spikes

Of three new models, `wide_table` (1.2M weights, a 2-bit update) and `routed_sgd` had parity at once.
`clipped_gru` has a target of 10^7 in one batch of 30. Clipping hides it from Adam, but the levels held
it for over 100 steps.

| Each row adds to those above | MSE of the two heads |
| --- | --- |
| Plain PyTorch | 0.012, 0.015 |
| Levels follow the unclipped gradient | 0.34, 0.11 |
| Levels follow the norm by at most 4 times a step | 0.012, 0.015; head 2 is 7% worse if a quarter of the steps spike |
| Segment scales too | 1% worse in that case; 11% if the probe shard has a spike |
| The probe's norm is at most 64 times the limit | 2% worse in that case |

Each such spike now costs about six attempts, 96 in 500 steps. Without clipping, a spike fills Adam's
second moment for longer than it holds a level, so nothing changes there.

## The wide model

The 0.060 against 0.040 was mostly chance, but a smaller gap is real. Two sets of 60 and 120 seeds give
geometric means that are 18% (±8) and 13% (±6) above PyTorch's; the seeds' own deviation is about 45%.
PyTorch with weights perturbed by 1e-5 is 4% (±6) above itself, and two layers of 192 are 5% (±4) worse.

A weight of the hidden matrix whose two units were never active together gets its first gradient from
a sample near a ReLU's kink, as small as 1e-5 of its factors. Adam makes a full step of it; gradcode sees
nothing. Plain PyTorch is 20% (±7) worse when it ignores each weight's gradient until that first exceeds
0.3% of its tensor's RMS, which supports this cause. No setting came near a cure:

| Five seeds, 300 steps | Share of Adam's squared normalized gradient below 5 deviations | Further attempts | Steps above `p / 2` |
| --- | --- | --- | --- |
| The defaults | 0.39 | 1 | 19 |
| A floor of 2^-16, no probe margin | 0.35 | 11 | 34 |
| The same, and levels decay by 0.5 | 0.33 | 23 | 61 |
| A headroom of 3 | 0.26 | 1 | 178 |

### Sending the first gradients

These runs use gradcode's quantizer, gate and optimizer on a NumPy copy of the model, and compare it
with plain Adam on the same batches. Except for the factors, a remedy is emulated by adding its values
to the moments of the weights whose gate has never opened, one step late. The errors are standard errors.

| Remedy | Seeds | Geometric mean MSE above plain Adam's | Cost |
| --- | --- | --- | --- |
| None | 157 | 15% (±4) | |
| The sign of each weight's first gradient, with the size of one deviation | 157 | 11% (±4) | About 1.4 more bits a parameter in step 1 |
| Steps 1 to 20 again, with factors from their own exact gradient and no floor | 154 | 12% (±5) | 20 attempts |
| Steps 1 to 20 again, for the rounding error at a scale 256 times finer | 156 | 12% (±4) | 20 attempts |
| The exact gradient in steps 1 to 20 | 60 | 1% (±8) | Unbounded |
| The exact gradient in all steps | 59 | 1% (±6) | Unbounded |

None of the three practical remedies closes the gap: each gains 3% to 4% (±5), so none was built. The
last two rows agree with the suspected cause, but are only two standard errors from no remedy, which has
22% (±7) on about those seeds. In steps 1 to 20, 26% of the nonzero gradients belong to a gate that has never
opened. The step's own factors leave 13%, and the finer scale 17%, so the lost values span many decades.

The signs also exceed 4.1 bits: 43% of the weights get their first gradient in step 1, 3.6% in step 2,
and 9% in all steps after the 20th. At 80 seeds the factors seemed to gain 10% (±6), which was chance.

## Parameters without a gradient

PyTorch skips a parameter whose `grad` is `None`: no momentum step, no decay, no step count. gradcode
applied a zero gradient until it [skipped zero segments](../bugs/pytorch/x6a-unused-parameter-gets-zero-gradient.md). `late_head` multiplies by zero and `rare_experts` indexes one tensor, so neither
shows this. The towers of `late_head` do, if the forward pass does not call the second one. These are its
validation MSEs after 600 steps at a constant rate (0.005; 0.05 for SGD), as means of five seeds:

| The tower is used in | Optimizer | PyTorch | PyTorch with zero gradients | gradcode | Delayed flag |
| --- | --- | --- | --- | --- | --- |
| Every tenth step | `AdamW`, decay 0.01 | 0.114 | 0.056 | 0.056 | 0.056 |
| Steps 301 to 600 | `AdamW`, decay 0.01 | 0.046 | 0.043 | 0.043 | 0.043 |
| Steps 1 to 300 | `AdamW`, decay 0.01 | 0.046 | 0.056 | 0.056 | 0.055 |
| Steps 1 to 300 | `Adam`, decay 1e-4 | 0.046 | 0.055 | 0.056 | 0.055 |
| Steps 1 to 300 | `SGD`, momentum 0.9, decay 5e-4 | 0.045 | 0.092 | 0.092 | 0.051 |
| Steps 1 to 300 | `AdamW`, decay 0.1 | 0.046 | 0.180 | 0.180 | 0.055 |

The zero gradient explains the whole difference, and the first tower has parity in every row. With the
default optimizer and schedule, ten seeds of plain PyTorch give these changes from a zero gradient:

| The module is used in | Change of its MSE |
| --- | --- |
| Every second step; every tenth; every tenth at six times the rate | -10%; -79%; -20% |
| Steps 301 to 600 | -4% |
| Steps 1 to 300; the same with a decay of 0.1 | +4.5% (±0.4); +36% |
| 72%, 22% and 6% of the steps, as three experts on a shared layer | -17%; -59%; -59% |

A module that is used intermittently learns faster, as each gradient's momentum is applied in full and
the second moment is smaller. With a decay of 1e-4 in `Adam` the experts were within the seeds' range.
**A module that is no longer used gets worse:** its momentum runs out without correcting gradients, and it
keeps decaying.

"Delayed flag" is an emulation in PyTorch that decays a tensor only if it had a gradient in the step
before. Such flags could be carried state, so that no range needs another range's total. They remove
the decay's share but leave 15% to 19%, from the momentum. An exact skip needs the flags of the same
step before any range is optimized, and a step count and a mask for each tensor, since a segment holds
several. Neither is built. The lines' mean squares cannot replace the flags: they do not tell `None` from
zero, and open gates pass noise.

## Open

- The wide model's gap. Untried: the remedies together, and several passes over the rounding error of the
  first steps. A gain of 5% needs about 500 seeds to show.
- A report of a shard's peak would turn the several overflows of a jump into one.
- A headroom of 32 in place of 12 cut the sums above `p / 2` fivefold, and doubled two of the errors.
