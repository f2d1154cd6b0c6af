"""What a leader does with the jobs and the processes of another release."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace
from protocol.protocol_fixtures import create_identity
from simulation.schedule import Schedule

from gradcode.nodes.coordinator.leader import Leader
from gradcode.nodes.coordinator.sessions import Session
from gradcode.nodes.probe import RELEASE_DIGEST
from gradcode.protocol.messages import RelayAddress
from gradcode.schema.config import CodingConfig
from gradcode.schema.records import ControlState, JobRecord


def create_leader(record):
    replica, leadership = Mock(get_local_head=lambda stream: None, data_loss_id=0), AsyncMock()
    state = ControlState(record)
    return Leader(Mock(), replica, leadership, state, Mock(), Mock(), Mock())


@pytest.mark.parametrize(
    ("audit_count", "probe_checks", "expected_count"),
    [(1, {}, 11), (20, {}, 23), (1, {"gradcode release": RELEASE_DIGEST}, 4)],
    ids=["default_of_0.1.0", "larger_count_of_0.1.0", "set_in_this_release"],
)
def test_a_running_job_of_0_1_0_continues_with_at_least_the_default_count(
    audit_count, probe_checks, expected_count
):
    spec = Schedule().create_spec()
    spec = replace(spec, config=replace(spec.config, coding=CodingConfig(audits=audit_count)))
    started_counts = []

    async def take_over():
        async def start_job(is_takeover):
            started_counts.append(leader.control.saved.job.spec.config.coding.signer_count)

        leader = create_leader(JobRecord(spec, 10, 8, probe_checks=probe_checks))
        leader._start_job = start_job
        await leader._take_over()

    asyncio.run(take_over())
    assert started_counts == [expected_count]


@pytest.mark.parametrize(
    ("is_takeover", "stored_version", "expected_version"),
    [(True, None, 6), (False, None, 6), (False, 3, 3)],
)
@pytest.mark.parametrize("precision", ["int16", "float32"])
def test_switch_to_float32_is_saved_before_the_job_starts(
    is_takeover, stored_version, expected_version, precision
):
    spec = Schedule().create_spec()
    config = replace(spec.config, model=replace(spec.config.model, precision=precision))
    record = JobRecord(replace(spec, config=config, revision=1), 10, 8)
    stored = replace(record, spec=replace(record.spec, first_float32_version=stored_version))
    started_versions = []

    async def continue_job():
        async def start_job(is_takeover):
            started_versions.append(leader.control.saved.job.spec.first_float32_version)

        leader = create_leader(stored)
        leader._start_job = start_job
        leader._replica.get_local_head = {spec.job_id: Mock(index=5)}.get
        leader._standby.get_job = AsyncMock(return_value=Mock(probe_digest="", probe_checks={}))
        leader.events = AsyncMock()
        await (leader._take_over() if is_takeover else leader.submit_job(record, "operator"))

    asyncio.run(continue_job())
    assert started_versions == [expected_version]


@pytest.mark.parametrize("is_used", [True, False])
def test_only_a_relay_of_the_same_release_is_used(is_used):
    async def join_relay():
        leader, connection = create_leader(None), Mock()
        leader._core, leader.events = Mock(), Mock()
        connection.peer.name = "relay-0"
        connection.peer.role = "relay"
        leader.handle_join(
            Session(
                connection,
                RelayAddress("relay-0", "host", 1),
                RELEASE_DIGEST if is_used else "other",
            )
        )
        assert leader._core.handle_join.called == is_used
        assert leader.events.add_event.called != is_used

    asyncio.run(join_relay())


@pytest.mark.parametrize(
    ("release", "expected_state"), [(RELEASE_DIGEST, "active"), ("0.9.0", "incompatible")]
)
def test_an_idle_worker_of_another_release_is_shown_as_incompatible(release, expected_state):
    async def list_nodes():
        leader, connection = create_leader(None), Mock(peer=create_identity("worker-0"))
        leader._sessions.by_name = {"worker-0": Session(connection, None, release)}
        return leader._list_idle_nodes(Mock(nodes=[]))

    (node,) = asyncio.run(list_nodes())
    assert (node.state, release in node.detail) == (expected_state, release != RELEASE_DIGEST)
