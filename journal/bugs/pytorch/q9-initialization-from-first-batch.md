# Q9: a layer that initializes itself from a batch did so in every pass

- **Found by:** an adversarial test before this round.
- **How it showed:** a validation loss of 5,815 for 0.0003.
- **Cause:** its flag buffer was reset before each pass.
- **Fix:** from revision 4 the trial [refuses](../../design/pytorch-state.md) a pass that modifies a trained
  parameter, by name. One pass in the factory initializes such a layer.
- **Test:** `test_state_that_cannot_be_carried_is_refused_by_name` in `tests/pytorch/test_state.py`.
- **Cost:** See the linked entry.
