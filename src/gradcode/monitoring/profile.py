"""Builds, adds and describes the profiles of sampled steps. Pure functions."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from math import inf
from typing import NamedTuple

from gradcode.common.formatting import format_duration, format_names
from gradcode.common.spans import Span
from gradcode.monitoring.critical_path import find_critical_path, group_machines, list_plan_waits
from gradcode.monitoring.slowdowns import find_slow_coordinators, find_slow_sites
from gradcode.schema.profile import PathSegment, PlanWait, Slowdown, StepProfile
from gradcode.schema.trace import ClusterTrace, ReportedSpan

PHASE_DESCRIPTIONS = {
    "download": "downloading the update",
    "load": "data loading",
    "compute": "computing gradients",
    "upload": "encoding and sending gradients",
    "receive": "the transfer to the relays",
    "add": "adding at the relays",
    "collect": "collecting the sums",
    "optimize": "the optimizer",
    "audit": "audits of earlier steps",
    "recompute": "recomputing shards",
    "verify": "verifying earlier steps",
    "replicate": "replicating the payload",
    "save": "saving versions",
    "other": "time outside all spans",
}
WAIT_DESCRIPTIONS = {
    "owners": "the owners' digests of the last step",
    "parent_verification": "the verification of the last step, after a discarded attempt",
    "verification": "the verification of the step before last",
    "save": "the save of an earlier version",
    "workers": "enough workers",
}
MAX_ITEM_COUNT = 128  # Of each list in a profile. The items with the least time are dropped.
HOLDER_FRACTION = 2 / 3  # Of a phase's time, for a site or a coordinator to be named with it.
LATE_FRACTION = 0.1  # Of the steps' time, for a late machine to be named.
# A slowdown is shown if it has lasted for this fraction of the sampled steps, or for this time.
LASTING_FRACTION, LASTING_SECONDS = 1 / 3, 120.0
# An isolated stall is this many times as long as each of that many steps on either side.
STALL_FACTOR, NEIGHBOR_COUNT = 3, 20


class PhaseShare(NamedTuple):
    phase: str
    description: str
    seconds: float  # In the mean step.
    fraction: float
    holder: str


def select_steps(spans: Iterable[Span], since: float, now: float) -> list[ReportedSpan]:
    """Return the steps that began at or after since, and whose audits have had time to end.

    An isolated stall is left out, since it would outweigh the steps that are typical of the job.
    """
    steps = [ReportedSpan(*span) for span in spans if span[0] == "step"]
    is_last_recent = bool(steps) and now - steps[-1].end < steps[-1].busy_seconds / 2
    return [
        step
        for index, step in enumerate(steps[: len(steps) - is_last_recent])
        if step.start >= since and not _is_isolated_stall(steps, index)
    ]


def _is_isolated_stall(steps: Sequence[ReportedSpan], index: int) -> bool:
    others = *steps[max(index - NEIGHBOR_COUNT, 0) : index], *steps[index + 1 :][:NEIGHBOR_COUNT]
    longest_seconds = max((step.busy_seconds for step in others), default=inf)
    return steps[index].busy_seconds > STALL_FACTOR * longest_seconds


def compute_profile(trace: ClusterTrace, steps: Sequence[ReportedSpan]) -> StepProfile:
    """trace is a summary that covers steps, and starts with the leader."""
    coordinators = [process for process in trace.processes if process.role == "coordinator"]
    machines = group_machines(trace.processes)
    profiles = []
    for step in steps:
        path, late = find_critical_path(step, coordinators, machines)
        waits = list_plan_waits(step, coordinators[0])
        profiles.append(StepProfile(1, tuple(path), tuple(late), waits=tuple(waits)))
    profile = add_profiles(profiles)
    if not (seconds := profile.total_seconds):
        return profile
    save_seconds = sum(item.seconds for item in profile.segments if item.phase == "save")
    slowdowns = (
        *find_slow_sites(machines, len(steps), seconds / len(steps)),
        *find_slow_coordinators(coordinators, len(steps), save_seconds / seconds),
    )
    return add_profiles([profile, StepProfile(slowdowns=slowdowns, last_version=steps[-1].version)])


def add_profiles(profiles: Iterable[StepProfile]) -> StepProfile:
    profiles = list(profiles)
    return StepProfile(
        sum(profile.step_count for profile in profiles),
        _add_segments(item for profile in profiles for item in profile.segments),
        _add_segments(item for profile in profiles for item in profile.late_machines),
        _add_slowdowns(item for profile in profiles for item in profile.slowdowns),
        max((profile.last_version for profile in profiles), default=0),
        _add_waits(item for profile in profiles for item in profile.waits),
    )


def _add_waits(waits: Iterable[PlanWait]) -> tuple[PlanWait, ...]:
    counts: Counter[str] = Counter()
    seconds: defaultdict[str, float] = defaultdict(float)
    for wait in waits:
        counts[wait.condition] += wait.release_count
        seconds[wait.condition] += wait.seconds
    return tuple(PlanWait(name, count, seconds[name]) for name, count in counts.most_common())


def _add_segments(segments: Iterable[PathSegment]) -> tuple[PathSegment, ...]:
    totals: defaultdict[tuple[str, str], float] = defaultdict(float)
    for segment in segments:
        totals[segment.phase, segment.holder] += segment.seconds
    keys = sorted(totals, key=totals.__getitem__, reverse=True)[:MAX_ITEM_COUNT]
    return tuple(PathSegment(*key, totals[key]) for key in keys)


def _add_slowdowns(slowdowns: Iterable[Slowdown]) -> tuple[Slowdown, ...]:
    grouped: defaultdict[tuple[str, str, str], list[Slowdown]] = defaultdict(list)
    for item in slowdowns:
        grouped[item.kind, item.name, item.phase].append(item)
    totals = [
        Slowdown(
            items[0].kind,
            name,
            phase,
            sum(item.step_count for item in items),
            sum(item.seconds for item in items),
            sum(item.peer_seconds for item in items),
        )
        for (_, name, phase), items in grouped.items()
    ]
    return tuple(sorted(totals, key=lambda item: -item.seconds)[:MAX_ITEM_COUNT])


def get_phase_index(phase: str) -> int:
    """Return the position of phase in a step, which selects its color. Unknown ones are last."""
    return [*PHASE_DESCRIPTIONS, phase].index(phase)


def list_phase_shares(profile: StepProfile) -> list[PhaseShare]:
    """Return the phases of the mean critical path, in the order of a step."""
    shares, phase_seconds = [], profile.compute_totals().phase_seconds
    for phase in sorted(phase_seconds, key=get_phase_index):
        segments = [segment for segment in profile.segments if segment.phase == phase]
        seconds = phase_seconds[phase]
        holders = [item.holder for item in segments if item.seconds >= HOLDER_FRACTION * seconds]
        shares.append(
            PhaseShare(
                phase,
                PHASE_DESCRIPTIONS.get(phase, phase),
                seconds / profile.step_count,
                seconds / profile.total_seconds,
                "".join(holders),
            )
        )
    return shares


def list_lasting_slowdowns(profile: StepProfile) -> list[Slowdown]:
    return [
        item
        for item in profile.slowdowns
        if (fraction := item.step_count / profile.step_count) >= LASTING_FRACTION
        or fraction * profile.total_seconds >= LASTING_SECONDS
    ]


def compute_machine_delays(profile: StepProfile) -> dict[tuple[str, str], float]:
    """Return the delay in the mean step of each machine that matters, by name and phase."""
    return {
        (item.holder, item.phase): item.seconds / profile.step_count
        for item in profile.late_machines
        if item.seconds >= LATE_FRACTION * profile.total_seconds
    }


def describe_slowdown(item: Slowdown) -> str:
    """Return a clause that starts with the name of the site or the coordinator."""
    own, peer = (format_duration(s / item.step_count) for s in (item.seconds, item.peer_seconds))
    if item.kind == "site":
        activity = PHASE_DESCRIPTIONS.get(item.phase, item.phase)
        return f"{item.name} is slow: {activity} takes {own} there, and {peer} at the other sites"
    cause = "has a slow disk" if item.phase == "fsync" else "is slow to acknowledge writes"
    return f"{item.name} {cause}: a write takes {own}"


def describe_bottlenecks(profile: StepProfile) -> list[str]:
    """Return the longest phase, the plans' wait, and each slow site, coordinator and machine."""
    if not (shares := list_phase_shares(profile)):
        return []
    longest = max(shares, key=lambda share: share.seconds)
    location = f" at {longest.holder}" if longest.holder else ""
    step = format_duration(profile.total_seconds / profile.step_count)
    lines = [
        f"The longest phase is {longest.description}{location}: {longest.fraction:.0%} of {step}"
    ]
    lines += [
        f"{wait.release_count / profile.step_count:.0%} of the plans waited last for "
        f"{WAIT_DESCRIPTIONS.get(wait.condition, wait.condition)}: "
        f"{format_duration(wait.seconds / profile.step_count)} of the mean step"
        for wait in profile.waits[:1]
    ]
    lines += [
        f"{describe_slowdown(item)} ({item.step_count / profile.step_count:.0%} of the steps)"
        for item in list_lasting_slowdowns(profile)
    ]
    late_names: defaultdict[str, list[str]] = defaultdict(list)
    for name, phase in compute_machine_delays(profile):
        late_names[phase].append(name)
    return lines + [
        f"Later than their sites in {PHASE_DESCRIPTIONS[phase]}: {format_names(names)}"
        for phase, names in late_names.items()
    ]
