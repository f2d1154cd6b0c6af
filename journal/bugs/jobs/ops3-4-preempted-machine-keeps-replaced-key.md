# ops3-4: a preempted machine never rejoined after its address was reused

**Found by.** Independent test of the operator's tools.

**How it showed.** At each start, `enroll --token` exited 0 and `worker` exited 1 with "replaced".

**Cause.** With existing credentials, `enroll --token` only refreshed the public files.

**Fix.** The server answers 410 to a key of an earlier generation, and the client then redeems its token, under
the usual checks. It keeps the old files until it has the new ones.

**A machine that moves.** One that returns at a new address keeps its name, and the next machine at the old address
was refused while it was connected. The server now notes from which address each key last asked for the public files.
If that is not the name's own, the newcomer replaces the key, and the moved machine enrolls at its new address when its
unit restarts. A restart of the server forgets this until the machine's next start. Enrolling again at each new address
would use up `--count` behind a NAT with several addresses, and replacing any connected key would let two machines behind
one NAT evict each other. The test is `test_machine_enrolls_at_the_previous_address_of_a_connected_one`.

**Test.** `transport/test_repeated_enrollment.py::test_replaced_key_is_renewed_unless_its_name_is_revoked`.

**Cost.** None.
