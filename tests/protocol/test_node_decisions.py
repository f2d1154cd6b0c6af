"""What the nodes derive from their sessions and offers, without a network."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from simulation.schedule import Schedule

from gradcode.nodes.coordinator.node import Coordinator
from gradcode.nodes.worker.node import Worker
from gradcode.protocol.messages import JobOffer
from gradcode.storage.handover import decide_handover
from gradcode.storage.messages import Health


def measure_health(worker_count, relay_count):
    sessions = {
        f"{role}-{index}": Mock(
            silent_seconds=0,
            connection=Mock(peer=Mock(role=role), read_retransmission_count=lambda: 0),
        )
        for role, count in (("worker", worker_count), ("relay", relay_count))
        for index in range(count)
    }
    spec = Schedule(group_count=1).create_spec()
    coding = replace(spec.config.coding, max_colluders=10)
    spec = replace(spec, config=replace(spec.config, coding=coding))
    job = SimpleNamespace(state="running", spec=spec)
    node = Mock(control=Mock(job=job), _sessions=SimpleNamespace(by_name=sessions))
    counts = Coordinator._measure_workload(node)._asdict()
    del counts["is_prepared"]
    return Health(**counts)


@pytest.mark.parametrize(("worker_count", "expected"), [(0, True), (1, True), (4, False)])
def test_relays_do_not_keep_the_lease_with_a_leader_that_lacks_workers(worker_count, expected):
    followers = dict.fromkeys("bc", measure_health(10, 3))
    assert bool(decide_handover("a", measure_health(worker_count, 3), followers)) is expected


@pytest.mark.parametrize(
    ("changes", "is_kept"), [({"rate_reductions": (5,)}, True), ({"job_id": "other"}, False)]
)
def test_a_worker_keeps_its_byte_counts_only_through_a_rate_reduction(changes, is_kept):
    async def offer_specs():
        spec, worker = Schedule().create_spec(), Worker(Mock())
        worker._inputs, worker._join_job = Mock(), lambda *_: asyncio.sleep(0)
        worker._handle_offer(JobOffer(1, spec))
        worker._version_bytes[6] = 100
        worker._handle_offer(JobOffer(1, None))
        worker._handle_offer(JobOffer(1, replace(spec, **changes)))
        return worker._version_bytes[6]

    assert asyncio.run(offer_specs()) == 100 * is_kept
