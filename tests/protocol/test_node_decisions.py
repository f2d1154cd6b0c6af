"""What the nodes derive from their sessions and offers, without a network."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from protocol.protocol_fixtures import create_identity
from simulation.cluster import Simulation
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


def create_worker(credentials):
    worker = Worker(credentials)
    worker._environment = Mock(executors={"gradient": None})
    worker._inputs, worker.fetcher, worker.send_frame = Mock(), Mock(), Mock()
    return worker


async def load_job(worker, spec, simulation):
    worker._handle_offer(JobOffer(1, None))
    worker._handle_offer(JobOffer(1, spec, simulation.probe_scales.tobytes()))
    await worker._job_task
    return worker._core


@pytest.mark.parametrize(
    ("changes", "is_kept"),
    [
        ([{"rate_reductions": (5,)}], True),
        ([{}], True),
        ([{"job_id": "other"}], False),
        ([{"job_id": "other"}, {}], True),
    ],
    ids=["rate reduction", "resume", "other job", "resume after another job"],
)
def test_a_worker_keeps_the_byte_counts_of_each_job(changes, is_kept, monkeypatch):
    simulation = Simulation(Schedule())
    monkeypatch.setattr("gradcode.nodes.worker.node.create_task", lambda *_: simulation.job.task)

    async def offer_specs():
        worker = create_worker(Mock(identity=create_identity("worker-0")))
        (await load_job(worker, simulation.spec, simulation)).version_bytes[6] = 100
        specs = [replace(simulation.spec, **item) for item in changes]
        cores = [await load_job(worker, spec, simulation) for spec in specs]
        return cores[-1].version_bytes[6]

    assert asyncio.run(offer_specs()) == 100 * is_kept


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="byte counts are only in memory")
def test_restart_does_not_renew_the_budget_of_a_worker(tmp_path, monkeypatch):
    simulation = Simulation(Schedule())
    monkeypatch.setattr("gradcode.nodes.worker.node.create_task", lambda *_: simulation.job.task)
    credentials = Mock(identity=create_identity("worker-0"), directory=tmp_path)

    async def restart_worker():
        core = await load_job(create_worker(credentials), simulation.spec, simulation)
        core.version_bytes[1] = simulation.spec.byte_budget
        return await load_job(create_worker(credentials), simulation.spec, simulation)

    assert asyncio.run(restart_worker()).version_bytes[1] == simulation.spec.byte_budget
