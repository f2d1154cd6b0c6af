# ops-11: a rerun of an earlier night moved `current` back

**Found by.** Independent test of the operator's tools.

**How it showed.** `current` and `forecast.csv` returned to the older model.

**Cause.** Every night that shipped replaced `current`.

**Fix.** A night never replaces the model of a later one.

**Test.** `tests/night/test_night_stages.py`: `test_rerun_of_an_earlier_night_keeps_the_newer_model`.

**Cost.** None measured.
