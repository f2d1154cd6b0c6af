# core5-1: a revoked worker got every input blob after a recovery with data loss

**Found by.** Independent test of the core.

**How it showed.** A backup from before `revoke worker-0` was restored with `--accept-data-loss` and new
credentials directories. Operators were locked out, but the worker got a session and the job's inputs.

**Cause.** Of four denial predicates, only the API's waited for the authority.

**Fix.** `find_denial` decides for requests, sessions and blobs
([design](../../design/revocation-records.md)). A node's connection waits without a session until the
authority has merged. A session from before the replica's recovery is suspended too.

**Test.** `tests/transport/test_node_authorization.py`:
`test_each_blob_request_is_authorized_by_the_current_log` and
`test_session_waits_until_the_authority_has_merged`.

**Cost.** Workers join only after the merge.
