"""Decides when an attempt that makes no progress is given up. Pure functions."""

from dataclasses import dataclass

from gradcode.protocol.dispatch_messages import Blockage
from gradcode.protocol.leader.planner import Placement
from gradcode.protocol.leader.step import Step
from gradcode.protocol.timing import compute_timeout

# A dispatcher repeats the report of a blockage more often than this, while it lasts.
BLOCKAGE_SECONDS = 0.5
# A phase is stuck after this multiple of the longest time that honest workers should need.
STUCK_FACTOR = 2
MIN_UNREACHABLE_SECONDS = 0.5  # Between two attempts that are refused for lost heartbeats.
# Slow steps may mean overloaded machines, whose heartbeats are late. They get up to a step more.
MAX_CONFIRMATION_SECONDS = 4.0
# Workers without the update are at fault after this multiple of the median group's duration.
UNREADY_FACTOR = 3
MAX_OUTAGE_RETRY_SECONDS = 4.0  # No multiple of a latency, which a slow store inflates.
OUTAGE_PREFIX = "the dataset's store is unavailable"


@dataclass(frozen=True)
class Stall:
    reason: str
    is_refusal: bool = False  # Otherwise the step waits.
    needs_backoff: bool = False  # The next attempt has the same workers.


def find_unreachable_group(step: Step, backoff_factor: int, now: float) -> int | None:
    """Return a group that has lost more nodes to a partition than its hedges can replace."""
    attempt, coding = step.attempt, step.attempt.spec.config.coding
    timings, timeout = attempt.fleet.timings, MAX_CONFIRMATION_SECONDS
    if timings.has_samples("step"):
        timeout = min(timeout, timings.latencies.step - MIN_UNREACHABLE_SECONDS)
    names = {n for n, since in attempt.fleet.unreachable_since.items() if now - since >= timeout}
    if not names or now - attempt.started_at < MIN_UNREACHABLE_SECONDS * backoff_factor:
        return None
    for group, placed in enumerate(attempt.groups):
        is_lost = len(names.intersection(placed.by_name)) > coding.max_stragglers + coding.max_liars
        lost_relay_count = sum(relay.name in names for relay in placed.relays)
        if (is_lost or lost_relay_count > max(1, len(placed.relays) / 4)) and step.awaits_workers(
            group
        ):
            return group
    return None


def judge_partition(step: Step, group: int, placement: Placement | str) -> Stall | None:
    if isinstance(placement, str):
        return Stall(placement)
    old, new = step.attempt.groups[group], placement.groups[group]
    lost_names = step.attempt.fleet.unreachable_since.keys()
    if (old.members, old.relays) == (new.members, new.relays) or lost_names & new.by_name.keys():
        return None
    return Stall(f"the heartbeats of too many nodes of group {group} have stopped", True, True)


def judge_blockage(
    step: Step, placement: Placement | str, backoff_factor: int, now: float
) -> Stall | None:
    """placement is the one that a new attempt would get."""
    attempt = step.attempt
    blocked = _find_blockages(step, now)
    if not blocked:
        return None
    if isinstance(placement, str):
        return Stall(placement)
    group, blockage = next(iter(blocked.items()))
    reason = (
        f"group {group} has too few replies: {len(blockage.missing_names)} of its "
        f"{len(attempt.groups[group].members)} workers are late or gone "
        f"({', '.join(blockage.missing_names)})"
    )
    timeout = attempt.fleet.timings.latencies.stall_timeout * backoff_factor
    if step.verifier.outage:
        reason = describe_outage(step.verifier.outage)
        timeout = min(timeout, MAX_OUTAGE_RETRY_SECONDS)
    if any(
        placement.groups[group].members != attempt.groups[group].members
        # A further worker would wait for the same update.
        and not (
            other.awaits_update and placement.groups[group].by_name.keys() >= {*other.missing_names}
        )
        for group, other in blocked.items()
    ):
        return Stall(reason, is_refusal=True)
    is_final = any(blockage.is_final for blockage in blocked.values())
    is_due = is_final and now - attempt.started_at > timeout
    return Stall(reason, is_refusal=is_due, needs_backoff=is_due)


def lacks_signers(step: Step, now: float) -> bool:
    """Return whether audits are overdue, and too few workers are left to finish them."""
    fleet, coding = step.attempt.fleet, step.attempt.spec.config.coding
    return (
        step.phase == "auditing"
        and len(fleet.workers) < coding.signer_count
        and now - step.milestones["fingerprints"] > fleet.timings.latencies.step
    )


def measure_stuck_seconds(step: Step, backoff_factor: int, now: float) -> float:
    """Return for how long no phase has finished, or 0 if honest workers may need that long."""
    attempt, timings = step.attempt, step.attempt.fleet.timings
    spec, latencies = attempt.spec, timings.latencies
    # A group cannot start before it has the update.
    unready_times = [at for blockage, at in step.blockages.values() if blockage.awaits_update]
    idle_seconds = now - max([attempt.started_at, *step.milestones.values(), *unready_times])
    if idle_seconds < latencies.stall_timeout:
        return 0.0
    copy_count = spec.code.holder_count + spec.config.coding.signer_count
    awaited_count = sum(map(step.awaits_workers, range(len(attempt.groups))))
    if 0 < awaited_count == len(_find_blockages(step, now)):
        copy_count = 0  # Workers with a long queue would still report shards.
    backlog = 4 + copy_count * spec.shard_count / max(1, len(attempt.fleet.workers))
    timeout = latencies.stall_timeout + backlog * latencies.shard
    timeout += compute_timeout(latencies.part, 8)
    if any(group.relays for group in attempt.groups):
        timeout += timings.relay.get_timeout(3)
    return idle_seconds if idle_seconds > STUCK_FACTOR * backoff_factor * timeout else 0.0


def list_isolated_names(step: Step, now: float) -> list[str]:
    """Return the workers that block their groups while some other group has no such fault.

    A dispatcher does not penalize a whole group, since it cannot rule out a common cause.
    """
    blockages = [b for b, at in step.blockages.values() if now - at < BLOCKAGE_SECONDS]
    if step.verifier.outage or len(blockages) == len(step.attempt.groups):
        return []
    return [name for blockage in blockages for name in blockage.missing_names]


def list_unready_names(step: Step, now: float) -> list[str]:
    """Return the workers that lack the update long after most groups have sent their messages."""
    attempt, times = step.attempt, sorted(step.collection.relays.decodable_at.values())
    index = len(attempt.groups) // 2
    if len(times) <= index:
        return []
    if now - attempt.started_at < UNREADY_FACTOR * (times[index] - attempt.started_at):
        return []
    return [name for b in _list_update_blockages(step, now) for name in b.missing_names]


def _find_blockages(step: Step, now: float) -> dict[int, Blockage]:
    return {
        group: blockage
        for group, (blockage, reported_at) in step.blockages.items()
        if now - reported_at < BLOCKAGE_SECONDS and step.awaits_workers(group)
    }


def _list_update_blockages(step: Step, now: float) -> list[Blockage]:
    blockages = step.blockages.values()
    return [b for b, at in blockages if b.awaits_update and now - at < BLOCKAGE_SECONDS]


def describe_outage(detail: str) -> str:
    return detail if detail.startswith(OUTAGE_PREFIX) else f"{OUTAGE_PREFIX}: {detail}"
