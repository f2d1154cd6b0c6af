# The schedule of CI

`.ci/run` took 2,122 s. Its stages ran one after another, the short tests used 8 of 32 cores, and some
600 long tests that need one core held four each.

| Stages | Cores | Why |
| --- | --- | --- |
| `test-realtime` | All but four, in exclusive sets of four | A cluster's timeouts are real, and a busy neighbor would change what the test measures. |
| `test`, `test-minimum`, `fuzz` | The other four | Some short tests start clusters too. |
| `test-compute` | All, at niceness 15 | No real timeouts but pytest's own, so it precedes the simulations. |
| `simulate`, `search-forgery` | All, as `SCHED_IDLE` | Their clock is virtual. Clusters wait for most of their time. |

`tests/plugins/scheduling.py` cuts each module into units of at most 80 s by the stored durations, and
starts the longest first. A unit's tests share their module's fixtures. Without the durations, one
worker ran `test_random_faults.py` alone for the last nine minutes.

One call of pip replaces four, each of which compiled the kernels: 89 s in place of 152.

Beside other work that raised the load to 350, `test_slow_disks_show_as_a_save_phase...` failed: the
profile named both slow disks, but saves were a third of a starved step, not 70%. The tests with
real timeouts need their cores.

On 32 nearly idle cores, commit 988f451 took 1,144 s. The stages ended at: installation 95 s, `simulate`
389, `test-compute` 540, `test` 581, `test-minimum` 782, `fuzz` 847, `search-forgery` 1,085 and
`test-realtime` 1,144. The four cores of the short tests could serve `test-realtime` for its last 300 s;
that is untried.
