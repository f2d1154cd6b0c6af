# 5.1: a URL that is a key in `model.arguments` was not masked

- **Found by:** an independent test of security.
- **How it showed:** with `arguments = {weights = {"https://USER:PASSWORD@HOST/a" = 0.7}}`, the password was in the
  unauthenticated `/status.json` and in the export. Relays, and workers before their join test, got it too.
- **Cause:** `redact_values` masked only the values of a dictionary.
- **Fix:** it masks the keys too. Keys that then collide are numbered, so a masked table keeps every item.
- **Test:** `data/test_redaction.py::test_urls_that_are_keys_are_masked_and_stay_distinct`.
- **Cost:** `predict` exits 2 if the model depends on the secret of such a key, as it does for a value.
