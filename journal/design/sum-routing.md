# How the sum reaches the leader

At 200M parameters a site's sum is about 230 MB, and a virtual machine receives at most 0.5 GB/s. With
one sum per site, the leader's link is busy for 1.4 s of each step.

| `coding.routing` | Into the leader | Between sites |
| --- | --- | --- |
| `site` | One vector per site | Sums |
| `fleet` | One vector | Two thirds of all coded messages |
| `merged` | One vector | Sums, with one more hop |

## Runs

48 four-core machines that also relay, three sites 20 ms apart, batch 3,264, eleven copies by workers.
Only rows of one series compare. The digests of all routings were equal wherever two runs of the
same code reached the same version.

| Series | Routing | Intervals | Mean s | Leader's peak GB | Relays bypassed per step |
| --- | --- | --- | --- | --- | --- |
| First streaming version | `site` | about 20 | 2.98 | | |
| | `fleet` | about 20 | 3.00 | | |
| With the final kernels | `site` | 25 | 2.57 | 10.9 | 0.96 |
| | `merged` | 53 | 2.50 | 10.5 | 0 |
| The same, and rejected weights are freed | `merged` | 53 | 2.45 | 9.8 | 0.02 |

The guess was that the leader's link limited the step, so that `fleet` would win. It did not: the
workers' CPU is the limit, and the upload hides behind the audits. `merged` is 3% faster than `site`,
which is within the noise of one run. It won on the other columns. With `site`, sums queue at the
leader, a queued sum looks like a late relay, and four honest relays went on probation in 34 steps.

`fleet` costs nothing on these machines because the links between their sites are as fast as those
within one. Real sites charge for that traffic or limit it, so it was [removed](removed-modes.md).

## The default

`merged` from 64M parameters, and `site` below. The threshold is not measured: at 4M only `site` ran
on real machines, and there the leader receives 14 MB a step, so a hop between sites should cost more
than it saves. A later run at 480 workers was inconclusive ([relay-pipeline.md](relay-pipeline.md)).

A relay that cannot connect to its root sends its sum to the leader, so closed ports
between sites give the behavior of `site`.
