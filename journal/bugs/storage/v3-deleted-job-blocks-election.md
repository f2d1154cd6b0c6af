# V3: two coordinators elected no leader after one had missed a deleted job

- **Found by:** an independent test of storage.
- **How it showed:** no version was saved for 60 s with two voting coordinators.
- **Cause:** a replica inferred a deletion from the missing snapshots of both peers, so it needed both to
  answer.
- **Fix:** it copies the control stream from any one peer, and skips the blobs that this stream has deleted
  (`RetentionRules`).
- **Test:** `test_one_peer_passes_a_deletion_on[delete_job]` in `tests/storage/test_deletion.py`.
- **Cost:** none measured.
