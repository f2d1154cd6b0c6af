# A transient error made a night drop its warm start

- **Found by:** an independent test of the clients.
- **How it showed:** the package index failed for 11 s. The night trained from new weights, and published a WAPE of 0.125 after one of 0.097,
  with status 0 and without a comparison.
- **Cause:** a night took any bad input for a warm start that does not fit, if the job was valid without it. That second preparation was a retry.
- **Fix:** a third preparation tries the warm start again, and only its failure drops it. That outage now
  [exits 1](../pytorch/index-outage-is-bad-input.md).
- **Rejected:** an error type for a warm start that does not fit. Its weights can also fail in the model's own code, or in the trial.
- **Test:** `test_transient_error_does_not_drop_an_optional_warm_start` in `tests/night/test_changed_settings.py`.
- **Cost:** one more preparation, up to its error, on a night whose warm start does not fit. Two transient errors around a success still drop it.
