# Entropy coding of sums and messages

On 480 machines each coordinator received 244 MB a step, about 1.2 s of its link, and each sender uploaded
100 MB. The Hadamard rotation makes every segment's integers Gaussian, so one width per block of 256 pays
for the block's largest value, and a message paid eight bits for each integer.

## Measurements

The forecaster at 1M parameters, 120 shards, a batch of 32,768 and synthetic history, at every fifth of
the first 40 versions. The entropy is that of one histogram per segment. Bits per value:

| Vector | Deviation | Before | Entropy | Rice blocks |
| --- | --- | --- | --- | --- |
| Shard | 1.0 to 1.5 | 8 (3.1 to 3.9 at one width per block) | 1.96 to 2.60 | 2.13 to 2.74 |
| Sum of a lane's 40 shards | | | 5.97 to 7.64 | 6.11 to 7.78 |
| Total | 47 to 150 | 8.63 to 10.22 | 7.48 to 9.19 | 7.63 to 9.34 |
| Update | | 2 | 1.34 to 1.91 (one histogram) | Not packed |

By itself, the Rice code takes 11% from totals and stored payloads. By itself, packing before the
Reed-Solomon code takes a message with two stripes from 4 bits to 1.07 to 1.37. Later steps were not
measured. Their shards are less correlated, and independent ones at the finest scale would take 2.3 bits.

Packing or unpacking takes 0.3 ns a value on an idle Zen 5 core, and 0.45 to 0.55 while its sibling
thread is busy: at least 7 GB/s of int32, and 2 GB/s of a packed total. One width per block took about
0.2 ns. AVX2 takes 0.5 to 0.8 ns, and the portable code 3 to 10.

## Options

| Option | Result |
| --- | --- |
| A library's Huffman or ANS coder | Not tried. Evidence holds digests of the encoder's bytes, so they must not change with a library's version. |
| Plain Rice code | 0.08 to 0.18 bit above the entropy of a Gaussian, by calculation. |
| A second shape, whose first three quotients take two bits each | 0.03 to 0.12 with the better shape for each block. Chosen. A head of three bits gains at most 0.005. |
| Unary digits ordered by digit, then by value | One `pdep` or `pext` for 64 values and digit, with no branch per value. Chosen. |
| No byte for the tail's size | Saves 0.03 bit, but validation would have to decode. With it, validation takes 0.016 ns a value. |
| Packing the update | By calculation, nothing in the first steps and a fifth later: 10 MB, or 0.05 s of a link, for 0.07 core-seconds on every worker's critical path. Not built. |
| A systematic byte code | A lie in one stripe leaves the other stripe's message true, so a spare part no longer exposes every error. Every message now depends on every stripe. |

Blocks of one width remain valid, so stored payloads need no second decoder.

## What lies cost

A false part now usually has another size, or decodes to bytes that do not unpack. It then gives no wrong
sum, so no trace names it. The relay accuses at once, and tries the subsets of the latest `m + 1` parts of
equal size, so one liar costs no correction at all.

The leader read one such accusation from each relay in an attempt, where traces had a further quota of
`c`. A shared quota for them failed: one lying relay disputed every bundle with it, the others'
false accusations became duplicates, and they kept their duty. Now a relay's next accusation is read after its
last one has convicted a worker. A lying relay costs one recomputation, as before.

Several liars in a team block its bundle. Replacing its senders took several rounds when ten of a group of 16
colluded: 3.1 median steps among 480 simulated workers. The leader now computes such bundles, as after a trace: 2.1.

The size needs no field: the signed digest covers it, and a dispute compares that with the leader's encoding.
The signed statement names the encoding, so a true part of 0.3.0 cannot be judged by the new one.
