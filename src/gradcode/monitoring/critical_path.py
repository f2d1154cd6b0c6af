"""Attributes each instant of a step to the phase that the step waits for. Pure functions.

Coordinators' spans are trusted. Those of workers and relays count only through order statistics
of at least MIN_MACHINE_COUNT machines, which no single machine can move out of the honest range.
journal/design/critical-path.md has the reasons for the rules.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from math import inf
from statistics import median
from typing import NamedTuple

from gradcode.monitoring.intervals import Interval, measure_intervals, subtract_intervals
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX
from gradcode.schema.profile import PathSegment, PlanWait
from gradcode.schema.trace import ProcessTrace, ReportedSpan

# The data of a step passes through these phases in order. Where they overlap, the earliest counts.
FLEET_PATH = ("download", "compute", "upload", "receive", "add")
COORDINATOR_PATH = ("collect", "optimize")
# The phase that gets the time of a `wait` span which no other span explains.
WAIT_PHASES = {"parent_verification": "verify", "verification": "verify", "save": "save"}
MIN_MACHINE_COUNT = 3
TAIL_FRACTION = 0.1  # A site has finished a phase once all but these machines have, at least one.
# A background phase has blocked the step if the step continues this soon after the phase's end.
RELEASE_SECONDS, RELEASE_FRACTION = 0.002, 0.1  # The fraction is of the time that it waited.


class Machine(NamedTuple):
    name: str
    site: str
    spans: dict[tuple[str, int], ReportedSpan]  # By phase and version.
    clock_error_seconds: float


class Extent(NamedTuple):
    """When the machines of a site, or of the whole fleet if site is "", ran a phase."""

    site: str
    start: float
    end: float
    load_fraction: float


def group_machines(processes: Iterable[ProcessTrace]) -> list[Machine]:
    """Join each worker and its relay, so that a machine has one span of a phase and version."""
    machines: dict[str, Machine] = {}
    for process in processes:
        if process.role != "coordinator":
            empty = Machine(process.machine, process.site, {}, process.clock_error_seconds)
            spans = machines.setdefault(process.machine, empty).spans
            spans.update(((span.phase, span.version), span) for span in process.spans)
    return list(machines.values())


class _Attribution:
    """The times of a step that have no phase yet, and the segments of the others."""

    def __init__(self, step: ReportedSpan, has_several_sites: bool) -> None:
        self._has_several_sites = has_several_sites
        self.gaps: list[Interval] = [(step.start, step.end)]
        self.segments: list[PathSegment] = []

    def assign_times(
        self, phase: str, holder: str, intervals: Iterable[Interval], load_fraction: float = 0.0
    ) -> None:
        gaps, self.gaps = self.gaps, subtract_intervals(self.gaps, intervals)
        seconds = measure_intervals(gaps) - measure_intervals(self.gaps)
        for name, fraction in (("load", load_fraction), (phase, 1 - load_fraction)):
            if seconds * fraction > 0:
                self.segments.append(PathSegment(name, holder, seconds * fraction))

    def assign_extent(self, phase: str, extent: Extent) -> None:
        holder = extent.site if self._has_several_sites else ""
        self.assign_times(phase, holder, [(extent.start, extent.end)], extent.load_fraction)

    def assign_blocked_times(self, phase: str, spans: Sequence[tuple[str, ReportedSpan]]) -> None:
        """Assign the gaps that end with a span of phase, as far as such spans cover them."""
        spans = [(name, span) for name, span in spans if span.phase == phase]
        for start, end in self.gaps:
            tolerance = max(RELEASE_SECONDS, RELEASE_FRACTION * (end - start))
            holders = [name for name, span in spans if abs(span.end - end) <= tolerance]
            if holders:
                intervals = [(max(span.start, start), min(span.end, end)) for _, span in spans]
                # A save waits for a majority. The slowdowns name the replicas that delay it.
                self.assign_times(phase, "" if phase == "save" else holders[0], intervals)


def find_critical_path(
    step: ReportedSpan, coordinators: Sequence[ProcessTrace], machines: Sequence[Machine]
) -> tuple[list[PathSegment], list[PathSegment]]:
    """Return the segments of step, which add up to its duration, and the machines that are late."""
    spans = [(process.machine, span) for process in coordinators for span in process.spans]
    own_spans = [(name, span) for name, span in spans if span.version == step.version]
    cutoff = max((span.end for _, span in own_spans if span.phase == "collect"), default=step.end)
    awaited = {phase: _select_awaited(machines, phase, step, cutoff) for phase in FLEET_PATH}
    extents = {phase: _measure_extents(pairs) for phase, pairs in awaited.items()}
    candidates = [extent for by_site in extents.values() for extent in by_site.values()]
    last = max(filter(lambda e: e.site, candidates), key=lambda e: e.end, default=None)
    attribution = _Attribution(step, len({machine.site for machine in machines}) > 1)
    for phase in FLEET_PATH:
        if extent := _get_extent(extents[phase], last.site if last else ""):
            attribution.assign_extent(phase, extent)
    for phase in FLEET_PATH:  # A group that spans sites waits for each of them.
        for extent in extents[phase].values():
            attribution.assign_extent(phase, extent)
    late_relays = []
    for _, span in own_spans:
        if span.phase == "term":  # The leader has awaited the relay span.detail.
            name = span.detail.removesuffix(HOSTED_RELAY_SUFFIX)
            late_relays.append(PathSegment("collect", name, span.end - span.start))
    for phase in COORDINATOR_PATH:
        for name, span in sorted(own_spans, key=lambda item: -item[1].end):
            if span.phase == phase:
                # An owner that collects is waiting for relays, so it does not hold up the step.
                holder = "" if phase == "collect" else name
                attribution.assign_times(phase, holder, [(span.start, span.end)])
    attribution.assign_blocked_times("save", spans)
    for extent in _list_audit_extents(machines, step):
        attribution.assign_extent("audit", extent)
    for phase in ("recompute", "verify", "replicate"):
        attribution.assign_blocked_times(phase, spans)
    for _, span in spans:
        if span.phase == "wait" and span.detail in WAIT_PHASES:
            attribution.assign_times(WAIT_PHASES[span.detail], "", [(span.start, span.end)])
    attribution.assign_times("other", "", [(step.start, step.end)])
    return attribution.segments, [*_find_late_machines(awaited, extents), *late_relays]


def list_plan_waits(step: ReportedSpan, leader: ProcessTrace) -> list[PlanWait]:
    """Return the waits from the plan of step to the next one. The last has released that plan."""
    spans = [
        s
        for s in leader.spans
        if s.phase == "wait" and step.start < (s.start + s.end) / 2 < step.end
    ]
    last = max(spans, key=lambda span: span.end, default=None)
    return [PlanWait(span.detail, int(span is last), span.busy_seconds) for span in spans]


def _select_awaited(
    machines: Iterable[Machine], phase: str, step: ReportedSpan, cutoff: float
) -> list[tuple[Machine, ReportedSpan]]:
    """A span that ends after the last sum has arrived, at cutoff, has not delayed the step."""
    pairs = []
    for machine in machines:
        span = machine.spans.get((phase, step.version))
        if phase == "download":
            span = _find_download(machine, step)
        if span and span.end <= cutoff + machine.clock_error_seconds:
            pairs.append((machine, span))
    return pairs


def _find_download(machine: Machine, step: ReportedSpan) -> ReportedSpan | None:
    """Return the download of the step's parent, labeled with the version of either."""
    compute = machine.spans.get(("compute", step.version))
    for version in (step.version, step.version - 1):
        span = machine.spans.get(("download", version))
        if span and compute and span.start <= compute.start:
            return span
    return None


def _measure_extents(pairs: Sequence[tuple[Machine, ReportedSpan]]) -> dict[str, Extent]:
    """Return the extent of each site, and that of the fleet."""
    by_site: defaultdict[str, list[ReportedSpan]] = defaultdict(list)
    for machine, span in pairs:
        by_site[machine.site].append(span)
    groups = {**by_site, "": [span for _, span in pairs]}
    return {
        site: Extent(
            site,
            median(span.start for span in spans),
            sorted(span.end for span in spans)[-1 - max(int(TAIL_FRACTION * len(spans)), 1)],
            median(min(span.load_seconds / (span.busy_seconds or inf), 1) for span in spans),
        )
        for site, spans in groups.items()
        if len(spans) >= MIN_MACHINE_COUNT
    }


def _get_extent(extents: Mapping[str, Extent], site: str) -> Extent | None:
    return extents.get(site) or extents.get("")


def _list_audit_extents(machines: Iterable[Machine], step: ReportedSpan) -> list[Extent]:
    """Return, for each version whose audits overlap step, the extent of the site that ends last."""
    by_version: defaultdict[int, list[tuple[Machine, ReportedSpan]]] = defaultdict(list)
    for machine in machines:
        for (phase, version), span in machine.spans.items():
            if phase == "audit":
                by_version[version].append((machine, span))
    extents = [
        max(by_site.values(), key=lambda extent: (bool(extent.site), extent.end))
        for _, pairs in sorted(by_version.items())
        if (by_site := _measure_extents(pairs))
    ]
    return [extent for extent in extents if step.start < extent.end]


def _find_late_machines(
    awaited: Mapping[str, Sequence[tuple[Machine, ReportedSpan]]],
    extents: Mapping[str, Mapping[str, Extent]],
) -> Iterator[PathSegment]:
    """Yield each machine that ended after its site, with the first phase that shows the delay."""
    delays: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for phase, pairs in awaited.items():
        for machine, span in pairs:
            if extent := _get_extent(extents[phase], machine.site):
                delay = span.end - extent.end - machine.clock_error_seconds
                if delay > 0:
                    delays[machine.name][phase] = delay
    for name, by_phase in delays.items():
        seconds = max(by_phase.values())
        yield PathSegment(next(p for p in by_phase if by_phase[p] >= seconds / 2), name, seconds)
