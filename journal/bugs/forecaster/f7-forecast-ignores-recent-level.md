# F7: a forecast ignored a launch or a discontinuation

- **Found by:** generated tables with a known mean.
- **How it showed:** A weekly lane that had shipped 200 for 30 weeks, after zeros, was forecast at 0.
- **Cause:** The forecast came from the same phase of seasons before the change.
- **Fix:** A context [starts at its last change of level](../../design/level-changes.md).
- **Test:** `tests/data/test_level_changes.py` and `tests/benchmarks/test_known_mean.py`.
- **Cost:** An unmarked shutdown of five or more days at the end of a context is forecast to continue.
