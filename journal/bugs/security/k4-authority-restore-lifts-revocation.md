# K4: a restored authority lifted the revocation of a coordinator

**Found by.** Independent test of the operator's tools.

**How it showed.** `enroll --token` replaced a worker's `ca.pem` with one from before
`replace-coordinator`. `revoke` refused names that were enrolled after the backup.

**Cause.** The authority's files were taken for the newest.

**Fix.** A machine keeps its `ca.pem` unless the new one has all its revocations. The authority merges
signed revocation lists from the credentials beside it and from the leader. The cluster stores every
enrolled name with its key generation, and the authority takes them back.

**Test.** `tests/cli/test_revocation.py`:
`test_restored_authority_lifts_no_revocation_of_a_coordinator`,
`test_enrollment_outlives_the_default_operator_and_a_restored_authority`.

**Cost.** The key stream has an item for every enrolled name, not only for those that enrolled twice.
