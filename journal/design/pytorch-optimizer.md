# A user's optimizer and schedule

## Problem

A team's recipe is its parameter groups, betas and schedule, and the job file had one rate, fixed
betas and two shapes of decay.

| Option | Why not, or why |
| --- | --- |
| Run `optimizer.step()` on the coordinators | The update streams by segment through a native kernel, with a noise gate and error feedback. This would give up all three. |
| More job keys, with patterns of parameter names | Users would rewrite code that they have, and it covers no custom schedule. |
| **Read the objects once, and store settings for each region** | Chosen. Groups with equal settings share a region, since each is padded to 4,096 values. |

Options are read from `optimizer.defaults`, so one that a later PyTorch adds is refused if it is set.
Only the exact classes are accepted, because a subclass may override `step`.

## The schedule

The scheduler is run before the job and stored as a piecewise linear function. Its rates are first
rounded to six digits, so that a machine with another C library almost always derives the same job.

The stored job must not depend on `training.steps`, which a resume may raise. The first version
therefore recorded 20,000 steps to 0.01%. A cosine schedule keeps oscillating after `T_max`, and near
zero a relative tolerance needs a corner at almost every step; a test that interpolated that table
took 49 s. Now the tolerance is 0.1% plus 1e-6 of the initial rate, and the table ends after 256 pairs
unless the job needs more. The fit is greedy from the start, so a longer table extends a shorter one.
Recording takes about 0.2 s (AMD EPYC Zen 5, shared with other work).

## Results

After 30 steps on the same batches, the distance of each tensor from plain PyTorch's, as a fraction of
its movement: 2.5 to 4.5% for AdamW with two groups and a cosine schedule, and up to 2.3% for Adam
with coupled decay, for SGD with momentum and a step schedule, and for clipped Nesterov SGD.

`examples/transformers_llama` reached a validation loss of 0.7084 on 8 workers under
`examples/faults/bad_night.toml`, with two liars excluded and a leader killed. Plain PyTorch reached
0.7033 on the same batches (one seed). Besides compression, the two differ in that each shard averages
over its own tokens.

## Cycled momentum, and an average of the weights

`OneCycleLR` changes the momentum by default. It is recorded like the rate, as `1 - momentum`, so that the relative
tolerance applies to the averaging window. Adam's bias correction uses the current beta, as PyTorch's does.

| Where the average lives | Outcome |
| --- | --- |
| In the coordinators' optimizer state | Exact and without traffic, but it changes snapshots, the restore, owners' slices and the best weights. Not built. |
| An average of stored versions at the export | Retention deletes them, and the gate would score other weights than the export has. |
| **A state region of the flat weights** | Chosen. It is verified, saved and validated like a buffer. It doubles the vector. After 20 steps its error was 0.2% of its distance from the last weights. |

A shard sees the weights before its step, so the stored average lags by one version; evaluation adds the last term.

`torch.compile` would bypass the operator policy, so it returns its argument. `set_stance("force_eager")` does the same,
but imports the compiler and keeps the `_orig_mod.` prefix in the export.

## ReduceLROnPlateau

Its rates depend on validations, which only the leader computes, while the next three steps are already in progress.

| Option | Outcome |
| --- | --- |
| Reduce from the next step, and discard those in progress | A version would have two results, which workers, followers and evidence never meet otherwise. Rejected by reasoning. |
| A rate in each version's payload | No restart, but a new stored format and a new input of every owner, replay and restore. Not built. |
| **Append the first reduced version to the job's spec, four steps ahead** | Chosen. Replay, export and resume read the spec anyway. It costs a load of the job on every node. |

A spec that changes can be outdated on a follower whose log is behind. As an owner it would apply the old rate to its
slices, and as a standby it would snapshot wrong weights. So an owner ignores a plan with another count of reductions,
and a standby of such a job compares each version with its record.
