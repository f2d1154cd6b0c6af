# H11: suspicions about credentials (open in part)

**Found by:** reading the code and the docs.

**A fixed worker with an old `ca.pem` trusts a revoked coordinator key:** Fixed. The key's holder could answer
at the old address and offer a job, whose code the worker ran. Coordinators now send each worker their signed
revocation list. That alone would not reach a worker that the holder reaches first, so a worker obeys a
connection only after two coordinators, connected at the same time, have sent their lists. The test is
`transport/test_replaced_coordinator.py`. The cost: a worker that reaches only one coordinator cannot join.
Relays and operators, which take no job, still accept the old key until they have the new `ca.pem`, and so does
a worker that meets the old keys of two coordinators.

**An old key stays valid after a name enrolls again:** Fixed for workers and relays with
[B1](b1-second-key-excludes-honest-workers.md). An operator's earlier key is valid until the name is
revoked, as [the docs](../../../docs/security.md#identities) say.

**A reused address is barred:** True, and no fix is possible. The requester chooses everything but its
address, so the barred machine can send the same request as the next tenant.
`readmit` lifts an exclusion, and nothing lifts a revocation.

**The installed etcd is past its end of life:** True, and open. 3.4.16 is still conda-forge's newest build, checked again,
so a coordinator has no later one to install ([etcd-releases.md](../../design/etcd-releases.md)). The expected failure is in the same test file.

**A coordinator that is cut off serves a revoked worker:** Seen in partitions of real processes, and fixed. Its
sessions used the local log. It now sends a requested blob only after a linearizable read of the revocations and
key generations that began after the request arrived; without a quorum the reply is "not found". Waiting
requests share one read. The tests are in `transport/test_node_authorization.py`. The cost: two concurrent etcd
transactions before a reply, at most 50 such reads a second, and no blob from a coordinator without a quorum.
Such a coordinator still accepts the connection, and a relay that is cut off from the leader serves its cache.
That stays open. A relay notices a silent leader only after 10.5 s, and cannot tell a deposed one, so refusing without a
leader would only shorten the window. Closing it takes a quorum read for each request, which the cache exists to avoid.

**Every pod can read the status page:** True, and fixed by a network policy, which was never applied to a
cluster. The test is
`deploy/test_deploy_files.py::test_status_page_of_the_manifests_is_open_only_to_labeled_namespaces`.

**Expected failures:**
`transport/test_relay_access.py::test_relay_without_a_leader_serves_no_cached_blob`,
`transport/test_open_credentials.py::test_handshake_with_an_old_ca_file_refuses_a_replaced_coordinator`,
`transport/test_open_credentials.py::test_new_machine_enrolls_at_the_address_of_a_revoked_one`,
`transport/test_open_credentials.py::test_etcd_that_a_coordinator_installs_is_not_past_its_end_of_life`.
