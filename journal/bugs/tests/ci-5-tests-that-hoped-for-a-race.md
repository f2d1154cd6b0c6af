# ci-5: tests depended on a race or on an unreserved port

**Found by.** CI (the first row), runs with stalled nodes, and reading the tests.

| Test | How it showed, and the cause | Fix |
| --- | --- | --- |
| `history/test_random_faults.py`: `hosted_relays_and_merged_sums` | No correction in 154 versions. Only one liar could cause one, in one step, and only if a relay decoded its message. | A relay lies too: 14 corrections |
| `benchmarks/test_peers.py`: `torchft` | It used ports 12000 to 12007, which a local cluster may reserve. | `reserve_ports` |
| SeaweedFS, the status page's double, two etcd and TLS servers | Each closed a free port and bound it later. | `reserve_ports` |
| `cluster/test_liars.py`: `two_paused_and_two_lying` | It waited for the state `probation`, which `hung` replaces after a few seconds. | It waits for the incident |
| `cluster/test_join_test.py`: `readmitted_worker` | The liar had three steps in which to sign. | It lies until its restart |
| `history/test_command_line.py` | The liar had to be excluded before its file reached `--max-bytes`. | Its file may be truncated if it has that size |
| `cluster/test_membership.py`: `late_replacement` | In 1 of 4 runs with stalled nodes, no poll saw `syncing`. The relay that should prolong it was on probation. | The leader answers once the test has seen the state |
| `cluster/test_relays.py`: `its_source_dies` | A relay on probation serves no download, and so would not die. | Further workers join until it has died |
| `history/test_attacks.py`: `errors_that_cancel` | A hedge in the one attacked step would replace a liar. | That step replaces no sender |

**Test.** Those tests.

**Cost.** None measured.
