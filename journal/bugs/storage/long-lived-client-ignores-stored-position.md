# A long-lived client ignored the position that another process had stored

- **Found by:** an independent test of the fixes to restores.
- **How it showed:** the coordinators got new credentials at each start. After a restore, a `Client` that was created
  before the operator saw version 40 read version 5 without an error.
- **Cause:** a client read the position file only when it was created.
- **Fix:** it reads the file before each request.
- **Test:** `tests/transport/test_operator_position.py`.
- **Cost:** One read of a small file for each request.
