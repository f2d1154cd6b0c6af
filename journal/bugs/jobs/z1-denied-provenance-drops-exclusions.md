# Z1: a 403 for provenance.json drops a warm start's exclusions

- **Found by:** reading the code; reproduced with a loopback HTTP store.
- **How it showed:** the job had no inherited exclusion, and there was no error. Status 401 fails the
  submission.
- **Cause:** `read_file` takes a 403 for an absent file, because S3 answers a missing key with 403 unless the
  policy allows listing.
- **First fix, removed:** after a 403, request a file that does not exist, and treat the 403 as absence if
  that is denied too. A denied file and a deleted one still got the same responses.
- **Fix:** only 404 means absent, and `read_file` raises `ReadDenied`. A denial is ignored only when the
  alternative is found: the location is a readable file and so no dataset, or the export is in `model/`.
  `BlobBatch.has_blob` no longer uses `info`, which over HTTP reports every failure as absence.
- **Tests:** `data/test_store_faults.py::test_warm_start_inherits_the_exclusions_or_fails`, and
  `test_denied_*` in `data/test_store_writes.py`.
- **Cost:** without `s3:ListBucket`, creating a dataset or reading an export that lacks an optional file exits 1.
