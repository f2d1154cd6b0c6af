# With sums, a first night skipped a file that had returned to its earlier bytes

- **Found by:** an independent test of the night.
- **How it showed:** `prepare` appended a wrong edit of `history.csv`, the operator undid it, and the first night exited 0 and kept 716 for 216.
- **Cause:** only a path that a night had recorded could count as reverted, although the records of sums show the edit.
- **Fix:** an unrecorded path counts too. Release 0.4.0 did not record a later `--replace` with the earlier bytes, so if it summed the edit, the night exits 2
  and names that command. An HTTP URL stayed open in 0.4.1: a dataset stores no query and no credentials, so an edit looks like a second table, such as `?depot=b`.
  To deliver such a URL would revert corrections, and to refuse it would stop valid nights of 0.4.0. An attempt that excluded only URLs with a query
  [did both](first-night-delivers-unchanged-url.md), and was undone.
  Since 0.5.0, the night exits 2 in just the case that the records cannot decide: later bytes of the URL's path have replaced sums, or may have under 0.4.0,
  and no `--data` table of the night has them. A stored digest of the query would not decide it either, because a signed URL has a new query each time.
- **Test:** `tests/night/test_night_sums.py::test_first_night_delivers_a_file_that_has_returned_to_earlier_bytes`, and the three after it.
- **Cost:** one `prepare --append --replace` after an upgrade, if 0.4.0 has summed an edit that was undone. A first night after 0.4.0 also exits 2
  for an unchanged URL if another query of its path was summed later and is not in `--data`.
