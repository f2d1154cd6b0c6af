# protocol-4: a failover lost the verdict that a saved version is wrong

- **Found by:** Reading the code.
- **How it showed:** In the simulation, more workers colluded than allowed, and a late conflict proved a saved
  version wrong. The leader crashed while the job's end waited for another dispute. The next leader
  finished the job, and the wrong version stayed valid.
- **Cause:** `invalid_version` was stored only with the job's end, but the dispute was deleted as soon as
  its exclusions were durable.
- **Fix:** The leader stores `invalid_version` at once, and keeps the dispute until that is durable. A new
  leader ends a job that has one.
- **Test:** `tests/protocol/test_invalidation.py`, `-k stays_invalid`.
- **Cost:** One more write of the control state.
