"""Partitions between three sites that are 20 ms apart."""

import asyncio
import itertools

import pytest
from storage.process_history import ProcessHistory, list_others
from storage.proxy_network import PROXY_HOST, ProxyNetwork
from storage.replica_cluster import ALL, ReplicaCluster, wait_until

pytestmark = pytest.mark.long
ROUND_TRIP_S = 0.02


@pytest.fixture
def cluster(tmp_path):
    return ReplicaCluster(tmp_path, PROXY_HOST)


async def test_isolated_leader_steps_down_and_catches_up(cluster):
    async with ProxyNetwork(cluster, ROUND_TRIP_S).serve() as network:
        history = ProcessHistory(cluster)
        await history.start(*ALL)
        leader = await history.wait_until_healthy()
        await network.cut([{leader, other} for other in list_others(leader)])
        await history.wait_for_event("save", list_others(leader))
        await wait_until(lambda: history.list_events("lose"))
        await network.cut([])
        assert await history.wait_until_healthy() != leader
        await history.check_history()


async def test_one_cut_link_does_not_change_the_leader(cluster):
    async with ProxyNetwork(cluster, ROUND_TRIP_S).serve() as network:
        history = ProcessHistory(cluster)
        await history.start(*ALL)
        leader = await history.wait_until_healthy()
        for _ in range(10):
            await history.wait_for_event("save")
        await network.cut([{leader, list_others(leader)[0]}])
        for _ in range(40):
            await history.wait_for_event("save")
        await network.cut([])
        await history.check_history()
        assert len(history.list_events("lead")) == 1


async def test_full_partition_heals_into_one_history_with_an_erased_disk(cluster):
    async with ProxyNetwork(cluster, ROUND_TRIP_S).serve() as network:
        history = ProcessHistory(cluster)
        await history.start(*ALL)
        leader = await history.wait_until_healthy()
        await network.cut(list(map(set, itertools.combinations(ALL, 2))))
        await wait_until(lambda: history.list_events("lose"))
        await history.kill(leader)
        cluster.erase_disks(leader)
        await history.start(leader)
        await asyncio.sleep(3)  # The duration of the fault.
        await network.cut([])
        await history.check_history()
