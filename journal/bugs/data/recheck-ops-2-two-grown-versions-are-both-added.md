# recheck-ops-2: two later versions of a file were both added

- **Found by:** independent test of the fixes.
- **How it showed:** After a missed night, one day was doubled.
- **Cause:** Each file was compared only with earlier appends.
- **Fix:** Two files that extend one record exit 2, with the advice to append them in turn.
- **Test:** `tests/data/test_repeated_rows.py`:
  `test_two_later_versions_of_a_file_are_appended_one_at_a_time`.
- **Cost:** None measured.
