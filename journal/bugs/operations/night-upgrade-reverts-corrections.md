# The first night after an upgrade reverts corrections once (open in part)

- **Found by:** an independent test of the fixes of `night`.
- **How it showed:** An unchanged `data.path` table is appended once more, as on every night of 0.4.0.
- **Cause:** A dataset of 0.4.0 has no record of its files, so nothing shows that the table is unchanged.
- **Fix:** No rule can compute it: an old history and a new file of corrections can have the same bytes, and a file's time does not show that it was
  appended. So if an earlier release has filled `appended/`, an unrecorded table that would change a stored value exits 2 and names both ways out.
  A single file with a target that the dataset lacks is provably new, and is appended. The check ends once a run has appended all its `--data`.
- **Test:** `tests/night/test_night_tables.py::test_first_night_after_an_upgrade_does_not_revert_a_correction`.
- **Cost:** That night needs a decision. A correction that was appended with `prepare`, and not by a night, is not protected.
- **Regression of the first fix:** it refused standing corrections that a changed history had just replaced. `test_standing_corrections_follow_a_changed_history_after_an_upgrade`.
- **Open:** that last case. Enabling the check for every dataset without a record would refuse a first night's valid corrections; it was not tried.
  The expected failure is `test_first_night_after_an_upgrade_keeps_a_correction_that_prepare_appended`.
