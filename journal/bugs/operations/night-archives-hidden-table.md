# A second table of one name was archived under a hidden name

- **Found by:** a review of `night`.
- **How it showed:** `prepare state/appended` omitted the second `today.csv` of a night.
- **Cause:** It was archived as `_today.csv`, and a directory's reader skips such names.
- **Fix:** It keeps its name, in `appended/NIGHT.2/`.
- **Test:** `tests/night/test_night_appends.py::test_dataset_can_be_rebuilt_from_tables_of_one_name`.
- **Cost:** None.
