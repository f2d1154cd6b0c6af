# data4-1: a paged SeaweedFS listing ended early if a name had `&`, `+`, `#`, `;` or `%20`

- **Found by:** independent test of the clients, by reading; reproduced on a SeaweedFS filer.
- **How it showed:** `prepare` read 3 of 8 files, with exit status 0. So it did in a directory named `ü`.
- **Cause:** The filer does not escape the last name in its link to the next page, so that link gave the same
  page again. It also encodes the directory there in lower case, which did not match the URL.
- **Fix:** That link is built from the page's last entry. Links are compared after percent-decoding. The filer's
  listings of 22 kinds of names, three to a page, now give all files.
- **Test:** `tests/data/test_table_sources.py`:
  `test_next_page_of_seaweedfs_starts_after_a_name_that_it_does_not_escape`,
  `test_link_may_encode_its_directory_in_another_way`.
- **Cost:** None.
