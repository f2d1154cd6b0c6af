# stall-1: an attempt waited for workers that had all left

- **Found by:** seed 1769 of `make simulate`.
- **How it showed:** A new leader's only step had taken 77 s. Then every worker drained, and the next
  attempt waited three such steps, although their replacements had joined.
- **Cause:** Only the stall timeout could refuse an attempt.
- **Fix:** An attempt that lacks messages and has no connected worker is refused at once.
- **Test:** `tests/protocol/test_failover.py`: `test_an_attempt_whose_workers_have_all_left_waits_for_no_timeout`.
