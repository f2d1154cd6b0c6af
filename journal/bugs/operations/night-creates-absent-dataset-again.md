# A night created its `--dataset` again while the volume was absent

- **Found by:** an independent test of the night.
- **How it showed:** that night's table and a correction went to a new dataset, and were missing once the volume was back.
- **Cause:** only a dataset in `data.path` was compared with the one that earlier nights had used.
- **Fix:** `--dataset` is compared too. A night records its dataset only once it exists, so that a failed first night can be repeated.
- **Test:** `tests/night/test_night_appends.py::test_absent_dataset_is_created_only_until_a_night_has_used_it`.
- **Cost:** a deleted `--dataset` must be created with `prepare`.
