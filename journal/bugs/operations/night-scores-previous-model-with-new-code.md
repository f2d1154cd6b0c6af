# After a change of its code, a worse PyTorch model replaced `current` (open in part)

- **Found by:** an independent test of the data commands.
- **How it showed:** A WAPE of 0.211 passed against a `previous_model_wape` of 0.303, where the published model had 0.143.
- **Cause:** A job scores the old weights under its own code.
- **Fix:** If the two exports differ in code or arguments, the night scores each on the holdout with its own code, and applies the margin. An independent test then showed that this was skipped where the old weights did not fit the new code; it no longer depends on the job's figure.
- **Second fix:** `train` and `submit` must not run the code of a warm start, so they cannot score that model. The submission records whether the code or the arguments differ. The figure is then `initial_weights_wape`, and the gate's reason names it as such. Omitting it would only remove a check.
- **Test:** `tests/night/test_changed_code.py`.
- **Cost:** Two more processes on such a night. Outside `night`, a summary has no `previous_model_wape` after any change of the code, and the gate does not compare the two models.
- **Open:** Outside `night`, the gate therefore passes a model that changed code has made worse than the previous one by more than the margin.
  `test_gate_of_a_job_with_changed_code_compares_with_the_previous_model` is expected to fail.
