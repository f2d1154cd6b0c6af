# G8: a rerun overwrote the published model

**Found by.** Independent test of the operator's tools.

**How it showed.** A rerun that missed its deadline replaced the model behind `current`, and the
forecast.

**Cause.** `submit` exports into the directory that `current` points to. A rerun of an earlier night
also moved `current` back.

**Fix.** Before a rerun trains, `current` moves to a copy. A night never replaces the model of a later
one.

**Test.** `tests/night/test_night_stages.py`:
`test_rerun_replaces_the_published_model_only_if_it_ships`,
`test_rerun_of_an_earlier_night_keeps_the_newer_model`.

**Cost.** One more copy of the model for a night that is run again.
