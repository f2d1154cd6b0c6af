# New checks refused valid inputs of release 0.4.0

- **Found by:** an independent test of the fixes for tables.
- **How it showed:** A dataset without sums that remembered `data.overlap` accepted no append.
  `Content-Encoding: aws-chunked`, an encoded `.parquet.gzip` file, and dates for snapshots at 18:00 in UTC
  were errors.
- **Cause:** Each check was wider than its ambiguity.
- **Fix:** The remembered rule refuses only a changed value. Only compressions count as encodings. Dates are
  refused only for the UTC hours of an eastern zone's midnight.
- **Test:** `tests/data/test_overlap.py`:
  `test_rule_that_the_previous_release_stored_without_sums_overwrites_nothing`.
  `tests/data/test_http_tables.py`: the tests of encodings. `tests/data/test_time_zones.py`:
  `test_date_covers_an_evening_that_is_stored_in_utc`.
- **Cost:** None measured.
