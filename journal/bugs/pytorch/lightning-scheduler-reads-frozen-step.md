# A scheduler that reads `global_step` or `current_epoch` kept its first rate

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** with `LambdaLR(optimizer, lambda _: min(1, (self.global_step + 1) / 20))`, every step had 1/20 of the rate,
  and the job exited 0.
- **Cause:** the submission records a schedule by calling the scheduler, and the trainer's counters stayed 0 meanwhile. The check of
  uncalled hooks also missed the attributes that a scheduler reads.
- **Fix:** each call sees the counters that it would under a `Trainer`, whose epoch advances after the schedulers. A hook that
  changes an attribute that a scheduler's function reads is refused. Stored jobs keep their schedules.
- **Test:** `test_scheduler_reads_the_counters_of_a_trainer` and `test_uncalled_hook_that_changes_an_input_of_the_scheduler_is_refused`
  in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** none.
