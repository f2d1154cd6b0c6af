# A frozen backbone returns to training mode

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** after `module.freeze(); module.head.requires_grad_(True).train()` the backbone's dropout was active, and its
  running statistics changed. The export's loss was 6.2, against 0.02 with `Trainer.fit`, and the job exited 0.
- **Cause:** a model in evaluation mode got a call of `train`, which suits `from_pretrained`, but resets every submodule.
- **Fix:** a `LightningModule` keeps all its modes, as in `Trainer.fit`. In another model that has a submodule in training mode,
  the submodules with only frozen parameters keep theirs. Stored jobs keep their rule.
  An independent test then found that an uncalled hook with `eval()` and `train()` still counted as restoring the modes, so the job
  stayed in evaluation mode. In a module in evaluation mode, that pair is now refused unless its receiver is wholly in training mode.
- **Rejected:** keeping all mixed modes. A new head is in training mode too, so a fine-tuned pretrained model would lose its dropout.
- **Test:** `tests/pytorch/test_initial_modes.py`, and `test_hook_that_ends_the_evaluation_mode_of_the_factory_is_refused`.
- **Cost:** a new job of a `LightningModule` that the factory returns in evaluation mode no longer trains with dropout,
  and exits 2 if it has such a hook.
