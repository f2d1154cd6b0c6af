# An append sent three requests for each planned period

- **Found by:** an independent test of the fix of planned-rows-inflate-appends.md.
- **How it showed:** with an hourly plan for 365 days over daily sums, one day's append sent 1,133 requests. Release 0.4.0 sent 29.
- **Cause:** the records of each period had a blob of their own, however small.
- **Fix:** up to 32 consecutive periods share a blob of at most 32 KiB.
- **Test:** `tests/data/test_planned_rows.py::test_records_of_small_periods_share_blobs`.
- **Cost:** an append still sends three requests for each blob of records.
