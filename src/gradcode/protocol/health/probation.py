"""The one policy for penalties. Lateness is no evidence, so it leads only to probation."""

from enum import Enum
from math import inf
from typing import NamedTuple

PROBATION_POINTS, MAX_POINTS = 2.0, 12.0
POINT_DECAY_PER_VERSION = 0.03
MAX_PROBATION_SECONDS = 600.0


class Offense(Enum):
    """The value is the reason and the points. A cheap or common delay has few."""

    LATE_TASK = "it did not finish its shards in time", 0.35
    LATE_ATTESTATION = "its fingerprints were late", 0.35
    LATE_MESSAGE = "a step waited for its coded message", 1.0
    MISSED_RELAY = "a late relay lacked its coded message", 0.7
    LAST_AT_RELAY = "a late relay lacked its coded message, one of the last", 0.25
    OVERDUE_SUM = "its sums came after the deadline that the other relays set", 0.35
    SLOW_SUM = "its sums had to be ordered from another relay too", 0.5
    LATE_SUM = "a step waited for its sums", 1.0
    WITHHELD_SUM = "it reported a complete sum, and its replacement's arrived first", 2.0
    ISOLATED_RELAY = "no other machine's message reached it; a firewall may block its port", 4.0
    LATE_UPDATE = "most workers did not get its slices of an update", 1.0
    LATE_OWNER = "a step waited for its slices", 2.0
    SLOW_OWNER = "its slices took much longer than the leader's", 0.7
    WRONG_CHECKSUM = "its checksum of a shard was wrong", 3.0
    INVALID_ATTESTATION = "it sent a malformed or wrongly signed attestation", 3.0
    UNCONFIRMED_ERROR = "it reported an error that the leader does not have", 3.0
    WRONG_MERGE = "a merged sum that it took part in was wrong", 1.0
    REPEATED_WRONG_MERGE = WRONG_MERGE[0], 2.0
    WRONG_SUM = "it sent a wrong sum", MAX_POINTS
    UNTRACED_SUM = "it sent a wrong sum, and no reply to its trace", MAX_POINTS
    LATE_TRACE = "it sent a wrong sum, perhaps of wrong parts, and no trace", MAX_POINTS
    FALSE_ACCUSATION = "it accused workers whose messages were right", MAX_POINTS
    CONTRADICTED = "it contradicts the verified summary of a shard", MAX_POINTS
    # These two only end the merging of a relay's slices.
    IN_LATE_MERGE = "it was the root or a child of a late merged sum", 1.05
    IN_WRONG_MERGE = "it was the root or a child of a wrong merged sum", 2.0


class Probation(NamedTuple):
    ends_at: float
    reason: str


class ProbationPolicy:
    """Points are kept by name, so reconnecting ends no probation."""

    def __init__(self) -> None:
        self._points: dict[str, float] = {}
        self._probations: dict[str, Probation] = {}

    def record_offense(
        self, name: str, offense: Offense, step_seconds: float, now: float
    ) -> Probation | None:
        """Return the probation that starts now, if any. Each further point quadruples it."""
        reason, weight = offense.value
        current = self.find_probation(name, now)
        if current and (weight < MAX_POINTS or current.ends_at == inf):
            return None
        points = self._points.get(name, 0)
        points += max(weight, 1) if points >= PROBATION_POINTS else weight
        self._points[name] = points = min(points, MAX_POINTS)
        if points < PROBATION_POINTS:
            return None
        seconds = min(step_seconds * 4**points, MAX_PROBATION_SECONDS)
        probation = self._probations[name] = Probation(now + seconds, reason)
        return probation

    def disqualify_name(self, name: str, offense: Offense) -> Probation:
        """Start a probation without an end."""
        probation = self._probations[name] = Probation(inf, offense.value[0])
        return probation

    def find_probation(self, name: str, now: float) -> Probation | None:
        probation = self._probations.get(name)
        return probation if probation and probation.ends_at > now else None

    def has_points(self, name: str, now: float) -> bool:
        """Return whether an offense of name is remembered, although no probation is running."""
        return self._points.get(name, 0) > 0 and not self.find_probation(name, now)

    def clear_penalties(self, name: str) -> None:
        self._points.pop(name, None)
        self._probations.pop(name, None)

    def decay_points(self, now: float) -> None:
        """Call once per version."""
        self._probations = {n: item for n, item in self._probations.items() if item.ends_at > now}
        self._points = {
            name: points - POINT_DECAY_PER_VERSION * (name not in self._probations)
            for name, points in self._points.items()
            if points > 0
        }
