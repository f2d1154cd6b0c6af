# gate-3: another operator's resume relaxed the gate of a waiting `submit`

- **Found by:** reading the code; reproduced on a real cluster.
- **How it showed:** After a resume with `training.quality_gate = false`, the first `submit --wait` exited 0 for
  a validation WAPE of 273,100. A wider `training.quality_margin` applied in the same way.
- **Cause:** The verdict used the stored settings of the job.
- **Fix:** A waiting command keeps the two settings that it began with. `nightly.py`, whose rerun may attach
  after such a resume, also checks the metrics against its own margin.
- **Test:** `tests/cli/test_concurrent_operators.py`: `test_wait_keeps_its_gate_if_a_resume_relaxes_it`;
  `tests/night/test_night_stages.py`: `test_model_that_passed_only_another_operators_margin_is_not_published`.
- **Cost:** `status` shows the verdict of the latest settings, which can differ from that command's.
