# data4-13: the digest of a query could confirm a guess of a password

- **Found by:** independent test of the fixes of HTTP tables.
- **How it showed:** With `data.duplicates = "sum"`, the dataset stored and errors printed `export#query-ca8f0b26`
  for `export?pwd=1234`.
- **Cause:** The fix of data4-2 hashes every parameter that is no known credential, and `pwd` was none.
- **First fix (0.3.0, since removed):** Names that end with `pwd`, `passwd`, `passcode` or `passphrase` are credentials.
- **Left open in 0.3.0:** A short secret under another name, such as `pin`, can still be guessed. A salt would not help, because
  every append needs it and so the dataset would store it. Without a digest, data4-2 returns.
- **Cost in 0.3.0:** URLs that differ only in these parameters are one file.
- **Fix:** A file is identified by its bytes, and nothing that derives from a query is stored.
  See [the design](../../design/declared-ingest-rules.md).
- **Test:** `tests/data/test_http_tables.py`: `test_dataset_does_not_depend_on_a_query`.
