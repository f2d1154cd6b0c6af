# `status`, `jobs` and `submit` did not merge the authority's records

- **Found by:** an independent test of the operator's tools.
- **How it showed:** a key was replaced while the coordinators were down. After their restart and those three
  commands, the old key joined a job.
- **Cause:** a client merged only after status 428, although the manual promises a merge from every command beside
  `authority/`.
- **Fix:** such a client merges once, after its first reply. A failed merge fails no request. The warning of `enroll`
  names the command to run. A later test found that it never merged after `revoke operator`, so a refusal now counts as a
  reply (`test_client_merges_although_its_operator_is_revoked`).
- **Test:** `test_client_beside_the_authority_merges_once` in `tests/transport/test_replaced_keys.py`.
- **Cost:** Each such command reads and verifies the authority's records, and sends two more requests. An independent test
  measured 0.18 s more for each night of 480 enrollments. So a command leaves the merge to a running `enroll-server`, which
  holds a lock (`test_client_leaves_the_merge_to_a_running_server` in `tests/cli/test_enroll_server.py`).
