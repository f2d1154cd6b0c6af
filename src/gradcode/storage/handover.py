"""Which coordinator should lead, as pure functions. Safety does not depend on the answers.

journal/design/leader-handover.md has the measurements behind the constants.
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
# A leader on an overloaded hypervisor had a steal_fraction from 0.22 and a steal_share from 0.5.
# Healthy leaders had a steal_fraction of up to 0.11.
MIN_STEAL_FRACTION = 0.15
MIN_STEAL_SHARE = 0.4
STEAL_SHARE_FACTOR = 2
MIN_LINK_FRACTION = 0.5
LINK_RATE_FACTOR = 3  # Between a lower bound for the follower and an upper bound for the leader.
MIN_LINK_RATE = 1e6  # Bytes per second. A lower rate is below the resolution of the counters.
MAX_PROBE_BLOB_COUNT, MAX_PROBE_BLOB_SIZE = 8, 32 << 20
PROBE_DURATION_S = 1.0  # The maximum for one transfer at ProbePlan.required_rate.
PROBE_TIMEOUT_S = 2.0
PROBE_LIFETIME_S = 5.0
MIN_PROBE_INTERVAL_S, MAX_PROBE_INTERVAL_S = PROBE_LIFETIME_S - PROBE_TIMEOUT_S, 120.0
# A single stall stays in a Health for health.WINDOW_S, which is shorter than this.
HANDOVER_DELAY_S = 3.0
MIN_COOLDOWN_S, MAX_COOLDOWN_S = 15.0, 900.0


class Handover(NamedTuple):
    successor: str
    reason: str
    delay_s: float = HANDOVER_DELAY_S  # For which a handover must have been justified.


class ProbePlan(NamedTuple):
    blob_count: int
    blob_size: int
    required_rate: float  # The bytes per second that justify a handover.


class ProbeResult(NamedTuple):
    rate: float = 0.0
    required_rate: float = 0.0
    failure_count: int = 0  # Consecutive probes whose rate was below their required_rate.


def _estimate_link_rate(leader: Health, followers: Mapping[str, Health]) -> float | None:
    """Return an upper bound of the leader's egress rate, or None if its link delays no save."""
    links = [health.link for health in followers.values() if health.link]
    if leader.link is None or len(links) < 2:
        return None
    # An acknowledgment also waits for the follower's fsync.
    fraction = leader.link.waiting_fraction - max(link.disk_fraction for link in links)
    if fraction < MIN_LINK_FRACTION:
        return None
    # sent_rate includes the traffic to workers and relays, which would move with the lease.
    mean_rate = max(leader.link.sent_rate, sum(link.received_rate for link in links))
    return max(mean_rate / fraction, MIN_LINK_RATE)


def plan_probe(name: str, leader: Health, followers: Mapping[str, Health]) -> ProbePlan | None:
    """Return a transfer like the leader's for follower name, or None if it needs no probe."""
    rate = _estimate_link_rate(leader, followers)
    names = [key for key, item in followers.items() if item.is_eligible and not item.is_in_cooldown]
    # One follower probes, since two concurrent probes would compete for both hosts' CPUs.
    if rate is None or leader.link is None or name != min(names, default=None):
        return None
    required_rate = LINK_RATE_FACTOR * rate
    blob_count = min(leader.link.blob_count, MAX_PROBE_BLOB_COUNT)
    max_blob_size = min(int(required_rate * PROBE_DURATION_S / blob_count), MAX_PROBE_BLOB_SIZE)
    return ProbePlan(blob_count, min(leader.link.blob_size, max_blob_size), required_rate)


def is_probe_due(plan: ProbePlan, last: ProbeResult, age_s: float) -> bool:
    """Probes back off, unless last.rate justifies a handover or the leader's rate has halved."""
    is_urgent = plan.required_rate <= max(last.rate, last.required_rate / 2)
    exponent = 0 if is_urgent else min(last.failure_count, 16)
    return age_s >= min(MIN_PROBE_INTERVAL_S * 2**exponent, MAX_PROBE_INTERVAL_S)


def _reaches_far_fewer(own: Health, other: Health) -> bool:
    """A difference that colluders could cause counts only if own cannot run the job."""
    is_proven = other.reached_count - own.reached_count > own.colluder_count
    is_blocked = own.reached_count < own.required_count
    is_far = own.reached_count < MIN_REACHED_FRACTION * other.reached_count
    return is_far and (is_proven or is_blocked)


def _describe_slowness(own: Health, other: Health, link_rate: float | None = None) -> str | None:
    min_steal_share = max(MIN_STEAL_SHARE, STEAL_SHARE_FACTOR * other.steal_share)
    if own.steal_fraction >= MIN_STEAL_FRACTION and own.steal_share >= min_steal_share:
        return (
            f"loses {own.steal_share:.0%} of its CPU time to the hypervisor, "
            f"not {other.steal_share:.0%}"
        )
    if own.paused_fraction >= max(MIN_PAUSED_FRACTION, SLOWDOWN_FACTOR * other.paused_fraction):
        return f"is paused {own.paused_fraction:.0%} of the time, not {other.paused_fraction:.0%}"
    is_starved = own.starved_fraction >= MIN_STARVED_FRACTION
    if is_starved and own.cpu_slowdown >= SLOWDOWN_FACTOR * other.cpu_slowdown:
        return (
            f"runs {own.cpu_slowdown:.1f} times slower for lack of CPU time, "
            f"not {other.cpu_slowdown:.1f} times"
        )
    # This follows the CPU rules, since the return from an fsync also waits for a CPU.
    if own.disk_fraction >= max(MIN_DISK_FRACTION, SLOWDOWN_FACTOR * other.disk_fraction):
        return (
            f"waits for its disk {own.disk_fraction:.0%} of the time, not {other.disk_fraction:.0%}"
        )
    if link_rate and other.link and other.link.probe_rate >= LINK_RATE_FACTOR * link_rate:
        return f"sends {link_rate / 1e6:.0f} MB/s, not {other.link.probe_rate / 1e6:.0f} MB/s"
    return None


def describe_disadvantage(own: Health, other: Health, link_rate: float | None = None) -> str | None:
    """Return why a coordinator is a much worse leader than other, or None if it is not."""
    if _reaches_far_fewer(own, other):
        return f"reaches {own.reached_count} workers and relays, not {other.reached_count}"
    if _reaches_far_fewer(other, own) or _describe_slowness(other, own):
        return None
    return _describe_slowness(own, other, link_rate)


def decide_handover(
    leader_name: str, leader: Health, followers: Mapping[str, Health]
) -> Handover | None:
    """Return the follower that should take the lease, or None if the leader should keep it."""
    link_rate = _estimate_link_rate(leader, followers)
    reasons = {
        name: reason
        for name, health in followers.items()
        if health.is_eligible
        and (reason := describe_disadvantage(leader, health, link_rate))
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
