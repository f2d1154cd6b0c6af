# A bad table that stayed claimed blocked all later ones

- **Found by:** an independent test of the fixes of `night`.
- **How it showed:** A bad first table blocked its corrected delivery. One table with ISO dates blocked a job that had always set `data.time_format`.
- **Cause:** Neither error was attributed to the table.
- **Fix:** A first table is rejected once a later one of its name has created the dataset. A format with which the dataset's tables were read is not blamed.
- **Test:** `tests/night/test_night_appends.py::test_corrected_delivery_replaces_a_bad_first_table`.
- **Cost:** None.
