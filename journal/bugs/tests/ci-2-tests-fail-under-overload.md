# ci-2: five long tests fail on an overloaded machine (open in part)

**Found by.** CI and single runs, on 32 cores with a load average of 150 to 370.

| Test | How it showed | Fix |
| --- | --- | --- |
| `storage/test_slow_links.py`: `hands_over_once` | No handover within the observation time | None |
| `cluster/test_monitoring.py`: `slow_disks` | Saves took 57% of a step; the test needs 70% | None |
| `benchmarks/test_peers.py`: `torchft` | The preempted peer had not rejoined when the run ended | The run lasts until every rank takes part |
| `pytorch/test_operators.py`: `machine_dependent_function` | The default timeout of 300 s | None |
| `pytorch/test_train.py`: `replays_with_other_kernels` | The same, in `replay` | None |

**Cause.** The processes lacked CPU. The missed handover repeated in 2 of 2 runs with 40 busy processes on
4 cores, with each decision's inputs logged. The leader's link was found slow, but no probe between the
followers delivered its 8 MiB or less within 2 s, so no follower was measurably faster and the lease
rightly stayed. Without those processes, probes reached 137 to 175 MB/s where about 40 are needed, and
4 of 4 handovers came after 7.2 to 7.9 s of the 20 s allowed.

**Repeated on 12dcf56,** 20 times each on 32 cores at a load average of 100 to 550: `slow_disks`, `machine_dependent_function`,
`replays_with_other_kernels`, `test_three_nights_without_an_operator`, `model_larger_than_the_frame_limit`, the silent site, the
IPv6 cluster and the ten colluders of `one_group-16` passed every time. `hands_over_once` failed once, at a load near 400. Its followers'
link is a Python proxy, which needs a core to be three times as fast as the limited one. The
[rejoin after a power loss](../storage/rejoin-ends-the-term.md) was a bug of the product. In `.ci/run`, each of these tests has four
cores of its own.

**Repeated on 71e0feb,** 20 times at a load average of 70 to 240: the rejoin passed every time, and `hands_over_once` failed once, at a
load near 200. Giving the proxy the highest priority did not help: with 24 further busy processes on its four cores, the test failed 3 of 3
runs without that and 2 of 3 with it, so the followers themselves lack the CPU to answer a probe in time.

**In a `.ci/run` on a49b352,** at a load average of 250 to 560, two other tests exceeded a wait of 90 s. In the emulated case of
`numpy_differs_after_the_join_test`, a shard took 10 to 27 s. In `other_codes_survive_liars[diana-two_groups]`, a starved liar got 137 s of
probation one version before its first lie, and so [signed nothing](ci-6-probation-kept-a-liar-from-its-exclusion.md). Neither is changed.

**Test.** Those five.

**Cost.** None measured.
