# A promotion whose effect has weakened makes the gate reject every model (open)

- **Found by:** a table with a known mean. Four promotions tripled the volume, and the two later ones raised it by 30%.
- **Symptom:** The gate fails the model for the time steps "during promo", with an excess of 93% of the volume. Its error on the next
  horizon, which has no promotion, is about 1%. Each night's model fails in the same way until a weak promotion leaves the last 32
  horizons, which takes up to 15 months at a horizon of 14 days.
- **Cause:** The fit of the effects reads 896 days and weights all events alike, so the factor is 2.7. The
  [check of the totals](../../design/gate-tiers-and-totals.md) reads 448 days, which hold only the weak ones. The factor really is too high for them, so the fit is at fault.
- **Workaround:** Give the earlier and the later promotions a column each. Raising `training.quality_margin` above half the excess
  also ships the model, but keeps the wrong factor and relaxes the gate's other comparisons.
- **Expected failure:** `tests/data/test_gate_parts.py::test_model_passes_after_the_effect_of_a_promotion_has_weakened`.
