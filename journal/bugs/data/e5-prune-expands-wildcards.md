# E5: a prune of `sales[1]` deletes the blobs of `sales1`

- **Found by:** reading the code; reproduced on SeaweedFS.
- **Cause:** fsspec's `rm` expands `[`, `*` and `?`. `--commit` deleted `parts/` the same way.
- **Fix:** every deletion is `rm_file`. The other calls (`cat_file`, `pipe_file`, `info`, `ls`, `find`,
  `open`, `get_file`) take literal paths.
- **Test:** `data/test_store_writes.py::test_deletions_expand_no_wildcard`.
- **Cost:** one request for each blob, 16 at a time, in place of one for 1,000 blobs.
