# An operator's old key stayed valid after a new enrollment

- **Found by:** a review of the manual's limits.
- **How it showed:** after a second `enroll alice --role operator`, both keys were served.
- **Cause:** `enroll` advanced the key generation only for workers and relays. Coordinators already checked it for
  every role.
- **Fix:** it advances for operators too.
- **Test:** `test_new_key_of_an_operator_invalidates_the_old_one` in `tests/transport/test_replaced_keys.py`.
- **Cost:** An operator with two machines needs two names, or a copy of one directory.
