# ops4-5: after a restore of the authority, a revoked fixed machine enrolled with a token

**Found by.** Independent test of the operator's tools.

**How it showed.** The machine of the revoked `worker-17` joined as `worker-127-0-0-1`.

**Cause.** Only `authority/issued/` had the host of a fixed machine.

**Fix.** Each merge also stores the name `gradcode-host-DIGEST`, of a fixed machine's name and IP address. A restored
authority gets it back, and the enrollment looks for it with each barred name and the requester's address.

**Test.** `transport/test_restored_authority.py::test_restore_keeps_the_address_of_a_barred_fixed_machine`.

**Cost.** One more name in the log for each fixed machine with an IP address as its host. A process that merges reads
each file of `issued/` once.
