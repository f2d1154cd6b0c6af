# After an address exchange, one revocation bars both addresses (open)

- **Found by:** an independent test of storage and credentials.
- **How it showed:** a machine moved from address A to B, and a newcomer at A got the name of B. After the newcomer's revocation, a
  reinstallation at B was refused, although the revoked node never ran there. `gradcode enroll NAME` works around it.
- **Cause:** `redeem_token` tests `barred_host in (host, address)`. Since 2ea1f8f, the host of the barred name can be the other
  machine's source address.
- **Fix:** proposed, not attempted: compare only `host` for names that a token issued without a suffix.
- **Test:** `test_revocation_after_an_exchange_does_not_bar_the_other_address` in `tests/transport/test_repeated_enrollment.py`, an
  expected failure.
- **Cost:** none.
