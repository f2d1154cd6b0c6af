# What the fixes of 0.4.1 cost a step

Commit 0dd5fb1 (0.4.0) and a candidate of 0.4.1 ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD
EPYC cores. Each figure is the mean interval between the 200 versions of one `gradcode train`.

| Job | Candidate | 0.4.0, ms | 0.4.1, ms | Ratio of the medians |
| --- | --- | --- | --- | --- |
| The default forecaster, 16 workers | Before 12dcf56 | 113.9, 109.8, 113.0 | 121.8, 118.8, 120.4 | 1.07 |
| | 1999a58 | 114.2, 121.2, 111.8 | 135.9, 127.9, 117.3 | 1.12 |
| `examples/torch_mlp`, 8 workers | Before 12dcf56 | 122.3, 121.8, 115.2 | 131.6, 121.4, 128.8 | 1.06 |
| | 1999a58 | 125.8, 125.1, 120.2 | 139.4, 139.3, 122.7 | 1.11 |

The fixes were not timed one by one. Those on the step's path are the log position that coordinators write to their credentials, the
checks of free space, the forecaster's level mask, and for PyTorch the steps that compare each shard with its halves. The later
candidate adds the home groups, the budgets of each version, signed positions for workers, and the search for a loss's weights. Its runs
vary by more than the two candidates differ. No large
model or fleet was measured.

Later fixes on the step's path are the signers' check against former groups and the scheduler's wait for late workers. Commits 71e0feb and
20ff3c2 ran alternately, four times each, with the default forecaster and 16 workers. From version 20 to 200, a step took 123.4, 118.7, 117.6
and 115.6 ms before them, and 121.6, 120.1, 118.5 and 118.0 ms after: 1.01 times in the median, which is within the spread.
