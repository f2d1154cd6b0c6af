# The side effects of `configure_optimizers` were lost

- **Found by:** independent tests of PyTorch models.
- **How it showed:** a loss term that was annealed by `estimated_stepping_batches` kept its default, and a frozen
  backbone's statistics moved.
- **Cause:** only the submission's first instance got the call.
- **Fix:** every instance gets it, before `on_fit_start`. The manifest and the export store the submission's
  `training.steps` for it.
- **Test:** `test_nodes_have_the_effects_of_configure_optimizers_also_after_a_resume` in
  `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** each load builds an optimizer without state. Jobs before revision 6 are unchanged.
