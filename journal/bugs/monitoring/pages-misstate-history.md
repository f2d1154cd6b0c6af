# 3.15, 3.16, 8.9: pages misstated a job's history, and a backtest's page lacked labels

Found by an independent test of nights and reports. The tests are in `monitoring/test_job_history.py`, unless a row
names another file.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `readmit`: "No node has been proven to lie" | The page read only the current exclusions. | It says "No node is excluded", and lists the job's readmitted liars as a problem. | `test_page_does_not_deny_the_lie_of_a_readmitted_worker` |
| "Leader changes" quoted an unrelated stall | It took the job's longest interval. | It takes the longest one between two terms. | `test_cost_of_a_leader_change_is_not_an_unrelated_stall` |
| It missed a change without a later save | It counted the terms of the records. | It adds the `leader` events between the last save and the job's end. | `test_leader_change_without_a_later_save_counts_while_the_job_runs` |
| A failover reset "No version has been saved for" | An observer started with its term. | It counts from the last record or submission, and continues a recorded stall. | `test_stall_continues_through_a_failover` |
| A resumed run's tiles mixed its invocations | The rate came from the summary, and the rest from all records. | All tiles cover the summary's versions, and a caption says so. | `test_tiles_of_a_resumed_run_cover_the_versions_of_its_summary` |
| "3 of 16 have joined" for 7 workers | Without `--workers`, 16 is only the size of a group. | The text states when the job starts. | `test_wait_for_workers_does_not_call_the_expected_count_the_size_of_the_fleet` |
| A stall of 11 s warned of the deadline | It was projected to recur every 50 versions. | The longest recent interval counts only as far as the term's mean, without its longest, supports it. | `protocol/test_projection.py` |
| Each worker was called slow if all slowed down | The median of 512 tasks lags by many steps in a small fleet. | A worker does not become slow while the last tasks of most others were slow too. | `protocol/test_fleet.py::test_no_worker_is_called_slow_if_all_slow_down_together` |
| Hourly axes dropped the hour, also in a report | Labels were cut to ten characters. | The time of day has a second line. | `monitoring/test_browser.py::test_hourly_backtest_is_readable_on_a_phone` |
| On a phone, a backtest's tables had no column names | The narrow style hid `thead`. | Tables of figures keep it, and scroll sideways. | The same |
| One cutoff gave empty charts | Its point was a line cap at the edge. | A single point is centered, and has a marker. | The same |

**Failed attempt:** limiting each interval to the term's second longest. In a run with a pause of the workers and one of
two coordinators, the second stall raised the false warning.

**Cost:** a delay that recurs less often than every 50 versions enters the projection only from its second occurrence.
