# Speed work that did not land

[`speed-patches/c9cfe1ff.diff`](speed-patches/c9cfe1ff.diff) applies to commit 0dd5fb1. It has changes to the step, to
snapshots and failovers, to the start of PyTorch jobs and to the forecaster, the renaming of `lane` to `tree`, and their
journal entries with each change's own measurements. CI refused it for two tests that also failed without it
([7.1](../bugs/tests/silent-site-test-counts-versions.md), [7.2](../bugs/protocol/wrong-checksum-delays-exclusion.md)).

Release 0.4.1 took only bug fixes from it, and the [promise check](promise-check.md). The patch still contains those fixes.
The rest stays out because no gain was shown on the full fleet, its coordinators used more memory, and it weakens
`planning/test_plan.py` and `data/test_covariate_gaps.py`.

| 480 machines, 200M parameters, one run each | Release 0.4.0, AMD Zen 5 | With the patch, AMD Zen 4 |
| --- | --- | --- |
| Mean step | 2.87 s over 31 steps | 3.67 s over 94 steps |
| Handover of the leader | 10.4 s | 12.0 s |
| SIGKILL of the leader | Not measured | 12.1 s |
| Memory of a coordinator | Up to 15 GB | Up to 18 GiB |
| CPU time that the hypervisors withheld from the coordinators | 8 to 36% | 24% in the median, and 56% of one |

The processors differ, so the columns do not compare the two versions. On 48 machines with the patch, a step took 2.78 s at
200M parameters and 23.7 s at 1B. There, a snapshot could exhaust 32 GiB, and an export had not ended after 100 s.
