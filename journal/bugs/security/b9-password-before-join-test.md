# B9: a worker got the dataset's password before its join test

**Found by:** reading the code.

**How it showed:** Any enrolled machine got the password, and a hosted relay chose any host for coordinators
to dial.

**Cause:** The first offer held the whole URL, and the host came from the relay's `Hello`.

**Fix:** The password follows a passed test, and a relay is dialed at its source address or its enrolled host
([dataset-secrets.md](../../design/dataset-secrets.md)). It still chooses the port there.

**Test:** `protocol/test_job_offer.py` and
`transport/test_sessions.py::test_relay_is_dialed_only_at_its_source_address_or_its_enrolled_host`.
