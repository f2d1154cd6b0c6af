# Open: the first night after an upgrade reverts corrections once

- **Found by:** an independent test of the fixes of `night`.
- **How it showed:** An unchanged `data.path` table is appended once more, as on every night of 0.4.0.
- **Cause:** A dataset of 0.4.0 has no record of its files, so nothing shows that the table is unchanged.
- **Fix:** None. The upgrade step delivers the corrections again.
- **Test:** `tests/night/test_night_appends.py::test_first_night_after_an_upgrade_does_not_revert_a_correction`.
- **Cost:** None.
