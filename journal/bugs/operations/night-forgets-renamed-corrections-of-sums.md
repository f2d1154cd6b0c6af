# With sums, standing corrections are lost after a rename or an upgrade (open)

- **Found by:** an independent test of the night's fixes.
- **How it shows:** a changed history puts 63 back for a corrected 900, with status 0. Release 0.4.0 does so without a rename too.
- **Cause:** the record that a file has replaced sums is by path, and 0.4.0 wrote none. The append skips the file by its bytes.
- **Fix:** none tried. A record by digest would cover a rename. Changing the file's bytes, as by a blank last line, delivers it again.
- **Test:** `tests/night/test_night_tables.py::test_renamed_corrections_of_sums_follow_a_changed_history`, an expected failure.
