# Q1: unscaled inputs trained a worse model

- **Found by:** an adversarial test before this round.
- **How it showed:** an MSE of 0.34 for 0.02 to 0.04.
- **Cause:** one scale for a segment drowned its small gradients in noise.
- **Fix:** revision 4 has [factors for rows and columns](../../design/axis-factors.md).
- **Test:** `test_every_metric_has_parity[unscaled_inputs]` in `tests/benchmarks/test_parity.py`.
- **Cost:** See the linked entry.
