# ops3-4: a preempted machine never rejoined after its address was reused

**Found by.** Independent test of the operator's tools.

**How it showed.** At each start, `enroll --token` exited 0 and `worker` exited 1 with "replaced".

**Cause.** With existing credentials, `enroll --token` only refreshed the public files.

**Fix.** The server answers 410 to a key of an earlier generation, and the client then redeems its token, under
the usual checks. It keeps the old files until it has the new ones. By reading, a machine that returns at a new
address before its old one is reused keeps its name, and the next machine there is refused while it is connected.

**Test.** `transport/test_repeated_enrollment.py::test_replaced_key_is_renewed_unless_its_name_is_revoked`.

**Cost.** None.
