# ops4-2: a table with a Latin-1 name, or an encrypted zip, blocked every later night

**Found by.** Independent test of the operator's tools.

**How it showed.** `prepare` exited 1, so the table was not rejected and no later one was appended. With that name in
`--notice`, no model was published either.

**Cause.** Arrow's error for the path counted as an outage of the store, `zipfile`'s `RuntimeError` was not converted,
and JSON cannot encode a surrogate.

**Fix.** Both tables are bad input, with a message that says what to do. `--notice` escapes surrogates.

**Test.** `test_table_whose_name_is_not_utf8_is_bad_input` and `test_encrypted_zip_is_bad_input` in
`data/test_table_faults.py`, and `cli/test_concurrent_operators.py::test_wait_for_an_earlier_job_reports_its_events`.

**Cost.** A zip is refused even if only a member other than a table is encrypted.
