# A bad table that stayed claimed blocked all later ones

- **Found by:** an independent test of the fixes of `night`.
- **How it showed:** A bad first table blocked its corrected delivery. One table with ISO dates blocked a job that had always set `data.time_format`.
- **Cause:** Neither error was attributed to the table.
- **Fix:** The log and the report name the path of a first table that waits ([why it is not rejected](night-takes-next-day-for-correction.md)). A format with which the dataset's tables were read is not blamed.
- **Test:** `tests/night/test_night_appends.py::test_table_that_lacks_the_datasets_time_format_is_rejected`.
- **Cost:** None.
