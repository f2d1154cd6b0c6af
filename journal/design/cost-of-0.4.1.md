# What the fixes of 0.4.1 cost a step

Commit 0dd5fb1 (0.4.0) and a candidate of 0.4.1 ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD
EPYC cores. Each figure is the mean interval between the 200 versions of one `gradcode train`.

| Job | 0.4.0, ms | 0.4.1, ms | Ratio of the medians |
| --- | --- | --- | --- |
| The default forecaster, 16 workers | 113.9, 109.8, 113.0 | 121.8, 118.8, 120.4 | 1.07 |
| `examples/torch_mlp`, 8 workers | 122.3, 121.8, 115.2 | 131.6, 121.4, 128.8 | 1.06 |

The fixes were not timed one by one. Those on the step's path are the log position that coordinators write to their credentials, the
checks of free space, the forecaster's level mask, and for PyTorch the steps that compare each shard with its halves. No large
model or fleet was measured.
