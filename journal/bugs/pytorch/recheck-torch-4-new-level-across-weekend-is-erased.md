# recheck-torch-4: a new level across a weekend was erased

**Found by:** independent test of the fixes.

**How it showed:** After eight days at 3,000, a lane that closes at weekends was forecast at 102.

**Cause:** The fix of [G4](../forecaster/g4-huge-day-ruins-forecast.md) saw a new level only in four consecutive extreme
values at the end.

**Fix:** It is one if the last season's extreme values outlast a burst, and are most of its active values
since the first.

**Test:** `data/test_outliers.py::test_regular_peaks_and_lasting_changes_are_no_outliers`.

**Cost:** None.
