# B8: one default token gave enough votes to forge a step

**Found by:** reading the code.

**How it showed:** A holder with 11 addresses could enroll 11 workers.

**Cause:** `--network` was optional, and nothing else limited the addresses.

**Fix:** All tokens without `--network` together admit 10 workers. [K6](k6-token-holder-forges-version.md)
has the part that no server can prevent.

**Test:** `cli/test_enrollment.py`, the test with `tokens_without_a_network` in its name.
