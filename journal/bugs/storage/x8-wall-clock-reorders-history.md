# X8: a step of the wall clock failed the history check

**Found by.** The long tests on a loaded machine.

**How it showed.** `test_long_run_keeps_every_promise` reported versions that were intact on 0 disks.

**Cause.** The checker ordered reads against dumps by Unix time, which stepped by up to 90 s. A step
back could have hidden a loss.

**Fix.** Each file records its boot id and the monotonic clock, and the files of one boot share one
offset. The storage tests' histories had the same mistake, and now use the monotonic clock.

**Test.** `tests/history/test_checks.py`:
`test_a_step_of_the_wall_clock_does_not_reorder_reads_and_dumps`.

**Cost.** The header of a history file has two more fields.
