"""Which penalties the leader reports as a node's own fault."""

import pytest

from gradcode.pki.credentials import Identity
from gradcode.protocol.leader.fleet import STORE_DELAY_SECONDS, Fleet
from gradcode.protocol.leader.timings import Timings

IDENTITY = Identity("worker-0", "worker", "east", "host-0", bytes(32))


@pytest.fixture
def event_kinds():
    return []


@pytest.fixture
def fleet(event_kinds):
    return Fleet(Timings(1), lambda kind, message: event_kinds.append(kind))


def join_worker(fleet):
    member = fleet.add_member(IDENTITY, None)
    fleet.admit_worker(member)
    fleet.record_acknowledgement(member)
    return member


def test_worker_that_has_left_is_on_probation_only_if_it_reconnects(fleet, event_kinds):
    fleet.remove_member(join_worker(fleet).name)
    fleet.add_penalty(IDENTITY.name, 1, 2, "it was late")
    assert event_kinds == []
    assert fleet.get_state(join_worker(fleet), 2) == ("probation", "it was late")


def test_store_delay_removes_the_blame_but_not_the_penalty(fleet, event_kinds):
    member = join_worker(fleet)
    for now in (0, 1):
        fleet.record_store_delay(member, now)
    fleet.add_penalty(member.name, 2, 2, "it was late")
    assert (event_kinds, fleet.get_state(member, 3)[0]) == (["store_delay"], "syncing")
    assert fleet.find_unreliable_names(3) == {member.name}
    now = 2 + STORE_DELAY_SECONDS
    assert fleet.get_state(member, now) == ("active", "")
    fleet.add_penalty(member.name, now, 1, "it was late")
    assert event_kinds == ["store_delay", "probation"]
