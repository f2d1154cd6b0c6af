"""Which coordinator should lead, as pure functions. Safety does not depend on the answers.

journal/leader-handover.md has the measurements behind the constants.
"""

from collections.abc import Mapping
from typing import NamedTuple

from gradcode.storage.messages import Health

# Losing one of three equal sites is below this fraction; losing one of four workers is not.
MIN_REACHED_FRACTION = 0.75
# A resource is slow if it takes this fraction of the time, and is SLOWDOWN_FACTOR times faster on
# the other coordinator. The factor excludes load that every leader or the whole machine has.
MIN_DISK_FRACTION = 0.4
MIN_PAUSED_FRACTION = 0.2
MIN_STARVED_FRACTION = 0.3
SLOWDOWN_FACTOR = 4
# A single stall stays in a Health for health.WINDOW_S, which is shorter than this.
HANDOVER_DELAY_S = 3.0
MIN_COOLDOWN_S, MAX_COOLDOWN_S = 15.0, 900.0


class Handover(NamedTuple):
    successor: str
    reason: str


def _reaches_far_fewer(own: Health, other: Health) -> bool:
    return own.reached_count < MIN_REACHED_FRACTION * other.reached_count


def _describe_slowness(own: Health, other: Health) -> str | None:
    if own.paused_fraction >= max(MIN_PAUSED_FRACTION, SLOWDOWN_FACTOR * other.paused_fraction):
        return f"is paused {own.paused_fraction:.0%} of the time, not {other.paused_fraction:.0%}"
    is_starved = own.starved_fraction >= MIN_STARVED_FRACTION
    if is_starved and own.cpu_slowdown >= SLOWDOWN_FACTOR * other.cpu_slowdown:
        return (
            f"runs {own.cpu_slowdown:.1f} times slower for lack of CPU time, "
            f"not {other.cpu_slowdown:.1f} times"
        )
    # This comes last, since the return from an fsync also waits for a CPU.
    if own.disk_fraction >= max(MIN_DISK_FRACTION, SLOWDOWN_FACTOR * other.disk_fraction):
        return (
            f"waits for its disk {own.disk_fraction:.0%} of the time, not {other.disk_fraction:.0%}"
        )
    return None


def describe_disadvantage(own: Health, other: Health) -> str | None:
    """Return why a coordinator is a much worse leader than other, or None if it is not."""
    if _reaches_far_fewer(own, other):
        return f"reaches {own.reached_count} workers and relays, not {other.reached_count}"
    if _reaches_far_fewer(other, own) or _describe_slowness(other, own):
        return None
    return _describe_slowness(own, other)


def decide_handover(
    leader_name: str, leader: Health, followers: Mapping[str, Health]
) -> Handover | None:
    """Return the follower that should take the lease, or None if the leader should keep it."""
    reasons = {
        name: reason
        for name, health in followers.items()
        if health.is_eligible
        and (reason := describe_disadvantage(leader, health))
        and (not health.is_in_cooldown or 2 * leader.reached_count < health.reached_count)
    }
    for name in sorted(reasons):
        if not any(describe_disadvantage(followers[name], followers[other]) for other in reasons):
            return Handover(name, f"{leader_name} {reasons[name]}")
    return None


def compute_cooldown(recent_term_count: int) -> float:
    """Return the seconds after its last term in which a coordinator accepts no handover.

    The doubling bounds the cost of a slowness that follows the lease from one to the next.
    """
    return min(MIN_COOLDOWN_S * 2 ** min(recent_term_count - 1, 16), MAX_COOLDOWN_S)
