"""Recovery and election rules as pure functions. docs/storage.md explains each rule."""

from collections.abc import Sequence
from enum import Enum, auto
from typing import NamedTuple

from gradcode.common.hashing import compute_object_digest
from gradcode.storage.mark import Mark
from gradcode.storage.messages import Status

MAJORITY = 2
# A member that is linked to both peers, but has no etcd quorum, is replaced after this time.
STUCK_MEMBER_TIMEOUT_S = 30.0
LEASE_DURATION_S = 3.0
# Of the lease duration, etcd must have had a quorum for this long: the leader could renew.
MIN_OBSERVED_S = 1.5
MIN_OBSERVED_AFTER_EXIT_S = 0.5
# The lease of a leader that answers no request either, while a job waits for it.
UNRESPONSIVE_LEASE_DURATION_S = 2.0


class DiskState(Enum):
    CURRENT = auto()  # The etcd member may resume.
    UNVERIFIED = auto()  # Probably complete, but the etcd member may not resume.
    INCOMPLETE = auto()  # Acknowledged writes are missing.


class Action(Enum):
    WAIT = auto()
    SERVE = auto()
    JOIN = auto()  # Copy the data, then become a new member of the peers' etcd cluster.
    FOUND = auto()  # Copy the data, then start a new etcd cluster with both peers.
    DISCARD = auto()  # Give up the etcd member.


class DiskAssessment(NamedTuple):
    state: DiskState
    reason: str


class Decision(NamedTuple):
    action: Action
    reason: str


def assess_disk(disk: Mark, is_complete: bool, mark: Mark | None) -> DiskAssessment:
    """Compare the summary of the data directory with the high-water mark."""
    if not is_complete:
        return DiskAssessment(DiskState.INCOMPLETE, "the data directory is empty or incomplete")
    if mark is None:
        return DiskAssessment(DiskState.UNVERIFIED, "there is no high-water mark on this host")
    if disk.write_count < mark.write_count:
        return DiskAssessment(
            DiskState.INCOMPLETE,
            f"the data directory is old: it has {disk.write_count} of {mark.write_count} writes",
        )
    identity = (disk.incarnation, disk.etcd_identity)
    if not disk.etcd_identity or identity != (mark.incarnation, mark.etcd_identity):
        return DiskAssessment(DiskState.UNVERIFIED, "etcd's directory is absent or a copy")
    return DiskAssessment(DiskState.CURRENT, "the data directory matches the high-water mark")


def compute_generation(statuses: Sequence[Status]) -> str:
    """Return the name of the etcd cluster that these incarnations would found together."""
    return compute_object_digest(sorted(status.incarnation for status in statuses))[:32]


def list_histories(statuses: Sequence[Status]) -> list[str]:
    return sorted({status.history for status in statuses if status.has_data and status.history})


def has_intact_majority(statuses: Sequence[Status]) -> bool:
    """Return whether the disks prove that a founding loses no saved entry."""
    intact_count = sum(status.is_complete and not status.is_copy for status in statuses)
    return intact_count >= MAJORITY and not any(status.accept_data_loss for status in statuses)


def is_founding_needed(peers: Sequence[Status]) -> bool:
    """Return whether a peer has given up its member, and no peer has a quorum."""
    return not all(peer.generation for peer in peers) and not any(peer.has_quorum for peer in peers)


def is_quorum_expected(peers: Sequence[Status]) -> bool:
    """Return whether both peers answer, and neither withholds its reserve."""
    return len(peers) == MAJORITY and not any(peer.is_reserve_withheld for peer in peers)


def decide_founding(statuses: Sequence[Status]) -> Decision:
    """Decide whether the three replicas together certainly hold every saved entry."""
    if len(list_histories(statuses)) > 1:
        return Decision(
            Action.WAIT,
            "The replicas hold different histories; empty the data directories of the wrong one.",
        )
    incomplete = sorted(status.name for status in statuses if not status.is_complete)
    if len(statuses) - len(incomplete) >= MAJORITY:
        return Decision(Action.FOUND, "Recovering from the highest record of the three replicas.")
    has_data = any(status.has_data for status in statuses)
    if not has_data and any(status.bootstrap for status in statuses):
        return Decision(Action.FOUND, "Creating a new history.")
    if not (has_data or any(status.is_complete for status in statuses)):
        return Decision(Action.WAIT, "No replica holds data, and bootstrap was not requested.")
    if any(status.accept_data_loss for status in statuses):
        return Decision(Action.FOUND, "Recovering what is left, as accept_data_loss allows.")
    return Decision(
        Action.WAIT,
        f"The data directories of {', '.join(incomplete)} are empty or old, so saved entries may "
        "be missing; restore them, or start a replica with accept_data_loss.",
    )


def decide_recovery(own: Status, peers: Sequence[Status], stuck_s: float = 0.0) -> Decision:
    """Decide the next action from the statuses of the reachable peers.

    stuck_s is the time for which etcd has had no quorum, and no faulty link has explained that.
    """
    if own.generation and len(peers) == MAJORITY:
        names = [peer.name for peer in peers if peer.unjoinable_generation == own.generation]
        if names and decide_founding([own, *peers]).action is Action.FOUND:
            return Decision(Action.DISCARD, f"The older etcd of {names[0]} needs a new cluster.")
    if own.generation and own.has_quorum:
        return Decision(Action.SERVE, "Serving as a voting member.")
    if len(peers) < MAJORITY:
        if own.generation:
            return Decision(Action.SERVE, "Waiting for an etcd quorum.")
        return Decision(Action.WAIT, f"Waiting for both peers to recover; {len(peers)} reachable.")
    statuses = [own, *peers]
    generations = {peer.generation for peer in peers}
    founded_generation = compute_generation(statuses)
    founding = decide_founding(statuses)
    if own.generation:
        is_viable = own.generation in {founded_generation, *generations}
        if is_viable and stuck_s < STUCK_MEMBER_TIMEOUT_S:
            return Decision(Action.SERVE, "Waiting for an etcd quorum.")
        if founding.action is Action.WAIT:
            return founding
        return Decision(Action.DISCARD, "The etcd member cannot reach a quorum any more.")
    if generations <= {"", founded_generation} and not any(peer.is_joining for peer in peers):
        return founding
    if len(generations) > 1 or not all(peer.has_quorum for peer in peers):
        if founding.action is Action.WAIT:
            return founding
        return Decision(Action.WAIT, "Waiting for the peers to reach a quorum or to give it up.")
    if own.has_data and own.history not in ("", peers[0].history):
        return Decision(Action.WAIT, "The data directory holds another history; empty it.")
    return Decision(Action.JOIN, "Copying the peers' data to rejoin as a new member.")


def decide_takeover(
    silent_s: float, observed_s: float, has_exited: bool, unanswered_s: float = 0.0
) -> tuple[bool, str]:
    """Decide whether the leader's lease has expired. Safety does not depend on the answer.

    silent_s is the time since the last renewal, and observed_s the part of it in which
    this replica and etcd were running. has_exited is true if the leader's port is closed.
    unanswered_s is the time since its last answer if this replica could continue a running job.
    """
    if has_exited and observed_s >= MIN_OBSERVED_AFTER_EXIT_S:
        return True, "the leader's process has exited"
    is_unresponsive = min(silent_s, unanswered_s) >= UNRESPONSIVE_LEASE_DURATION_S
    if is_unresponsive and observed_s >= MIN_OBSERVED_AFTER_EXIT_S:
        return True, f"the leader has not answered for {unanswered_s:.1f} s"
    if silent_s >= LEASE_DURATION_S and observed_s >= MIN_OBSERVED_S:
        return True, f"the leader has not renewed its lease for {silent_s:.1f} s"
    return False, "the leader's lease is valid"
