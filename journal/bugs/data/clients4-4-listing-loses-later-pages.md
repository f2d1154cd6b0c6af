# clients4-4: an HTTP listing lost its later pages if its URL had a password or redirected

- **Found by:** independent test of the clients.
- **How it showed:** 50 of 100 rows were read, with exit status 0.
- **Cause:** Absolute links were compared as text with the URL as it was typed.
- **Fix:** `tables/http_links.py` compares hosts and decoded paths with the URL after redirects. Files are
  downloaded from there, and keep their names below the typed URL. Only the same origin gets the password. A
  directory that several links lead to is read once, and so is a file whose links differ in their encoding.
- **Test:** `tests/data/test_table_sources.py`: `test_absolute_links_are_followed_with_a_password_or_a_redirect`,
  `test_subdirectory_that_redirects_to_a_listed_one_is_read_once`,
  `test_file_whose_links_differ_in_their_encoding_is_read_once`.
- **Cost:** None.
