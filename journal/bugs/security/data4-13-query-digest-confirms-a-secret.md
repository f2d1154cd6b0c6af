# data4-13: the digest of a query could confirm a guess of a password (open in part)

- **Found by:** independent test of the fixes of HTTP tables.
- **How it showed:** With `data.duplicates = "sum"`, the dataset stored and errors printed `export#query-ca8f0b26`
  for `export?pwd=1234`.
- **Cause:** The fix of data4-2 hashes every parameter that is no known credential, and `pwd` was none.
- **Fix:** Names that end with `pwd`, `passwd`, `passcode` or `passphrase` are credentials.
- **Open:** A short secret under another name, such as `pin`, can still be guessed. A salt would not help, because
  every append needs it and so the dataset would store it. Without a digest, data4-2 returns.
- **Test:** `tests/data/test_table_sources.py`: `test_dataset_stores_no_digest_of_a_secret_in_a_query`.
- **Cost:** URLs that differ only in these parameters are one file.
