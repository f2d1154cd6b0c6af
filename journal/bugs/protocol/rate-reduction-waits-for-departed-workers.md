# One crashed worker stalled a job for 10 s at each reduction of its rate

- **Found by:** an independent test of the core.
- **How it showed:** with six of seven workers left, each reduction by `ReduceLROnPlateau` waited 10 s for the seventh, against P4.
- **Cause:** a reduction restarts the job, whose first step waited for the submission's number of workers.
- **Fix:** it waits for the workers that were reachable at the reduction, less `coding.max_stragglers`. If more than those fail during
  the reload, it still waits until no more arrive.
- **Test:** `protocol/test_rate_reduction.py`.
- **Cost:** the first step after a reduction may lack two workers.
