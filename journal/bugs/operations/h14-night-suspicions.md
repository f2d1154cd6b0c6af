# H14: suspicions about the night and its units

**Found by.** Reading, in the independent test of the operator's tools.

| Suspicion | Result |
| --- | --- |
| A typo in `job.toml` moves valid tables to `rejected/` | Fixed with L2; `tests/data/test_store_faults.py` covers it. |
| An interrupted `init` is never repeated | Reproduced and fixed: `authority/` appears last. `test_interrupted_init_leaves_no_authority_and_can_be_repeated` fails without that. |
| `RestartSec=1` can reach systemd's start limit | Not run under systemd. The unit now has `StartLimitIntervalSec=0`. |
| The default `OOMPolicy` ends the night with one child | Not run under systemd. The unit now has `OOMPolicy=continue`. |
| Nothing resumes a night after a reboot | Fixed: the file `unfinished` marks a running night, and `gradcode-nightly-resume.service` starts the unit at boot if it exists. Not run under systemd. |
| Commands run as root leave files that `User=gradcode` cannot use | Not tried. |

**Test.** `deploy/test_nightly_stages.py::test_only_an_interrupted_night_is_marked_as_unfinished` and
`deploy/test_deploy_files.py::test_unit_restarts_an_interrupted_night_after_a_reboot`.
