"""The rules for a coordinator that answers but blocks every save."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from gradcode.storage.decisions import STUCK_MEMBER_TIMEOUT_S
from gradcode.storage.membership import CYCLE_INTERVAL_S, Membership
from gradcode.storage.messages import Status
from gradcode.storage.progress import (
    RaftStall,
    compute_cut_off_delay,
    decide_suspension,
    is_cut_off,
)
from gradcode.storage.raft_monitor import RAFT_SAMPLE_INTERVAL_S, RaftMonitor


@pytest.mark.parametrize(
    ("linked_names", "expected"),
    [
        ({"b": ["c"], "c": ["b"]}, True),
        ({"a": ["b", "c"], "b": ["c"], "c": ["b"]}, True),  # The status of a is old.
        ({"b": ["a", "c"], "c": ["b"]}, False),  # One link suffices for a save.
        ({"a": [], "b": []}, False),  # c is down, and b is starved.
        ({"a": [], "b": [], "c": []}, False),  # No leader could do better.
        ({"b": ["c"], "c": []}, False),
    ],
)
def test_coordinator_is_cut_off_only_if_the_others_are_linked(linked_names, expected):
    assert is_cut_off("a", linked_names) is expected


def test_delay_doubles_with_repeated_terms_up_to_a_limit():
    assert list(map(compute_cut_off_delay, [0, 2, 3, 4, 7, 10_000])) == [2, 2, 4, 8, 64, 64]


@pytest.mark.parametrize(
    ("stall", "has_quorum", "link_count", "expected"),
    [
        (RaftStall(1.5, True), True, 0, True),
        (RaftStall(1.0, True), True, 0, False),
        (RaftStall(60.0, True), False, 1, False),  # One peer is down, and the other is slow.
        (RaftStall(3.5, True), True, 2, False),  # The term may survive a stall of all disks.
        (RaftStall(3.5, True), False, 2, True),
        (RaftStall(0.25, True), False, 2, False),  # It has just been elected.
        (RaftStall(10.0, False), False, 2, False),
        (RaftStall(20.0, False), False, 2, True),
    ],
)
def test_member_is_suspended_only_if_that_can_help(stall, has_quorum, link_count, expected):
    assert (decide_suspension(stall, has_quorum, link_count) is not None) is expected


def test_stall_needs_the_same_raft_leader_and_commit_index():
    monitor, sample_counts = RaftMonitor(), []
    for leader_id, index in ["a1", "a1", "a1", "a2", "a2", "b2", (None, "2"), (None, "2")]:
        status = {"header": {"member_id": "a"}, "leader": leader_id, "raftIndex": index}
        client = SimpleNamespace(call=AsyncMock(return_value=status))
        asyncio.run(monitor.add_sample(SimpleNamespace(client=client, renewed_at=0.0)))
        sample_counts.append(monitor.stall.duration_s / RAFT_SAMPLE_INTERVAL_S)
    assert sample_counts == [0, 1, 2, 0, 1, 0, 0, 0]


@pytest.mark.parametrize(
    ("linked_names", "stall_s", "expects_discard"),
    [(("b", "c"), 0.0, True), (("b",), 0.0, False), (("b", "c"), 5.0, False)],
)
def test_member_without_a_quorum_is_kept_if_a_link_is_faulty(
    monkeypatch, linked_names, stall_s, expects_discard
):
    monkeypatch.setattr("gradcode.storage.membership.EtcdProcess", Mock())
    own, *statuses = (
        Status(name, name, generation="g", is_complete=True, linked_names=linked_names)
        for name in "abc"
    )
    peers = [SimpleNamespace(status=status) for status in statuses]
    membership = Membership(Mock(), Mock(is_damaged=False), peers, *[AsyncMock()] * 7)
    membership.get_status, membership._discard_member = lambda: own, AsyncMock()
    membership._raft_monitor.stall = RaftStall(stall_s)

    async def run_cycles():
        for _ in range(round(2 * STUCK_MEMBER_TIMEOUT_S / CYCLE_INTERVAL_S)):
            await membership.run_cycle()

    asyncio.run(run_cycles())
    assert membership._discard_member.called is expects_discard
