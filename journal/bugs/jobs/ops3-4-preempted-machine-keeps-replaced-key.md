# ops3-4: a preempted machine never rejoined after its address was reused (open in part)

**Found by.** Independent test of the operator's tools.

**How it showed.** At each start, `enroll --token` exited 0 and `worker` exited 1 with "replaced".

**Cause.** With existing credentials, `enroll --token` only refreshed the public files.

**Fix.** The server answers 410 to a key of an earlier generation, and the client then redeems its token, under
the usual checks. It keeps the old files until it has the new ones.

**Still open.** A machine that returns at a new address before its old one is reused keeps its name, and the next
machine there is refused while it is connected. Two fixes were considered, and neither was built. Enrolling it again
at each new address uses up `--count` and the 10 unrestricted workers behind a NAT with several addresses, and leaves
its old key valid. Letting the newcomer replace a connected key lets two machines behind one NAT evict each other. The
expected failure is `test_machine_enrolls_at_the_previous_address_of_a_connected_one`.

**Test.** `transport/test_repeated_enrollment.py::test_replaced_key_is_renewed_unless_its_name_is_revoked`.

**Cost.** None.
