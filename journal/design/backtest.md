# Backtests, past columns and weights

## Hiding the later rows

| Option | Result |
| --- | --- |
| A view of the dataset that masks later targets | Not built. The manifest's encodings, lengths, signs and series would still depend on later rows, and a cluster cannot read a view. |
| A dataset per cutoff, written from the stored rows | Chosen. It costs a copy, and whatever a job estimates is then free of later rows. |

The calendar is inferred again from the earlier rows, because a first Saturday after the cutoff changes the season length.
The first version kept the future columns for one horizon of the whole dataset's time steps, which was too short in
the earlier calendar; the test of unchanged bits found that.

## Past columns

A separate array in the windows would have needed a new dataset format, a new input layer and a second join. A past
column is instead stored as a future one, and the one function that cuts windows repeats its last context value over
the horizon. The covariate effects then model a price that stays, and the network sees the last horizon of its history.

## Weights

Sampling by weight would need no change of the loss, but each shard has a fixed range of series and an equal batch. The
weight is therefore a factor of the mask of targets, which every gradient pass already multiplies by.
