# An operator's old key stayed valid after a new enrollment (open in part)

- **Found by:** a review of the manual's limits.
- **How it showed:** after a second `enroll alice --role operator`, both keys were served.
- **Cause:** `enroll` advanced the key generation only for workers and relays. Coordinators already checked it for
  every role.
- **Fix:** it advances for operators too.
- **Test:** `test_new_key_of_an_operator_invalidates_the_old_one` in `tests/transport/test_replaced_keys.py`.
- **Cost:** An operator with two machines needs two names, or a copy of one directory.
- **What has no fix:** keys that 0.4.0 or earlier issued for one name all have generation 0, and stay valid until the name
  is enrolled again. That release documented that both stay valid, so a second enrollment may be a rotation or a second
  machine, and the authority stores the same bytes for both. It does not record their order either: `keys/` has an empty
  file for each, whose time a copy changes. Invalidating any of them at the upgrade could lock out the key in use, such
  as the nightly job's. An independent test of the operator's tools found this. The expected failure is
  `test_operator_key_that_an_earlier_release_rotated_is_invalid` in `tests/transport/test_open_credentials.py`.
