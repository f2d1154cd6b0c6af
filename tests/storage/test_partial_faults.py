"""Saves resume if a firewall drops a coordinator's packets by port, direction or size."""

import asyncio
import shutil
import subprocess
import time
from contextlib import ExitStack, aclosing

import pytest
from history.namespaces import can_create_namespaces
from storage.namespace_cluster import NamespaceCluster
from storage.process_history import ProcessHistory, list_others

from gradcode.pki.credentials import Credentials
from gradcode.storage.etcd_client import EtcdClient
from gradcode.storage.starvation import Starvation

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


async def start_replicas(cluster):
    """Return the history and the leader's index, once the leader's etcd member leads Raft."""
    history = ProcessHistory(cluster)
    await history.start(0, 1, 2)
    leader = await history.wait_until_healthy()
    credentials = Credentials.load(cluster.get_credentials_directory(leader))
    address, status = cluster.addresses[leader], None
    async with aclosing(
        EtcdClient(credentials, address.name, address.host, Starvation())
    ) as client:
        while not status or status.get("leader") != status["header"]["member_id"]:
            await history.wait_for_event("save")
            status = await client.call("maintenance/status", {})
    await history.wait_until_healthy()
    return history, leader


@pytest.mark.parametrize("fault", FAULTS)
async def test_leader_with_a_partial_fault_is_replaced_once(cluster, fault):
    history, leader = await start_replicas(cluster)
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


def read_queued_bytes(cluster, sender, receiver):
    """Return the unacknowledged bytes of each Raft stream, by the receiver's port."""
    command = [*cluster.get_command_prefix(sender), "ss", "-tnH"]
    command += ["sport", "=", str(cluster.addresses[sender].etcd_peer_port)]
    command += ["dst", cluster.get_listen_host(receiver)]
    rows = map(str.split, subprocess.check_output(command, text=True).splitlines())
    return {int(remote.partition(":")[2]): int(size) for _, _, size, _, remote in rows}


async def test_follower_that_rejoins_after_a_power_loss_does_not_end_the_term(cluster):
    history, leader = await start_replicas(cluster)
    follower = list_others(leader)[0]
    cluster.drop_packets(follower, ["ip saddr {host}", "ip daddr {host}"])
    await history.kill(follower)
    cluster.reboot_hosts(follower)
    await history.start(follower)
    term_count, sizes = len(history.list_events("lead")), [0]
    while sizes[-1] < 20_000 or sizes[-1] != sizes[-2]:  # Until a send buffer is full.
        for _ in range(5):
            await history.wait_for_event("save")
        queued_bytes = read_queued_bytes(cluster, leader, follower)
        sizes.append(max(queued_bytes.values()))

    # The rebooted host would reset these connections only at their next retransmission.
    cluster.drop_packets(follower, [f"ip daddr {{host}} tcp dport {port}" for port in queued_bytes])
    outcome = await history.wait_until_healthy(), len(history.list_events("lead"))
    await history.check_history()
    assert outcome == (leader, term_count)
