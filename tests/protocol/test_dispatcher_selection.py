"""The leader avoids a dispatcher that answers it but does not reach the workers."""

from protocol.protocol_fixtures import RecordingEnvironment, create_identity
from simulation.schedule import Schedule

from gradcode.protocol.dispatch_messages import DispatcherStatus, Ping
from gradcode.protocol.group.service import DispatcherService
from gradcode.protocol.leader.dispatchers import Dispatchers
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.leader.planner import GroupPlacement, Placement
from gradcode.protocol.messages import LEADER

NAMES = tuple(f"w{index}" for index in range(8))


def create_dispatchers():
    """Return them with a function that advances the time and selects the group's dispatcher."""
    environment = RecordingEnvironment()
    dispatchers = Dispatchers(environment, Schedule().create_spec())
    dispatchers.add_dispatcher("near", "site-0")
    dispatchers.add_dispatcher("far", "site-1")
    dispatchers.handle_message("far", DispatcherStatus(None, NAMES))
    members = tuple(Member(create_identity(name), None) for name in NAMES)
    placement = Placement([GroupPlacement("site-0", members, (), ())], [])

    def select_dispatcher(elapsed_seconds=0.0):
        environment.now += elapsed_seconds
        return dispatchers.select_dispatchers(placement, environment.now)[0]

    return dispatchers, select_dispatcher


def test_a_dispatcher_that_loses_most_of_its_group_is_replaced():
    dispatchers, select_dispatcher = create_dispatchers()
    dispatchers.handle_message("near", DispatcherStatus(None, NAMES))
    assert select_dispatcher() == "near"
    dispatchers.handle_message("near", DispatcherStatus(None, NAMES[:4]))
    assert not dispatchers.lost_names
    dispatchers.handle_message("near", DispatcherStatus(None, NAMES[:3]))
    assert dispatchers.lost_names == {"near"}
    assert select_dispatcher() == "far"


def test_the_leader_stands_in_only_briefly_for_a_dispatcher_that_no_worker_reaches():
    _, select_dispatcher = create_dispatchers()
    assert [select_dispatcher(1.1) for _ in range(5)] == [LEADER] * 4 + ["far"]


def test_a_dispatcher_reports_silent_nodes_as_not_attached():
    environment = RecordingEnvironment()
    service = DispatcherService(environment)
    for name in NAMES:
        service.handle_attach(name)
    for silent_names, expected in ((NAMES[2:], NAMES[:2]), (NAMES[2:], None), ((), NAMES)):
        service.set_silent_names(frozenset(silent_names))
        service.handle_leader_message(Ping(1.0))
        assert environment.take_frames() == [(LEADER, DispatcherStatus(1.0, expected))]
