# closure-1: a lane that stayed open through a long closure was forecast far too high

- **Found by:** a variation of the case of clients3-6.
- **How it showed:** In a large table, most lanes closed for 80 days. One that kept its level of 1,400 was
  forecast at 198 million.
- **Cause:** Its whole context was divided by the shared factor of the closure. A factor counts as small only
  against others in the same context, and there were none.
- **Fix:** A context without an open step is replaced by the last open one if that is mostly open and has
  under a fifth of the level that the division gives.
- **Test:** `tests/data/test_covariate_effects.py`:
  `test_series_that_is_nonzero_throughout_a_shared_closure_keeps_its_level`.
- **Cost:** Before a factor over 5 times those of the context, `predict` and the validation read 8 contexts of
  each series. The fix caused [forecast4-2](forecast4-2-peak-season-replaces-context-of-grown-lane.md).
