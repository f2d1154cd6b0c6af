# 3.15, 3.16: pages misstate a job's history, and a backtest's page lacks labels (open)

Found by an independent test of nights and reports. No fix was tried. The tests are expected failures in
`monitoring/test_open_bugs.py`.

| How it shows | Cause | Test |
| --- | --- | --- |
| After `readmit`: "No node has been proven to lie" | The page reads only the current exclusions. | `test_page_does_not_deny_the_lie_of_a_readmitted_worker` |
| "Leader changes" quotes an unrelated stall, and misses a change without a later save | It takes the job's longest interval, and counts terms in the records. | `test_cost_of_a_leader_change_is_not_an_unrelated_stall` |
| A failover resets "No version has been saved for" | An observer starts with its term. | `test_stall_continues_through_a_failover` |
| Hourly axes of `backtest.html` drop the hour | Labels are cut to ten characters. | `test_axis_of_an_hourly_backtest_has_distinct_labels` |
| On a phone, its tables have no column names; one cutoff gives empty charts | The narrow style hides `thead`; a line needs two points. | None |
| A resumed run's tiles mix its invocations; "3 of 16 have joined" for 7 workers; a stall of 11 s warns of the deadline | Not examined | None |
