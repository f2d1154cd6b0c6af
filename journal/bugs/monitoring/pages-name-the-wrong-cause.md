# Pages and reports named the wrong cause, or none

Found by a test of the status page and the reports under faults, on commit 375c741. The tests are in
`monitoring/test_page_wording.py`, unless a row names another file.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With two or more slow relays, the time was put on a healthy coordinator | A `term` span covered only the time in which exactly one relay was missing, and the rest of `collect` named the owner. | Every relay after the longest gap among the last eight terms gets a span. `collect` names no coordinator. | `protocol/test_relay_faults.py::test_a_relay_that_is_late_within_its_deadline_is_named_in_the_spans`, `monitoring/test_critical_path.py::test_wait_for_sums_that_name_no_relay_is_not_put_on_the_owner` |
| "No fault was recorded" stood above slow nodes | That line ignored the profile. | It points to the critical path then. | `test_report_does_not_deny_a_fault_above_a_slow_node` |
| After one stall, the worker that ended it, or "time outside all spans", was the whole job's bottleneck | The profile is a sum of seconds. It samples at most eight short steps a second, but every long one. | A step that is three times as long as its 40 neighbors is left out. | `monitoring/test_critical_path.py::test_a_stall_is_sampled_only_if_it_recurs` |
| A night's report said "see the log" for a refused table, and blamed `--dataset` for a missing file | The night read only its commands' exit statuses. | Each command also writes its error to a file that the night names. | `night/test_night_report.py` |
| The live page forgot an outage of both followers | Nothing can be recorded without a majority, and the next leader timed only its own term. | That leader records a stall for the time since the last saved version. | `test_new_leader_records_the_time_without_one` |
| A dead coordinator's page said "running", and had no way on | Its script only showed a notice. | The state becomes "unknown", and the notice links to the other pages. | `monitoring/test_browser.py::test_page_of_a_dead_coordinator_links_to_the_others_and_drops_the_state` |
| A healthy job's top line said "group 0 has 0 senders of a bundle" | Every step lacks something until it ends. | The line says so only after three times the usual time. | `test_activity_names_what_a_step_lacks_only_once_it_is_overdue` |
| "Slow at some time" hid the slowest | It listed the first eight by name, and no speed was stored. | A slow worker's time for a shard is stored when it grows by half, and ranks the list. | `test_slowest_workers_are_listed_first_also_after_they_recover` |
| The deadline's tile showed an earlier time than the user's | It showed when training stops, before the export. | The page and `status` show both times. | `test_deadline_is_the_users_and_the_end_of_training_is_explained` |

**Rejected:** leaving out every step above five times the median. After a disk turns slow, the page would show the old profile until
half of the recent steps are slow. With the neighbors' maximum, the second slow step already counts.

**Limits:** merged sums still name no relay. The next leader cannot tell which coordinators were absent; only a waiting client's report
names them. A table that an earlier run of the same night has rejected is listed without its error.
