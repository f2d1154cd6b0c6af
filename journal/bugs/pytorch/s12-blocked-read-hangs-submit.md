# S12: `submit` waited for good if one read of a PyTorch dataset blocked

- **Found by:** the script of [Y4](y4-blocked-sample-disables-workers.md).
- **How it showed:** no output, and no job.
- **Cause:** the scan checked its timeout only between reads, and the trial had none.
- **Fix:** a watchdog thread interrupts a read with a signal. After 60 s for one sample, the digests of the samples
  are omitted with a warning, as if the read had raised. The trial needs its samples, so it fails after 10 minutes
  and names the sample. A read that ignores the signal for 10 more minutes ends the process. Reading in another
  thread would break datasets that hold an SQLite connection.
- **Test:** `tests/pytorch/test_read_timeout.py`.
- **Cost:** a dataset whose first read takes over 10 minutes must do that work in the factory.
