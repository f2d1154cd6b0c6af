# A damaged installation was imported

- **Found by:** an independent test of security. Reading the code showed the missing `fsync`.
- **How it showed:** after the system's cleanup of `/tmp`, `predict` imported the machine's release of a locked package:
  1,422 for 564. Files that a power loss had emptied were imported too.
- **Cause:** a directory that existed counted as complete.
- **Fix:** an installation lists the digest of each file, and each process compares them before it imports. A damaged
  one is installed again. uv's cache is off, since its files can be damaged in the same ways.
- **Test:** `test_damaged_installation_is_replaced` in `tests/pytorch/test_requirements.py`.
- **Cost:** each process reads the whole installation once, and each new lock downloads all of its wheels.
