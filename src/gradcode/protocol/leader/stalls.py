"""Decides when an attempt that makes no progress is given up. Pure functions."""

from dataclasses import dataclass

from gradcode.protocol.leader.planner import Placement
from gradcode.protocol.leader.step import Step
from gradcode.protocol.timing import compute_timeout

# A dispatcher repeats the report of a blockage more often than this, while it lasts.
BLOCKAGE_SECONDS = 0.5
# A phase is stuck after this multiple of the longest time that honest workers should need.
STUCK_FACTOR = 2
MAX_OUTAGE_RETRY_SECONDS = 4.0  # No multiple of a latency, which a slow store inflates.


@dataclass(frozen=True)
class Stall:
    reason: str
    is_refusal: bool = False  # Otherwise the step waits.
    needs_backoff: bool = False  # The next attempt has the same workers.


def judge_blockage(
    step: Step, placement: Placement | str, backoff_factor: int, now: float
) -> Stall | None:
    """placement is the one that a new attempt would get."""
    attempt = step.attempt
    blocked = {
        group: blockage
        for group, (blockage, reported_at) in step.blockages.items()
        if now - reported_at < BLOCKAGE_SECONDS and step.awaits_workers(group)
    }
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
    if any(placement.groups[group].members != attempt.groups[group].members for group in blocked):
        return Stall(reason, is_refusal=True)
    is_final = any(blockage.is_final for blockage in blocked.values())
    is_due = is_final and now - attempt.started_at > timeout
    return Stall(reason, is_refusal=is_due, needs_backoff=is_due)


def measure_stuck_seconds(step: Step, backoff_factor: int, now: float) -> float:
    """Return for how long no phase has finished, or 0 if honest workers may need that long."""
    attempt, timings = step.attempt, step.attempt.fleet.timings
    spec, latencies = attempt.spec, timings.latencies
    idle_seconds = now - max([attempt.started_at, *step.milestones.values()])
    if idle_seconds < latencies.stall_timeout:
        return 0.0
    copy_count = spec.code.holder_count + spec.config.coding.signer_count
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


def describe_outage(detail: str) -> str:
    prefix = "the dataset's store is unavailable"
    return detail if detail.startswith(prefix) else f"{prefix}: {detail}"
