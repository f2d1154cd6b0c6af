# data4-7: files behind a gateway that signs its redirects got 403

- **Found by:** independent test of the fixes of tables.
- **How it showed:** `prepare` exited 1 each time.
- **Cause:** The fix of clients4-4 requested files below the listing's final URL, without a signature.
- **Fix:** If that URL has a query, files are requested below the typed one.
- **Test:** `tests/data/test_table_sources.py::test_files_are_requested_from_a_gateway_that_signs_its_redirects`.
- **Cost:** The server must redirect the files too (data4-15).
