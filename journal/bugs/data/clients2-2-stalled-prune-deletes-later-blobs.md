# clients2-2: a prune that stalled for 60 s deleted the blobs of a later append

- **Found by:** independent test of the clients.
- **How it showed:** On SeaweedFS, a `--prune` got SIGSTOP. An append waited 60 s, wrote blobs that the prune had
  listed, and exited 0. After SIGCONT the dataset's manifest was gone.
- **Cause:** The wait was a lease without fencing, and no store can fence the deletion of a blob whose content is
  the same.
- **Fix:** The pointer lists each batch before its deletion, and only that prune removes the entries. Every
  commit first copies those of its blobs that are listed to `DIGEST.protected`, which readers fall back to and
  no prune deletes.
- **Test:** `tests/data/test_commits.py`: `test_stalled_prune_loses_no_blob_of_a_later_append`.
- **Cost:** An interrupted prune at a URL adds up to 11 kB to the pointer permanently, and later commits list their
  blobs. A read of an absent blob makes two requests.
