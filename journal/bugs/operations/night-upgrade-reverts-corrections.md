# The first night after an upgrade reverts corrections once

- **Found by:** an independent test of the fixes of `night`.
- **How it showed:** An unchanged `data.path` table is appended once more, as on every night of 0.4.0.
- **Cause:** A dataset of 0.4.0 has no record of its files, so nothing shows that the table is unchanged.
- **Fix:** No rule can compute it: an old history and a new file of corrections can have the same bytes, and a file's time does not show that it was
  appended. So if an earlier release has written the dataset, which its pointer shows, an unrecorded table that would change a stored value exits 2 and names both ways out.
  A single file with a target that the dataset lacks is provably new, as are files that each have a later target, and they are appended. The check ends once a run has appended all its `--data`.
- **Test:** `tests/night/test_night_tables.py::test_first_night_after_an_upgrade_does_not_revert_a_correction`.
- **Cost:** That night needs a decision.
- **Regression of the first fix:** it refused standing corrections that a changed history had just replaced. `test_standing_corrections_follow_a_changed_history_after_an_upgrade`.
- **The first fix** inferred an upgrade from `appended/`, and so missed a correction that `prepare` had appended:
  `test_first_night_after_an_upgrade_keeps_a_correction_that_prepare_appended`.
- **The second fix** covered only datasets of earlier releases. An independent review ran `prepare`, `prepare --append` of a correction and a first night
  with this release alone, which reverted 777 to 5 with status 0. Now every change that the night's records lack turns the check on:
  `test_first_night_refuses_only_a_table_that_may_revert_an_append_of_prepare`. After such an append, a first night whose `--data` has only corrections needs that decision too.
