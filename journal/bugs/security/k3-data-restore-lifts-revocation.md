# K3: a restored data directory lifted a revocation

**Found by.** Independent test of the operator's tools.

**How it showed.** After a restore, an operator who was revoked after the backup could submit jobs.

**Cause.** Nothing applied `authority/revoked/` again, and the coordinators kept revocations only in
the directories that were restored.

**Fix.** The control state names the last recovery with data loss after which the authority has merged
its revocations. Until that is the current one, the API serves only the authority's own identity and the
queue waits. A client beside `authority/` merges by itself, and `enroll-server` does so every 5 s.

That left a restore without `--accept-data-loss`, which looks like a reboot, and a revocation that never
reached the authority. So each coordinator also copies the saved revoked names into its credentials
directory. It refuses those operators, and the leader stores the names of all three copies again.

On Kubernetes those copies end with the pod. So a replica now detects that its database is a copy, and
every founding without two intact disks waits for the authority
([design](../../design/revocation-records.md)).

**Test.** `tests/cli/test_revocation.py::test_restored_data_directory_serves_no_revoked_operator`, and
`tests/cli/test_revoked_identities.py`. With every copy lost:
`tests/storage/test_restored_revocations.py::test_restore_without_accept_data_loss_serves_no_revoked_operator`.

**Cost.** After a recovery with data loss, operators on other machines wait for one command on the
authority's machine. Each revocation writes one small file on each coordinator.
