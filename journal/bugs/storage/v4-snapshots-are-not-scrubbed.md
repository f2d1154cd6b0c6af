# V4: bit flips in snapshots were never repaired

- **Found by:** an independent test of storage.
- **How it showed:** after flips on two disks in turn and a replacement of the third, an earlier job's only
  model was gone.
- **Cause:** the scrubber read only entries and blobs.
- **Fix:** it reads the snapshots first. It takes the same snapshot from a peer, or another one with the
  payloads after it. A repair that needs an absent peer is retried every 2 s, not after a day.
- **Test:** `test_scrubber_repairs_a_snapshot` in `tests/storage/test_snapshots.py`.
- **Cost:** a scrub takes longer by the size of the snapshots, at 20 MB/s.
