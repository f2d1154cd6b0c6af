# data4-14: a redirect dropped the password of a URL that names its default port

- **Found by:** review of the fixes of HTTP tables. Shown on `apply_redirect`; no server on port 80 or 443 was run.
- **How it showed:** After a redirect of `https://user:password@host:443/latest/` to `https://host/table/`, the
  entries' URLs had no password.
- **Cause:** Origins were compared as text.
- **Fix:** The scheme, the host name and the effective port are compared.
- **Test:** `tests/data/test_table_sources.py`: `test_redirect_keeps_the_password_only_for_its_origin`.
- **Cost:** None.
