"""The spans that nodes report. The bounds in the types are checked when a reply is decoded."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

MAX_DETAIL_LENGTH = 80
Time = Annotated[float, Meta(ge=-1e12, le=1e12)]  # Monotonic seconds.
Seconds = Annotated[float, Meta(ge=0, le=1e12)]
# The detail of a `wait` span: the first of these that the plan of version N + 1 still lacks.
PlanCondition = Literal[
    "owners",  # The owners' digests of N.
    "parent_verification",  # Of N, if an earlier attempt at N + 1 was discarded.
    "verification",  # Of N - 1.
    "save",  # Of N - 2.
    "workers",  # Enough of them to form the groups.
]


class ReportedSpan(Struct, frozen=True, array_like=True, gc=False):
    """One span, or the extent of a process's `count` spans of one phase and version."""

    phase: Annotated[str, Meta(max_length=32)]
    version: Annotated[int, Meta(ge=0, le=2**62)]  # 0 if the span belongs to no single step.
    start: Time
    end: Time
    detail: Annotated[str, Meta(max_length=MAX_DETAIL_LENGTH)] = ""
    count: Annotated[int, Meta(ge=1, le=2**31)] = 1
    idle_seconds: Seconds = 0.0  # The extent minus the sum of the durations, if that is positive.
    load_seconds: Seconds = 0.0  # Of the durations: the "load" spans within them.

    @property
    def busy_seconds(self) -> float:
        return max(self.end - self.start - self.idle_seconds, 0.0)


class ProcessTrace(Struct, frozen=True):
    """The spans of one process, on the clock of the leader."""

    name: str
    role: str
    site: str
    spans: list[ReportedSpan]
    clock_error_seconds: float = 0.0  # A bound, from the round trips.

    @property
    def machine(self) -> str:
        """The name of a child process starts with that of its parent and a slash."""
        return self.name.partition("/")[0]


class ClusterTrace(Struct, frozen=True):
    start: float  # On the leader's monotonic clock.
    unix_start: float
    processes: list[ProcessTrace]
    missing_names: list[str]  # The connected processes without a valid reply in time.
