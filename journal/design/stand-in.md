# The one-machine stand-in after the rewrite of the data plane

The new data plane must not be slower than 17e14fc with 32 workers on one machine. The figures are
steps per hour of `benchmarks/main_job.py --workers 32 --parameters 4000000 --batch-size 2176
--steps 100`, in alternating runs on otherwise idle 32-vCPU virtual machines (AMD EPYC, Zen 3,
AVX2). Each series had a new machine, so only rows of one series are comparable.

| Series | Code and settings | Three runs | Copies of a shard |
| --- | --- | --- | --- |
| 1 | 17e14fc | 21,674 / 22,420 / 24,698 | 4.0 |
| 1 | 4c105b8 | 21,447 / 22,317 / 22,240 | 4.8 |
| 2 | 17e14fc | 20,212 / 24,942 / 23,996 | 4.0 |
| 2 | 46326e7 | 22,066 / 21,654 / 21,488 | 4.8 |
| 2 | with `coding.spare_senders = 0` | 17,370 / 22,613 / 22,326 | 4.8 |
| 2 | with `--relays 8` | 17,139 / 21,079 / 21,170 | 4.8 |
| 2 | with `--relays 2` | 20,369 / 21,306 / 20,841 | 4.9 |
| 3 | 17e14fc | 23,199 / 23,068 / 24,417 | 4.0 |
| 3 | Three members of a team compute | 22,085 / 23,939 / 25,545 | 3.9 |

Series 1 looked like a tie. That was wrong: the host delayed the vCPUs in most of its runs, as in
the first round of series 2. In the quiet rounds, the new code was 10 to 13% slower.

The first guesses were the spare sender and the number of relays. The spare sender costs 4%, and
neither 2 nor 8 relays beat the default of 4. The copy count showed the cause: 32 workers form 8
teams of 4, and every member computed its bundle, where 17e14fc ordered 3 copies. On separate
machines the fourth copy is free. Here it competes with the other three and with the leader's
recomputation.

The scheduler now orders `JobSpec.contributor_count` copies of a bundle whose shards the leader
recomputes. The other members stay available as recruits. Without trusted audits every copy is
needed as a signature, so the whole team computes. On the critical path, computing fell from about
110 ms to 90 ms and the upload rose from 5 ms to 12 to 17 ms. The run's CPU time, 6.5% above that of
17e14fc in series 1, is now equal. The median rate is 1.03 times that of 17e14fc, which is within
the spread of the runs.

Not tried: other values of `coding.routing`, and other slice counts.

## 1,000 workers

One run of `benchmarks/many_workers.py` at 46326e7 on the machine of series 2 saved its first version
after 40 s and its sixth after 58 s, and the replay passed. A worker's proportional set size was at
most 66.6 MB (mean 62.0), against a limit of 80 MB. The largest relay had 326 MB, and the largest
coordinator 687 MB.

## The idle member rotates

The first fix, commit 293c352, was reverted: a team's fourth member never had a task, so
`test_two_liars_are_excluded` never found a liar there. The idle member now rotates with the version.
A trusted bundle still hides one straggler and not two, as any team of three does; a second one costs a
recruit.

| Series, with `--steps 150` | Code | Steps per hour | Median |
| --- | --- | --- | --- |
| 4 | 17e14fc | 24,367 / 24,872 / 25,787 / 25,580 | 25,226 |
| 4 | The rotation alone | 24,877 / 25,030 / 25,366 / 25,179 | 25,105 |
| 5 | 17e14fc | 23,353 / 25,785 / 24,342 / 24,034 / 24,523 | 24,342 |
| 5 | c9a9ef0, with the [undo logs](worker-memory.md) | 24,585 / 25,515 / 23,847 / 23,822 / 24,895 | 24,585 |

Both are ties: 0.995 and 1.01 times, within the spread, with 3% more CPU time.
In series 4, the critical path of 146 ms has 86 ms of computing, 21 of
download, 13 of upload, 13 of the optimizer and 10 of adding and collecting. In the download, 32 workers
read and write 1 GB of weights at once, so it is probably bound by the memory's rate. Untried: the idle
members could apply their update after the others.
