# The first night on a dataset that was prepared again reverted a correction

- **Found by:** an independent test of the night.
- **How it showed:** after a night, the dataset was prepared again and corrected with `prepare --append`. The next night exited 0, and reverted 777 to 216.
- **Cause:** the marker that ends the check for unrecorded tables is in the state directory, and outlived the dataset's records.
- **Fix:** a night deletes the marker if the dataset has no records of a night's tables.
- **Test:** `tests/night/test_night_tables.py::test_night_keeps_a_correction_of_a_dataset_that_was_prepared_again`.
- **Cost:** one more read of the dataset's pointer in a night with `--data`.
