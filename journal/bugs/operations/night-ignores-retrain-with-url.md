# A URL's query hid later settings and `--retrain` from the night's digest

- **Found by:** an independent test of `night`.
- **How it showed:** `--retrain` exported the earlier job, with status 0.
- **Cause:** The encoded document was redacted as one text, so the mask of a query ran to its end.
- **Fix:** Each string is redacted on its own.
- **Test:** `tests/night/test_night_upgrades.py::test_digest_covers_the_settings_after_a_url_but_not_its_secrets`.
- **Cost:** None.
