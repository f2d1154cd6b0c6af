# H11: suspicions about credentials (open in part)

**Found by:** reading the code and the docs.

**A fixed worker with an old `ca.pem` trusts a revoked coordinator key:** Fixed. The key's holder could answer
at the old address and offer a job, whose code the worker ran. Coordinators now send each worker their signed
revocation list. That alone would not reach a worker that the holder reaches first, so a worker obeys a
connection only after two coordinators, connected at the same time, have sent their lists. The test is
`transport/test_replaced_coordinator.py`. The cost: a worker that reaches only one coordinator cannot join.
Relays follow the same rule, and hold the leader's orders until then. A client reads the lists from the responses to
three concurrent pings, before its first request and again after 10 s. At first an operator that reached only one coordinator
was then not served, which an independent test of the core reported as a regression. That coordinator now forwards a peer's
list, signed with the client's nonce; `cli/test_single_reachable_coordinator.py` shows it. A machine that meets the old keys of two coordinators still accepts them: they are a majority.

**An old key stays valid after a name enrolls again:** Fixed for workers and relays with
[B1](b1-second-key-excludes-honest-workers.md). [Operators](../security/operator-keeps-old-key.md) followed later.

**A reused address is barred:** True, and no fix is possible. The requester chooses everything but its
address, so the barred machine can send the same request as the next tenant.
`readmit` lifts an exclusion, and nothing lifts a revocation. [The docs](../../../docs/deployment.md#autoscaled-machines)
promise that bar, and it is all that keeps a revoked holder of a token out.

**The installed etcd is past its end of life:** True, and open. 3.4.16 is still conda-forge's newest build, checked again,
and Debian 12 has 3.4.23, of the same series. So a coordinator has no supported one to install ([etcd-releases.md](../../design/etcd-releases.md)). The expected failure is in the same test file.

**A coordinator that is cut off serves a revoked worker:** Seen in partitions of real processes, and fixed. Its
sessions used the local log. It now sends a requested blob only after a linearizable read of the revocations and
key generations that began after the request arrived; without a quorum the reply is "not found". Waiting
requests share one read. The tests are in `transport/test_node_authorization.py`. The cost: two concurrent etcd
transactions before a reply, at most 50 such reads a second, and no blob from a coordinator without a quorum.
A relay that was cut off served its cache for good. It now answers "not found" once its leader's connection has closed,
which takes 10.5 s of silence, or a heartbeat says that the term has ended. The test is
`transport/test_relay_access.py::test_relay_without_a_leader_serves_no_cached_blob`. Closing that last window takes a
quorum read for each request, which the cache exists to avoid.

**Every pod can read the status page:** True, and fixed by a network policy, which was never applied to a
cluster. The test is
`deploy/test_deploy_files.py::test_status_page_of_the_manifests_is_open_only_to_labeled_namespaces`.

**Expected failures:**
`transport/test_open_credentials.py::test_new_machine_enrolls_at_the_address_of_a_revoked_one`,
`transport/test_open_credentials.py::test_etcd_that_a_coordinator_installs_is_not_past_its_end_of_life`.
