# A discontinued monthly lane with a yearly pause was forecast to ship again

- **Found by:** an independent test of the forecaster.
- **How it showed:** 24 lanes shipped in the same 8 months of each year, and did not return from the last pause. After 9 to 11 months of zeros they got
  yearly totals of 1,573 to 2,285. 0.4.0 gives 0.
- **Cause:** With under four seasons, the pauses counted as random zeros. The lanes were thus intermittent, and chance explained their stop.
- **Fix:** Such a context has a schedule too, if all zeros before the change lie in one run of phases that are always zero, of up to half a season.
- **Test:** `tests/data/test_lasting_levels.py::test_series_that_does_not_return_from_its_yearly_pause_has_stopped`.
- **Cost:** Of stationary monthly contexts that ship in half of the months, 1.25% get a false change, against 1.23%.
