# Z1: a 403 for provenance.json drops a warm start's exclusions (open in part)

- **Found by:** reading the code; reproduced with a loopback HTTP store.
- **How it showed:** the job had no inherited exclusion, and there was no error. Status 401 fails the
  submission.
- **Cause:** `read_file` takes a 403 for an absent file, because S3 answers a missing key with 403 unless the
  policy allows listing.
- **Fix:** after a 403, `read_file` requests a file beside it that does not exist. Unless the store denies
  that one too, the 403 is an error. This covers every optional file, such as `torch_model.json`.
- **Test:** `data/test_store_faults.py::test_warm_start_inherits_the_exclusions_or_fails`.
- **Cost:** one request after a 403.
- **Still open:** on a store that answers 403 for absent keys, a denied file and one that was deleted as
  [the manual](../../../docs/formats.md) allows get the same responses. No client can refuse only the first.
- **Expected failure:** the case `403-403` of that test.
