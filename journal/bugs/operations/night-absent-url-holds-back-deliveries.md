# A `--data` URL with status 404 held back `incoming/`

- **Found by:** a review of the night's fixes.
- **How it showed:** No delivery was appended while the URL was absent. Release 0.4.0 appended them.
- **Cause:** An absent remote table counted as a fault of the store, so that a list of URLs in `incoming/` is not rejected for it.
- **Fix:** A `--data` table is never moved, so it is treated like an absent local file.
- **Test:** `tests/night/test_night_tables.py::test_absent_url_does_not_hold_back_the_deliveries`.
- **Cost:** None.
