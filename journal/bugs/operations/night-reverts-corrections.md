# Every night reverted the corrections of the night before

- **Found by:** an independent test of `night`.
- **How it showed:** With `data.path = "history.csv"`, a forecast of 6,918 for 761. A repeated `--data` did the same.
- **Cause:** The table was appended on every run. Only a dataset of sums knew its files.
- **Fix:** The dataset's pointer records the path and the digest of each file that a night appends from `--data`, and an unchanged file is skipped. A record in the state directory was rejected: it is wrong after the dataset is restored or prepared again. So was a set of digests without paths, which would skip a file that returns to earlier values.
- **Test:** `tests/night/test_night_appends.py::test_unchanged_table_does_not_revert_a_correction`.
- **Cost:** One more read of each `--data` table. A dataset of 0.4.0 has no records, so its [first night](night-upgrade-reverts-corrections.md) may refuse the table.
- **An independent test** showed that URLs which differ only in their query shared a record. Their order now tells them apart.
