# A resume past the stored rates freezes the schedule

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** a job with `CosineAnnealingWarmRestarts(T_0=10)` ran 50 steps and was resumed with 600. It trained
  with its last stored rate after 256 linear pieces, and exited 0. The manual promised a refusal.
- **Cause:** a resume keeps the stored regions and checked nothing about them. A schedule is constant after its last pair.
- **Fix:** a resume that raises `training.steps` runs the scheduler up to the new value. It is refused if a rate or a
  momentum differs from the last stored one after that pair, and the error names the largest valid value.
- **Rejected:** deciding from the stored pairs alone. `StepLR(25_000)` looks constant in them.
- **Test:** `test_resume_past_a_changing_schedule_is_refused` in `tests/pytorch/test_optimizer.py`.
- **Cost:** such a resume calls the scheduler once for each step.
