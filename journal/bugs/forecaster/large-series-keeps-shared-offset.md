# A large series kept the offsets of small ones

- **Found by:** the public daily ridership with holidays, whose error was 1.13 times that of 0.3.0.
- **How it showed:** A series with 300 times the median volume got a holiday offset of -8 for -2,400.
- **Cause:** The [penalty](../../design/covariate-effects.md#hierarchical-values) measured an offset in the table's median scale.
- **Fix:** It uses the group's own scale, as the errors do.
- **Test:** `tests/data/test_covariate_effects.py`: `test_series_of_every_volume_gets_its_own_offset`.
- **Cost:** None measured.
