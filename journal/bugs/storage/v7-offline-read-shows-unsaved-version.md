# V7: a stopped run showed a version that was on one disk

- **Found by:** independent test of the documented limits.
- **How it showed:** version 281 was exported, and got another record after that disk was replaced.
- **Cause:** one copy of an entry counted.
- **Fix:** the last entry is hidden if two complete replicas lack it. With fewer, it may have been
  saved, and hiding it would show the past. For the same reason one data directory alone still shows
  its last entry. `train` resumes
  a job whose first control entry is on one disk, since a recovery keeps it.
- **Test:** `test_version_on_one_disk_is_shown_only_if_it_may_have_been_saved` in
  `tests/cli/test_offline_reads.py`.
- **Cost:** None known.
- **One directory cannot tell:** its bytes are the same whether or not the other two have saved later versions.
  They are also the same if its coordinator crashed just after the fsync of an entry, whether or not a peer has
  that entry too. Hiding the entry would hide a confirmed version from the export of a sole survivor.
- **So the reader declares it:** fewer than two complete replicas are read only with `--single-replica`, and
  `provenance.json` records it (`tests/cli/test_single_replica.py`). `replay` needs no flag: it says which
  versions are correct, not which are saved.
