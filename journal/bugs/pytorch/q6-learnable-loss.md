# Q6: a loss module's parameter was neither trained nor exported

- **Found by:** an adversarial test before this round.
- **How it showed:** it kept its initial value, with exit 0.
- **Cause:** only the model's parameters were in the weights.
- **Fix:** revision 4 [trains and exports them](../../design/pytorch-state.md).
- **Test:** `test_loss_parameter_is_trained_exported_and_warm_started` in `tests/pytorch/test_state.py`.
- **Cost:** See the linked entry.
