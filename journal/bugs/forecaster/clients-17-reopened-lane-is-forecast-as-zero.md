# clients-17: a lane that reopened was forecast as zero

**Found by:** independent test of the clients.

**How it showed:** After 60 closed days, all 14 open days were forecast at 0.

**Cause:** Its context held only zeros. Its own level and weekly profile lie before the context.

**Fix:** If small factors explain a context of zeros, `tasks/forecaster/closures.py` forecasts from the series'
last open context, a whole number of seasons earlier. It looks 8 contexts back, and further while the rows
state the closure. If the effects are offsets, the terms of [G13](../jobs/g13-events-of-flat-series.md) give the level of earlier
reopenings.

**Tried for offsets:** Taking the offset above the context's median as the factor passed the expected failure. It
also forecast 1,060 for a lane that had been discontinued at the end of a season whose offset was 60. An offset has
no scale that separates a closure from a low season, so this was not kept.

**From revision 5:** [`data.open_column`](../../design/covariate-tables.md) replaces the inference, and works with offsets too.

**Test:** `tests/data/test_closures.py`.

**Cost:** `predict` and the validation read 8 contexts of such a series, or its whole closure. Training is unchanged.
