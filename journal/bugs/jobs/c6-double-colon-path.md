# C6: an export to a path with :: overwrote another export

- **Found by:** independent test of the clients.
- **How it showed:** `models/demand::trial/first` replaced the weights of `models/demand`.
- **Cause:** fsspec read the path as a chain of URLs.
- **Fix:** `open_location` opens a location without `://` as a local path.
- **Test:** `test_double_colon_in_a_local_path_is_literal` in `tests/cli/test_user_files.py`.
- **Cost:** None known.
