# L3: renewed storage credentials were not used

- **Found by:** a test before this round.
- **How it showed:** The expired ones stayed in use.
- **Cause:** fsspec caches a file system with its credentials.
- **Fix:** Commit 47cc9fb: a denied request loads them again.
- **Test:** `tests/data/test_store_faults.py`: `test_renewed_credentials_are_used`.
- **Cost:** None measured.
