"""What holds up the steps of a job. Times and counts are sums, so that profiles can be added."""

from typing import Literal

from msgspec import Struct


class PathSegment(Struct, frozen=True, array_like=True):
    phase: str
    holder: str  # A site, a machine, or "" for the whole fleet.
    seconds: float


class Slowdown(Struct, frozen=True, array_like=True):
    """A site or a coordinator whose spans of one phase are unusually long."""

    kind: Literal["site", "coordinator"]
    name: str
    phase: str
    step_count: int  # The sampled steps in which it was slow.
    seconds: float  # The sum over those steps of the duration of one span.
    peer_seconds: float  # Likewise, at the other sites or coordinators.


class PlanWait(Struct, frozen=True, array_like=True):
    condition: str  # A PlanCondition.
    release_count: int  # The plans that waited for it last.
    seconds: float  # In which the earlier conditions held.


class StepProfile(Struct, frozen=True):
    step_count: int = 0  # The sampled steps.
    segments: tuple[PathSegment, ...] = ()  # The critical paths. They add up to the steps' time.
    # By how much machines finished after their sites, before the step had all of its sums.
    late_machines: tuple[PathSegment, ...] = ()
    slowdowns: tuple[Slowdown, ...] = ()
    last_version: int = 0
    waits: tuple[PlanWait, ...] = ()  # The condition that has released most plans is first.

    @property
    def total_seconds(self) -> float:
        return sum(segment.seconds for segment in self.segments)

    def compute_totals(self) -> "PathTotals":
        phase_seconds: dict[str, float] = {}
        for segment in self.segments:
            phase_seconds[segment.phase] = phase_seconds.get(segment.phase, 0) + segment.seconds
        return PathTotals(self.last_version, self.step_count, phase_seconds)


class PathTotals(Struct, frozen=True, array_like=True):
    """The sums of the critical paths of a job's sampled steps, up to version."""

    version: int
    step_count: int
    phase_seconds: dict[str, float]
