"""The spans that nodes report. The bounds in the types are checked when a reply is decoded."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

MAX_DETAIL_LENGTH = 80
MAX_THREAD_GROUP_COUNT = 32
Time = Annotated[float, Meta(ge=-1e12, le=1e12)]  # Monotonic seconds.
Seconds = Annotated[float, Meta(ge=0, le=1e12)]
Count = Annotated[int, Meta(ge=0, le=2**62)]
Text = Annotated[str, Meta(max_length=MAX_DETAIL_LENGTH)]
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
    version: Count  # 0 if the span belongs to no single step.
    start: Time
    end: Time
    detail: Text = ""
    count: Annotated[int, Meta(ge=1, le=2**31)] = 1
    idle_seconds: Seconds = 0.0  # The extent minus the sum of the durations, if that is positive.
    load_seconds: Seconds = 0.0  # Of the durations: the "load" spans within them.

    @property
    def busy_seconds(self) -> float:
        return max(self.end - self.start - self.idle_seconds, 0.0)


class ProcessUsage(Struct, frozen=True, array_like=True):
    """The resource counters of a process. Only the difference of two readings is meaningful."""

    time: Time  # On the process's own clock.
    process_id: Count
    host_id: Text  # Equal for the processes of one machine.
    cpu_model: Text
    core_count: Count  # That the process may use.
    peak_bytes: Count  # Resident, since the process started.
    process_seconds: Seconds  # CPU time, as are the other seconds.
    # Of the live threads, by the prefix of their names.
    thread_seconds: Annotated[dict[Text, Seconds], Meta(max_length=MAX_THREAD_GROUP_COUNT)]
    child_seconds: Seconds  # Of all descendants.
    sent_bytes: Count  # Of the protocol's connections, without the dataset's and storage's HTTP.
    received_bytes: Count
    written_bytes: Count  # To disk.
    # Of the machine's cores that the process may use.
    busy_seconds: Seconds
    stolen_seconds: Seconds
    iowait_seconds: Seconds


class ProcessTrace(Struct, frozen=True):
    """The spans of one process, on the clock of the leader."""

    name: str
    role: str
    site: str
    spans: list[ReportedSpan]
    clock_error_seconds: float = 0.0  # A bound, from the round trips.
    usage: ProcessUsage | None = None  # Not in a summary.

    @property
    def machine(self) -> str:
        """The name of a child process starts with that of its parent and a slash."""
        return self.name.partition("/")[0]


class ClusterTrace(Struct, frozen=True):
    start: float  # On the leader's monotonic clock.
    unix_start: float
    processes: list[ProcessTrace]
    missing_names: list[str]  # The connected processes without a valid reply in time.
