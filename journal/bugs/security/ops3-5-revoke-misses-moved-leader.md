# ops3-5: `revoke` with a restored authority did not reach a leader that had moved

**Found by.** Independent test of the operator's tools.

**How it showed.** `revoke` exited 1 with "the cluster is unavailable", though all three coordinators voted.

**Cause.** It merged with the cluster only for an unknown name, so it dialed the backup's address.

**Fix.** It always merges first.

**Test.** `cli/test_revocation.py::test_restored_authority_learns_the_address_of_the_leader_from_a_follower[True]`.

**Cost.** Two more requests for each `revoke`.
