# 1.12: rows without a UTC offset were stored an hour off

- **Found by:** an independent test of upgrades. A review of its fix found the second case.
- **How it showed:** After an append to an hourly dataset of 0.1.0, the rows before a change to summer time
  were an hour early. A summer correction without an offset went to the next hour of an hourly dataset.
- **Cause:** Stored rows without an offset got the first one of the appended table, and appended ones the
  dataset's lowest.
- **Fix:** An append exits 2 if such stored rows skip a night hour or span more than a season, or if the offsets show
  several zones or a change among those rows. Their offsets
  cannot be restored, because no zone is stored. A table's time without an offset is an error among instants.
- **Test:** `tests/data/test_time_zones.py`:
  `test_stored_rows_without_offsets_that_span_a_change_of_clock_get_none`,
  `test_time_without_an_offset_is_refused_among_instants`.
- **Cost:** Such a dataset has to be prepared again.
