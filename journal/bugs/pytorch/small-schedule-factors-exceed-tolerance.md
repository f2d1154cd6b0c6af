# A schedule of small factors, or with a `frequency`, was stored wrongly

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** with `lr=1.0` and a `LambdaLR` that returns rates from 3e-6, their sum was 23% too high. With
  `interval="step", frequency=3` it differed from a `Trainer`'s by 8%.
- **Cause:** the absolute tolerance was relative to `lr`. Lightning counts a `frequency` of steps from the start of each epoch, and
  the submission counted it from the start of the job.
- **Fix:** the tolerance follows the schedule's peak if that is lower, and a loader with a length restarts the count. Stored jobs keep
  their schedules.
- **Test:** `test_scheduler_reads_the_counters_of_a_trainer` in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** none.
