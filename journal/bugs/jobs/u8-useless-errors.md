# U8: three errors did not name their cause

**Found by:** an independent test of the commands.

**How it showed:** IPv6 addresses gave only "Connection refused", a full `/dev/shm` no path, and 10,000 future
columns a message of 89,000 characters.

**Cause:** Coordinators listened on IPv4 by default, and the other two errors were passed on as they were.

**Fix:** IPv6 needs no option, the path is named, and the value is shortened.

**Test:** `cli/test_environment.py` and `data/test_typed_tables.py::test_invalid_list_gives_a_short_message`.
