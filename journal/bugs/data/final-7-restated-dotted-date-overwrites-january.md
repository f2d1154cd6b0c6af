# final-7: a restated `10.01.2025` overwrote 10 January in a dataset of an earlier release

- **Found by:** independent test of the fixes.
- **How it showed:** In a dataset that 0.2.0 prepared with `%m.%d.%Y`, an append without
  `data.time_format` was read day first, and so was the next one.
- **Cause:** Earlier releases stored no format, so their datasets looked like those of ISO dates.
- **Fix:** `Pointer.records_time_format` is true only for a dataset that this release began. In any other
  without a known order, a date is ambiguous if both readings restate stored days, or if day first is not the
  nearest to the dataset's end. A day-first date that reaches that end is accepted, as the manual of 0.2.0
  promises, even though it could be a month-first restatement.
- **Test:** `tests/data/test_append_conventions.py`:
  `test_restated_dotted_date_is_ambiguous_without_a_stored_format`.
- **Cost:** A day-first correction to such a dataset needs `data.time_format` once.
