# A scheduler that reads a counter buffer kept its first rate

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** a warm-up read a buffer that `forward` increments, or Adam's `state[p]["step"]`. The rates of 20 steps summed to
  0.200, against 1.550 in plain PyTorch, and the job exited 0.
- **Cause:** the submission records a schedule without passes or optimizer steps.
- **Fix:** it exits 2 if the scheduler reads `optimizer.state`, or a buffer that the trial sees change.
- **Test:** `tests/pytorch/test_schedule_inputs.py`.
- **Cost:** such a scheduler must use its own step.
- **A scheduler that writes:** a buffer that a scheduler annealed started the job at its last recorded value, and kept it. The submission
  now compares the model's tensors before and after it records the schedule, and exits 2 if one differs.
