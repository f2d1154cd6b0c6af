# Shards from the batch, groups from the fleet

## Problem

A job took its shards, its groups and so its scales from the fleet at its submission. The same job file gave
another model on another fleet, and a job that began on 12 workers kept two shards and one group on 60.

## Decision

`group_count` and `shards_per_group` now describe only the arithmetic: the sum that the scales and the value
limit are set for. `choose_shards` derives them from the batch. The groups of workers are runtime state. There
is one for each 16 workers, each serves an equal range of the shards, and an attempt freezes them for the count of
`b + 1` signers. The two partitions need not align.

| Batch | Shards | Before |
| --- | --- | --- |
| 2,048 | 8 of 256 samples | 2 on 12 workers, 4 on 16, 8 on 32 |
| 3,264 | 12 of 272 | The same on 48 workers |
| 32,768 | 120 of 273 | The same on 480 workers; 64 on 32, 16 on 12 |

So the jobs on 32, 48 and 480 workers that the docs measure keep their shards, teams and messages. Above six, the
number of groups is a multiple of three, so that three equal sites serve equal ranges.

| Option | Why not |
| --- | --- |
| A group of workers serves whole groups of shards | The default batch has two, so 48 workers in three sites would mix their sites. |
| Scales for the sum of all shards, so that no bundle exceeds the prime | 5 to 30 times the noise at 120 shards. |
| A value limit for the sum of all shards | 252 at 120 shards, and 15 with `p = 61`. Spikes would recompute steps. |
| The number of groups follows every change of the fleet | Each change draws all groups again. It now rises when 16 more workers hold the weights, and falls when the groups are half empty or cannot lose `s` workers. |

A bundle on a small fleet can hold many groups of shards, and its sum is then wider than the scales were set for.
That costs bits, never exactness. A job of revision 4 or earlier, and one with a DIANA reference, keeps one group
of workers for each group of shards.

## Gain

In the simulation, with eleven signers, 8 s of computation for one copy of the batch, and 48 workers that join 12:

| Job | Seconds a step on 12 | From the sixth step on 60 | Ratio |
| --- | --- | --- | --- |
| Revision 4, two shards | 7.76 | 4.46 | 1.74 |
| Revision 5, eight shards | 7.72 | 1.63 | 4.73 |

## Cost

CPU seconds for one copy of the batch with its quantization, untrained, on one thread of a loaded machine; the
median of seven alternating runs:

| Job | Shards before | Now |
| --- | --- | --- |
| 2M parameters, batch 2,048 | 0.178 (2 shards, 8 workers); 0.184 (4 shards, 16 workers) | 0.193 (8) |
| 4M parameters, batch 32,768 | 4.59 (16 shards, 12 workers); 4.82 (64 shards, 32 workers) | 5.16 (120) |
| The Llama example, batch 64 | 0.008 (2 shards, 8 workers) | 0.011 (4) |

A worker's memory grows with the shards that it signs; docs/protocol.md has the least fleet.

## What still follows the fleet

- An unset `training.batch_size`, above 64 workers.
- A PyTorch job whose fleet is too small for the code with `p = 4093` gets a smaller prime, where it would otherwise
  be refused. With the default tolerances and budget, no accepted fleet is that small.
- The configuration does not show the cost of a PyTorch sample, so a batch below 2,048 has four shards. They
  occupy 44 workers; a much larger fleet gets a warning that names `coding.shards`.

The fault tests on real processes have a batch of 128. `tests/fleet_specs.py` gives them the shards that they had.
