"""Which penalties the leader reports as a node's own fault."""

import random
import re
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from protocol.protocol_fixtures import create_identity

from gradcode.pki.credentials import Identity
from gradcode.protocol.health.probation import Offense
from gradcode.protocol.health.relay_faults import RelayFaults
from gradcode.protocol.leader.fleet import STORE_DELAY_SECONDS, STORE_REPORT_SECONDS, Fleet

IDENTITY = Identity("worker-0", "worker", "east", "host-0", bytes(32))


def create_relay_faults():
    return RelayFaults(Mock(), SimpleNamespace(spec=Mock(job_id="job"), submitted_at=None), {})


@pytest.fixture
def event_kinds():
    return []


@pytest.fixture
def fleet(event_kinds):
    return Fleet(lambda kind, message: event_kinds.append(kind), create_relay_faults())


def join_worker(fleet):
    member = fleet.add_member(IDENTITY, None)
    member.is_compatible = member.has_synced = True
    return member


def test_worker_that_has_left_is_on_probation_only_if_it_reconnects(fleet, event_kinds):
    fleet.remove_member(join_worker(fleet).name, "gone", "")
    fleet.penalize(IDENTITY.name, Offense.WRONG_CHECKSUM, 1)
    assert event_kinds == []
    assert fleet.get_state(join_worker(fleet), 2) == ("probation", Offense.WRONG_CHECKSUM.value[0])


def test_store_delay_removes_the_blame_but_not_the_penalty(fleet, event_kinds):
    member = join_worker(fleet)
    for now in (0, 1):
        fleet.record_store_delay(member, now)
    fleet.penalize(member.name, Offense.LATE_OWNER, 0)
    assert (event_kinds, fleet.get_state(member, 3)[0]) == (["store_delay"], "syncing")
    assert not fleet.is_dependable(member.name, 3)
    now = 2 + STORE_DELAY_SECONDS
    assert fleet.get_state(member, now) == ("active", "")
    fleet.penalize(member.name, Offense.LATE_MESSAGE, now)
    assert event_kinds == ["store_delay", "probation"]


@pytest.mark.parametrize("is_store_delayed", [False, True])
def test_lateness_is_shown_only_once_a_store_delay_could_have_been_reported(
    fleet, event_kinds, is_store_delayed
):
    member, fleet.has_store, fleet.version = join_worker(fleet), True, 2
    fleet.timings.task.add_sample(0.05)
    for now in (0.3, 0.4):
        fleet.record_task_time(member, 0.3, now)
    fleet.penalize(member.name, Offense.UNCONFIRMED_ERROR, 0.4)
    assert event_kinds == fleet.take_due_events(0.5) == []
    assert fleet.get_state(member, 0.5) == ("active", "")
    if is_store_delayed:
        fleet.record_store_delay(member, 0.5)
    fleet.version, now = 3, 0.5 + STORE_REPORT_SECONDS
    events = [(event.kind, event.version) for event in fleet.take_due_events(now)]
    assert events == ([] if is_store_delayed else [("slow", 2), ("probation", 2)])
    assert fleet.get_state(member, now)[0] == ("syncing" if is_store_delayed else "probation")
    assert member.is_slow != is_store_delayed


def test_a_node_without_heartbeats_is_penalized_too(fleet):
    member = join_worker(fleet)
    fleet.unreachable_names = frozenset({member.name})
    fleet.penalize(member.name, Offense.FALSE_ACCUSATION, 0)
    fleet.unreachable_names = frozenset()
    assert fleet.get_state(member, 60)[0] == "probation"


def test_only_a_slow_worker_is_called_slow_while_the_median_rises():
    messages, generator = [], random.Random(0)
    fleet = Fleet(lambda kind, message: messages.append(message), create_relay_faults())
    members = [fleet.add_member(create_identity(f"worker-{index}"), None) for index in range(100)]
    for step in range(60):
        for member in members:
            seconds = 0.01 * 1.05**step * generator.uniform(0.3, 1.7)
            seconds *= 6 if member.name == "worker-7" else 1
            fleet.timings.task.add_sample(seconds)
            fleet.record_task_time(member, seconds, step)
    assert [member.name for member in members if member.is_slow] == ["worker-7"]
    (message,) = messages
    seconds, median = map(float, re.findall(r"([\d.]+) s\b", message))
    assert message.startswith("worker-7 is slow") and seconds > 2 * median


def test_one_late_shard_does_not_make_a_worker_slow(fleet, event_kinds):
    member = join_worker(fleet)
    fleet.timings.task.add_sample(1.0)
    for now, seconds in enumerate([1.4] * 20 + [10.0, 1.4]):
        fleet.record_task_time(member, seconds, now)
        assert fleet.get_state(member, now) == ("active", "")
    assert event_kinds == []


def test_no_worker_is_called_slow_if_all_slow_down_together(fleet, event_kinds):
    members = [fleet.add_member(create_identity(f"worker-{index}"), None) for index in range(7)]
    for step, seconds in enumerate([0.1] * 100 + [0.4] * 20):
        for member in members:
            fleet.timings.task.add_sample(seconds)
            fleet.record_task_time(member, seconds, step)
    assert event_kinds == []
