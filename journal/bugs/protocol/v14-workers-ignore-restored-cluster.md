# V14: running workers ignored a restored cluster

**Found by.** Independent test of the operator's tools.

**How it showed.** After a restore the term fell from 4 to 2, and a new job stayed at version 0.

**Cause.** A node kept the highest term while any connection to that coordinator existed. A relay's
denylist had the same mistake, with the count of readmissions.

**Fix.** A term counts only while the connection that announced it lasts. A relay uses the whole
denylist of the current leader.

**Test.** `tests/transport/test_stale_coordinators.py`:
`test_node_follows_a_restored_cluster_with_a_lower_term`,
`test_relay_uses_the_denylist_of_each_new_leader`.

**Cost.** None measured.
