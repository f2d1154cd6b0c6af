# After an address exchange, one revocation bars both addresses (open in part)

- **Found by:** an independent test of storage and credentials.
- **How it showed:** a machine moved from address A to B, and a newcomer at A got the name of B. After the newcomer's revocation, a
  reinstallation at B was refused, although the revoked node never ran there. `gradcode enroll NAME` works around it.
- **Cause:** `redeem_token` tests `barred_host in (host, address)`. Since 2ea1f8f, the host of the barred name can be the other
  machine's source address.
  For the same reason, the revoked newcomer could enroll again at A with a relay's token or a `--per-address` token.
- **Fix:** a barred name bars the address that has it after the exchanges, for every token. It also bars the address in the name if
  its node has moved, since it may have run there. The assignment of names is unchanged.
- **Test:** `test_revocation_after_an_exchange_does_not_bar_the_other_address` and
  `test_revocation_after_an_exchange_bars_the_addresses_of_its_node_with_any_token` in `tests/transport/test_repeated_enrollment.py`.
- **Cost:** none.
- **Open:** a further test let the newcomer move on from A to C, and a third machine enroll at A. The newcomer's revocation bars C, but B in
  place of A. The records do not tell this from two exchanges in one enrollment, where that result is right, so a fix needs another record.
  `test_revocation_after_a_second_exchange_bars_the_former_address` is expected to fail.
