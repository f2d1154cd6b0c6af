"""Saves resume if a firewall drops a coordinator's packets by port, direction or size."""

import asyncio
import shutil
import time
from contextlib import ExitStack

import pytest
from history.namespaces import can_create_namespaces
from storage.namespace_cluster import NamespaceCluster
from storage.process_history import ProcessHistory, list_others

pytestmark = [
    pytest.mark.long,
    pytest.mark.skipif(
        not (can_create_namespaces() and shutil.which("nft")),
        reason="needs CAP_SYS_ADMIN, iproute2 and nftables",
    ),
]
RECOVERY_TIMEOUT_S = 20
FAULTS = {
    "large_outgoing": ["ip saddr {host} meta length > 1400"],
    "large_incoming": ["ip daddr {host} meta length > 1400"],
    "storage_port": ["ip saddr {host} tcp dport {storage_ports}"],
    # A heartbeat is smaller than this, and a commit is larger.
    "large_outgoing_etcd": ["ip saddr {host} tcp sport {etcd_ports} meta length > 600"],
}


@pytest.fixture
def cluster(tmp_path):
    with ExitStack() as exit_stack:
        yield NamespaceCluster(tmp_path, exit_stack)


@pytest.mark.parametrize("fault", FAULTS)
async def test_leader_with_a_partial_fault_is_replaced_once(cluster, fault):
    history = ProcessHistory(cluster)
    await history.start(0, 1, 2)
    leader = await history.wait_until_healthy()
    for _ in range(20):  # Raft leadership follows the lease meanwhile.
        await history.wait_for_event("save")
    cluster.drop_packets(leader, FAULTS[fault])
    failed_at = time.monotonic()
    async with asyncio.timeout(RECOVERY_TIMEOUT_S):
        save = await history.wait_for_event("save", list_others(leader))
    while time.monotonic() - save["end"] < 5:  # A suspended etcd member returns meanwhile.
        await history.wait_for_event("save", [save["replica"]])
    await history.kill(leader)
    await history.wait_for_event("save")
    (lead,) = [event for event in history.list_events("lead") if event["end"] > failed_at]
    print(f"first save after {save['end'] - failed_at:.1f} s: {lead['reason']}")
    cluster.drop_packets(leader, [])
    await history.start(leader)
    await history.check_history()
