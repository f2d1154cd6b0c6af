# Collusion risk and the cost model

## Risk: enumeration, not sampling

The risks of interest are as small as 2e-5, and the worst placement cannot be sampled. The first
model drew 100,000 placements and assumed both the worst placement and the order of attempts. `plan`
counts all placements by dynamic programming and maximizes over the order. For 480 workers in one
site it reproduces that model (0.14% random, 2.6% worst). A simulation with individual workers agrees
within four standard errors in 12 configurations.

Wrong guess: that auditors from other sites raise the random-placement risk by half. It stays at
0.14%, because the pool loses colluders in proportion to its size. The worst placement rises from
2.6% to 3.4%.

The whole command took 0.14 s for ten colluders among 480 workers in three sites, and up to 15 s for
20 among 1,000 with `max_liars = 0` (shared machine). Hence the limit of 16 colluders.

The model draws auditors independently. The verifier deals them from a shuffled deck, which has the
same distribution for one forged shard; the agreement has not been simulated with the verifier itself.

## Step time

The gradient's two constants are fitted to 35 ms at 64 samples and 410 ms at 1,024, at 4M parameters
with all 32 vCPUs busy (peer-tuning.md). The other constants began as estimates.
