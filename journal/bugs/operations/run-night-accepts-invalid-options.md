# `run_night` checked no option, and `--token` no quoting

- **Found by:** an independent test of `night`.
- **How it showed:** `night="9.6.2025"` blocked every later publication. An unclosed quote in `--token` ended the night in a traceback.
- **Cause:** Only the command's parser had the checks, and the options of a token were split inside the first stage.
- **Fix:** `NightOptions` declares the ranges and validates the tokens. A `current` from a night that is no date blocks nothing.
- **Test:** `tests/night/test_night_reruns.py::test_invalid_option_of_run_night_changes_nothing`.
- **Cost:** None.
