# Q2: the tower with the smaller loss was not learned

- **Found by:** an adversarial test before this round.
- **How it showed:** 85.5% accuracy for 99.4%.
- **Cause:** both towers shared a segment's scale.
- **Fix:** revision 4 has [factors for rows and columns](../../design/axis-factors.md).
- **Test:** `test_every_metric_has_parity[two_towers]` in `tests/benchmarks/test_parity.py`.
- **Cost:** See the linked entry.
