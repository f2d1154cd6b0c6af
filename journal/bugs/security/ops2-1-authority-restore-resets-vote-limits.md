# ops2-1: a restored authority forgot the votes of tokens

**Found by.** Independent test of the operator's tools.

**How it showed.** A `--per-address 9` token enrolled nine workers from one address. After a restore of
`authority/`, the next token admitted nine more, and 14 of them got a forged version saved.

**Cause.** The limit of an address, the ranks and the limit of tokens without `--network` counted only
the files of `authority/`, not the names that it merges from the cluster. The cluster also learned of a
new name only with the next merge.

**Fix.** The server stores a new name in the cluster before it returns the certificate. All three limits
count the names that only the cluster knows. Their token and their order are lost, so each counts as
enrolled without `--network`, and gets the highest of the lost ranks that is left.

A token of the backup also had the backup's `--count` again, even if it was withdrawn. Its use count is now
the generation of the name `gradcode-token-DIGEST`, so it is stored and merged like a key generation, and only
grows. A directory that has created a token, or has had its grant during a merge, reports it with a count of 2^62
once the grant is deleted. Another copy of the authority does not, since it may never have had the grant.

A deletion runs no code, so it was lost if no merge followed it. `gradcode withdraw` now stores a typed record in
the cluster, or fails ([design](../../design/revocation-records.md)).

**Test.** `tests/transport/test_restored_authority.py`, and
`tests/cli/test_revocation.py::test_restored_authority_counts_the_last_enrolled_worker`.

**Cost.** One write to the cluster's log for each new name. Concurrent enrollments share writes:
under the server's lock, 480 of them took 60 s, the client's timeout.
A second write for each use of a token, and one name in the log for each used or withdrawn token.
