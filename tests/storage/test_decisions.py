"""One test for each recovery and election rule."""

import itertools

import pytest
from msgspec.structs import replace

from gradcode.storage.decisions import (
    STUCK_MEMBER_TIMEOUT_S,
    Action,
    DiskState,
    assess_disk,
    compute_generation,
    decide_recovery,
    decide_takeover,
)
from gradcode.storage.mark import Mark
from gradcode.storage.messages import Status

DISK = Mark("incarnation", 10, "inode")
EMPTY = {"history": "", "has_data": False, "is_complete": False}
MEMBER = {"generation": "old"}
VOTER = MEMBER | {"has_quorum": True}


def create_statuses(*changes):
    default = {"history": "history", "has_data": True, "is_complete": True}
    return [Status(f"r{i}", f"i{i}", **default | change) for i, change in enumerate(changes)]


def decide_action(*changes, stuck_s=0.0):
    own, *peers = create_statuses(*changes)
    return decide_recovery(own, peers, stuck_s).action


@pytest.mark.parametrize(
    ("disk", "is_complete", "mark", "expected"),
    [
        (DISK, True, DISK, DiskState.CURRENT),
        (replace(DISK, write_count=11), True, DISK, DiskState.CURRENT),
        (replace(DISK, write_count=9), True, DISK, DiskState.INCOMPLETE),
        (DISK, False, DISK, DiskState.INCOMPLETE),
        (DISK, True, None, DiskState.UNVERIFIED),
        (replace(DISK, etcd_identity="copy"), True, DISK, DiskState.UNVERIFIED),
        (replace(DISK, incarnation="other"), True, DISK, DiskState.UNVERIFIED),
        (Mark("i", 1, ""), True, Mark("i", 1, ""), DiskState.UNVERIFIED),
    ],
)
def test_member_resumes_only_on_a_disk_that_matches_the_mark(disk, is_complete, mark, expected):
    assert assess_disk(disk, is_complete, mark).state is expected


@pytest.mark.parametrize("peers", [[], [VOTER], [{}], [EMPTY]])
def test_replica_without_a_member_waits_for_both_peers(peers):
    assert decide_action(EMPTY | {"bootstrap": True}, *peers) is Action.WAIT
    assert decide_action({"accept_data_loss": True}, *peers) is Action.WAIT


def test_replica_joins_only_peers_that_have_a_quorum():
    assert decide_action(EMPTY | {"bootstrap": True}, VOTER, VOTER) is Action.JOIN
    assert decide_action({}, VOTER, MEMBER) is Action.WAIT
    assert decide_action({}, MEMBER, {}) is Action.WAIT
    assert decide_action({}, {"is_joining": True}, {}) is Action.WAIT


def test_founding_needs_two_complete_disks():
    assert decide_action({}, {}, EMPTY) is Action.FOUND
    assert decide_action({}, {"is_complete": False}, EMPTY) is Action.WAIT
    assert decide_action({"accept_data_loss": True}, EMPTY, EMPTY) is Action.FOUND


def test_bootstrap_is_explicit_and_never_replaces_data():
    assert decide_action(EMPTY, EMPTY, EMPTY) is Action.WAIT
    assert decide_action(EMPTY, EMPTY, EMPTY | {"bootstrap": True}) is Action.FOUND
    assert decide_action(*[EMPTY | {"bootstrap": True}] * 2, {}) is Action.WAIT


def test_histories_are_never_merged():
    assert decide_action({"history": "other"}, VOTER, VOTER) is Action.WAIT
    assert decide_action({}, {}, {"history": "other"}) is Action.WAIT


def test_founder_follows_peers_only_with_the_same_incarnations():
    generation = {"generation": compute_generation(create_statuses({}, {}, {}))}
    assert decide_action({}, generation, {}) is Action.FOUND
    assert decide_action(generation, {}, {}) is Action.SERVE
    own, *peers = create_statuses({}, generation, {})
    assert decide_recovery(replace(own, incarnation="new"), peers).action is Action.WAIT


def test_member_is_discarded_only_if_recovery_can_follow():
    assert decide_action(MEMBER, {}, EMPTY) is Action.DISCARD
    assert decide_action(MEMBER, EMPTY, EMPTY) is Action.WAIT
    assert decide_action(MEMBER, {}) is Action.SERVE
    assert decide_action(MEMBER, MEMBER, {}) is Action.SERVE
    assert decide_action(MEMBER, VOTER, VOTER, stuck_s=STUCK_MEMBER_TIMEOUT_S) is Action.DISCARD


def test_some_replica_acts_whenever_no_quorum_is_possible():
    for generations in itertools.product(["", "a", "b", "c"], repeat=3):
        if any(generation and generations.count(generation) > 1 for generation in generations):
            continue
        changes = [{"generation": generation} for generation in generations]
        actions = {decide_action(*changes[i:], *changes[:i]) for i in range(3)}
        assert actions & {Action.FOUND, Action.DISCARD}


@pytest.mark.parametrize(
    ("silent_s", "observed_s", "has_exited", "expected"),
    [
        (2.0, 2.0, False, False),  # A stall of the leader.
        (3.0, 3.0, False, True),
        (60.0, 0.3, False, False),  # An outage of etcd, or a pause of the observer.
        (0.6, 0.6, True, True),
        (0.2, 0.2, True, False),  # A firewall rejects connections, but the leader still renews.
    ],
)
def test_lease_expires_only_if_the_leader_could_have_renewed_it(
    silent_s, observed_s, has_exited, expected
):
    assert decide_takeover(silent_s, observed_s, has_exited)[0] is expected
