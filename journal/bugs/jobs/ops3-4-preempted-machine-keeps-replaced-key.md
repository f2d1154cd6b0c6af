# ops3-4: a preempted machine never rejoined after its address was reused

**Found by.** Independent test of the operator's tools.

**How it showed.** At each start, `enroll --token` exited 0 and `worker` exited 1 with "replaced".

**Cause.** With existing credentials, `enroll --token` only refreshed the public files.

**Fix.** The server answers 410 to a key of an earlier generation, and the client then redeems its token, under
the usual checks. It keeps the old files until it has the new ones.

**A machine that moves.** One that returns at a new address keeps its name, and the next machine at the old address
was refused while it was connected. The server now notes from which address each key last asked for the public files.
At first the newcomer then replaced the moved machine's key, which ended a healthy worker; a review of the changed tests
reported that regression. Now the two addresses exchange their names, and a signed record keeps the exchange through a
restore. A new name for each newcomer would give a holder of two addresses any number of votes. Enrolling again at each
new address would use up `--count` behind a NAT with several addresses. After a restart of the server, the newcomer is
refused as in 0.4.0, until the moved machine's next `enroll --token`. The tests are
`test_machine_enrolls_at_the_previous_address_of_a_connected_one` and the three after it.

**Test.** `transport/test_repeated_enrollment.py::test_replaced_key_is_renewed_unless_its_name_is_revoked`.

**Cost.** None.
