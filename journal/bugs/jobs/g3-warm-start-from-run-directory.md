# G3: a warm start from a run directory lost the gate and the exclusions

- **Found by:** independent test of the clients.
- **How it showed:** a worse model shipped, and an excluded liar was readmitted.
- **Cause:** the weights were looked for in `RUN/model` too, but the provenance was not.
- **Fix:** the provenance is read beside the model's description, also for a path to
  `model.safetensors`.
- **Test:** `test_warm_start_from_a_run_directory_has_the_provenance_of_its_model` in
  `tests/cli/test_resumed_config.py`.
- **Cost:** None known.
