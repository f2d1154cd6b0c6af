# A restored authority forgot the role, the site and the token of a name

- **Found by:** an independent test of credentials.
- **How it showed:** after a restore of `authority/`, a token of 2 admitted 4 addresses, an address moved to another
  site, and a worker's name was also enrolled as an operator.
- **Cause:** the cluster's records had only the name and each token's count. An enrolled name was taken for one that
  this token had counted.
- **Fix:** the value of an `enrolled_name` record is a digest of the role, site and host, which `register_name`
  compares. A `token_node` record says that a token has counted a node. A merge derives both for earlier enrollments.
  Counting every unknown node again would refuse a preempted machine of a full token.
- **Test:** `test_restore_counts_an_address_that_another_token_has_enrolled` and
  `test_restore_keeps_the_role_site_and_host_of_a_name` in `tests/transport/test_restored_authority.py`.
- **Cost:** One more record for each node of a token, of a kind that 0.4.0 cannot read. A name that only 0.4.0 has
  recorded, and that the backup lacks, has no digest to compare.
