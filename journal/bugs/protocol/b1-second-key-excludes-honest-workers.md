# B1: a worker with two keys got every honest worker excluded

**Found by:** an independent test with bad machines.

**How it showed:** All 24 honest workers were excluded, and the attacker was not.

**Cause:** The relay and the leader checked a part against different keys of one name.

**Fix:** A name has one valid key, relays are never excluded, and every exclusion passes `check_proof`. The
original case now excludes nobody, and the old key is dismissed.

**Test:** `protocol/test_bad_machines.py::test_wrong_parts_under_a_second_key_are_dropped_and_blame_no_relay`;
[final-check.md](../../design/final-check.md) lists the others.

**Cost:** A lying relay only gets probation.
