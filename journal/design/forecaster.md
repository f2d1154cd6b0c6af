# The forecaster

"Ratio" is WAPE over that of seasonal naive. One seed per cell unless two are shown.

## Problem

The model must train at any size from 10k to 200M parameters without tuning, give the same gradient
bits on every CPU, and spend its time in the matrix product. That rules out normalization layers
(extra passes), sine, cosine and logarithms. The calendar uses hat functions and one-hot vectors, the
level uses a square root, and the only bias is a constant input.

## One learning rate for every width

Adam moves each weight by about the learning rate, so a layer's output moves in proportion to its
input width. Each matrix is therefore stored with a deviation of 0.002 times the square root of that
width, and a constant restores the activations. Plain initialization was not tried. Ratio on the
synthetic history after 200 float32 steps of 2,048, with an inverse square root decay:

| Peak rate | 10k | 200k | 2M |
| --- | --- | --- | --- |
| 0.0003 | 0.825 | 0.816 | 0.808 |
| 0.001 | 0.816 | 0.800 | 0.793 |
| 0.003 | 0.806 | 0.796 | 0.791 |
| 0.01 | 0.843 | 0.808 | 0.797 |

At 0.001, 100 steps of 256 gave 0.816 for 2M and 0.820 for 20M. At 200M only a gradient was run
(14 MB of temporaries for 68 samples), not a training.

No matrix starts at zero, although a zero output layer is usual: the first scales come from the first
gradient, which would then be zero in every other layer.

With the real optimizer, 2M parameters and 10 shards; WAPE for seeds 0 and 1, seasonal naive 0.3453:

| Peak rate, decay steps | Quantized | Float32, same batches |
| --- | --- | --- |
| 0.001, 100 | 0.2776, 0.2773 | 0.2780, 0.2772 |
| 0.001, 180 | 0.2760, 0.2764 | 0.2748, 0.2750 |
| **0.002, 180** | **0.2716, 0.2718** | 0.2712, 0.2721 |

At 0.001 and 100, quantized: 1,000 shards gave a ratio of 0.811 (200k parameters), and 5 series on 10
and on 100 shards gave 0.66 and 0.67. On series that are 99% zeros with spikes up to 1e6, the sum
left the range of the prime on 1 of 200 steps with 4 series, and on none with 200.

## The first model lost to seasonal naive on public data

It looked finished on synthetic history (0.80), and then scored 1.30 on monthly tourism and 1.08 on
monthly M3. Each change by itself, on the jobs' own validation windows (300k parameters, float32,
batch 1,024):

| Change | Synthetic | Flights | Tourism monthly | Tourism quarterly | M3 monthly |
| --- | --- | --- | --- | --- | --- |
| None: a context of four horizons | 0.794 | 0.723 | 0.760 | 0.811 | 1.048 |
| **A context of two horizons** | 0.794 | 0.723 | 0.728 | 0.720 | 0.849 |
| No embedding | 0.797 | 0.734 | 0.838 | 0.804 | 0.857 |
| Center on the last season | 0.796 | 0.733 | 0.739 | 0.805 | 1.019 |
| Predict the residual of seasonal naive | 0.802 | 0.818 | 0.756 | 0.843 | 1.031 |
| The same, of a mean of four seasons | 0.802 | 0.766 | 0.771 | 0.808 | 1.019 |
| Scale at least 20% of the level | 0.795 | 0.726 | 0.773 | 0.773 | 0.948 |
| Skip windows with under a season of history | 0.793 | 0.719 | 0.764 | 0.846 | 0.921 |
| No level feature | 0.796 | 0.724 | 0.753 | 0.800 | 1.067 |
| Smaller absence flags | 0.793 | 0.727 | 0.767 | 0.815 | 1.047 |
| Smaller output layer | 0.791 | 0.753 | 0.763 | 0.863 | 1.044 |

My first guess, a seasonal naive baseline, made things worse on average. Twelve combinations with the
short context gave nothing beyond noise.

The short context did not fix the withheld tourism horizon (1.36), although validation said 0.73.
One large series explained most of it: it grew fast during training and then flattened, and the
embedding had memorized the growth. Its error alone was 0.43 of seasonal naive's total, and 0.12
without embeddings. The validation window had rewarded that memory, because it directly follows the
training data. Embeddings are now left out when the longest series has fewer than 20 horizons, which
keeps them on the two daily sets, where they gain 0.4% and 1.5%. The threshold is a choice between
those cases, not a measured optimum.

| Withheld horizon, 2M parameters | First model | Short context | And the embedding rule | And rate 0.002, 180 |
| --- | --- | --- | --- | --- |
| Flights | 0.979 | 0.979 | 0.979 | 0.946 |
| Tourism monthly | 1.298 | 1.362 | 0.923 | 0.943 |
| Tourism quarterly | 0.790 | not run | 0.836 | 0.880 |
| M3 monthly | 1.076 | 0.924 | 0.899 | 0.847 |
| M3 quarterly, not used for tuning | | | 0.922 | 0.894 |
| M1 monthly, not used for tuning | | | 1.132 | 1.209 |

The first four rows are no longer clean tests, since they steered these choices. Quarterly tourism got
worse. M1 remains a miss by WAPE, with a median ratio per series of 0.87. Weighting the loss by volume
is the obvious next experiment; it would also make gradients heavy-tailed, which causes wraparound.
