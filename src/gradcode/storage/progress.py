"""Rules for a coordinator that answers but blocks every save, as pure functions.

Two coordinators are linked while each one's probes, which exceed any MTU, reach the other. Safety
does not depend on the answers (journal/design/leadership-follows-progress.md).
"""

from collections.abc import Collection, Mapping
from typing import NamedTuple

LINK_TIMEOUT_S = 2.0
MIN_CUT_OFF_DELAY_S, MAX_CUT_OFF_DELAY_S = 2.0, 64.0
MIN_RAFT_STALL_S = 1.5  # A Raft leader that no follower answers has stepped down by then.
LINKED_LEADER_STALL_S = 3.0
FOLLOWER_STALL_S = 20.0


class RaftStall(NamedTuple):
    """The etcd member has had the same Raft leader and commit index for duration_s."""

    duration_s: float = 0.0
    is_leader: bool = False


def is_cut_off(name: str, linked_names: Mapping[str, Collection[str]]) -> bool:
    """Return whether the other two coordinators report a link to each other, and none to name."""
    other_names = linked_names.keys() - {name}
    return len(other_names) == 2 and all(
        {other, *linked_names[other]} == other_names for other in other_names
    )


def compute_cut_off_delay(recent_term_count: int) -> float:
    """Return the seconds for which a leader must be cut off before this follower replaces it.

    The doubling bounds the handovers if all links fail intermittently.
    """
    exponent = min(max(recent_term_count - 2, 0), 16)
    return min(MIN_CUT_OFF_DELAY_S * 2**exponent, MAX_CUT_OFF_DELAY_S)


def decide_suspension(stall: RaftStall, has_quorum: bool, link_count: int) -> str | None:
    """Return why the etcd member should stop for a while, or None if it should keep running.

    Raft elects no other leader while heartbeats arrive, even if no entry does. With one link, the
    likelier fault is the other peer's, and the linked peer has no quorum without this member.
    """
    if not stall.is_leader:
        is_stalled = stall.duration_s >= FOLLOWER_STALL_S
        return "it receives heartbeats but no entries" if is_stalled else None
    if link_count == 0 and stall.duration_s >= MIN_RAFT_STALL_S:
        return "it leads Raft without a commit, and large messages reach neither peer"
    # A stall of all disks looks the same, so this waits until the term has ended anyway.
    if link_count == 2 and not has_quorum and stall.duration_s >= LINKED_LEADER_STALL_S:
        return "it leads Raft without a commit, although both peers run"
    return None
