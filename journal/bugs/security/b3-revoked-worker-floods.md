# B3: a revoked worker stopped all saves

**Found by:** an independent test with bad machines.

**How it showed:** No version was saved, and the leader grew to 2 GB.

**Cause:** A revoked identity kept its connection, and one decoder served all roles.

**Fix:** Denied identities are disconnected, each role has a decoder, and each identity has
[quotas](../../design/quotas.md). In one run of each original flood, the job made 3.10 and 2.70 versions a second, against
3.08 and 3.06 before it. The leader grew by at most 7 MiB.

**Test:** `transport/test_sessions.py::test_message_of_another_role_closes_the_connection`,
`transport/test_relay_access.py::test_relay_disconnects_only_the_names_of_its_denylist` and
`transport/test_admission.py`.
