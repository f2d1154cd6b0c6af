# Links of an earlier `--format` or `--group-by` kept an old forecast

- **Found by:** an independent test of `night`.
- **How it showed:** `totals.csv` was from an earlier model, with status 0.
- **Cause:** Only the links of tonight's outputs were moved.
- **Fix:** A new forecast removes the others.
- **Test:** `tests/night/test_night_reruns.py::test_links_of_earlier_options_are_removed`.
- **Cost:** None.
