"""Figures from the spans of a trace. Pure functions."""

from collections import Counter, defaultdict
from statistics import median

import numpy as np
from msgspec.structs import astuple, replace

from gradcode.monitoring.intervals import measure_intervals, subtract_intervals
from gradcode.monitoring.profile import add_profiles, compute_profile
from gradcode.monitoring.trace import select_spans
from gradcode.protocol.messages import MAX_UNSAVED_STEPS
from gradcode.schema.trace import ReportedSpan

QUANTILES = (0.5, 0.9, 1)
TASK_PHASES = ("compute", "audit")
LAST_TASK_COUNT = 3  # Of each step and phase.
SLOW_MACHINE_FACTOR = 1.4  # Its median task, over that of the median machine.
STRAGGLER_FACTOR = 2.5  # A task, over the median task of its machine.
BUSY_FRACTION = (
    0.9  # Of the time from the plan to the start of a task that had more work before it.
)
PROFILE_STEP_COUNT = 8  # A summary has a limited number of spans.


def get_interval(span):
    return span.start, span.end


class TracedSteps:
    """The steps among versions that the trace covers from their plan to their save."""

    def __init__(self, trace, versions):
        self._trace = trace
        self._spans = defaultdict(list)  # (machine, span), by phase and version.
        self._tasks = defaultdict(list)  # By worker.
        self._loads = defaultdict(list)
        for process in trace.processes:
            for span in process.spans:
                self._spans[span.phase, span.version].append((process.machine, span))
                if span.phase in (*TASK_PHASES, "load") and process.role == "worker":
                    spans = self._loads if span.phase == "load" else self._tasks
                    spans[process.name].append(span)
        self.worker_names = [item.name for item in trace.processes if item.role == "worker"]
        self._leader = max(
            trace.processes, key=lambda item: sum(span.phase == "step" for span in item.spans)
        )
        steps = {span.version: span for span in self._leader.spans if span.phase == "step"}
        self.steps = [steps[v] for v in sorted(steps) if v in versions and self._list("save", v)]
        self.waits = [span for span in self._leader.spans if span.phase == "wait"]
        if not self.waits:
            self.waits = [wait for step in self.steps for wait in self._infer_waits(step)]
            self._leader = replace(self._leader, spans=self._leader.spans + self.waits)

    def _list(self, phase, version):
        return self._spans.get((phase, version), [])

    def _infer_waits(self, step):
        """A trace of 0.4.1 has no `wait` spans. `replicate` starts with the owners' last digest."""
        version, start = step.version, step.start
        ends = {
            "owners": [span.start for _, span in self._list("replicate", version)],
            "verification": [span.end for _, span in self._list("verify", version - 1)],
            "save": [span.end for _, span in self._list("save", version - 2)],
        }
        waits = []
        for condition, times in ends.items():
            if (end := min(max(times, default=start), step.end)) > start:
                waits.append(ReportedSpan("wait", version + 1, start, end, condition))
                start = end
        return [*waits[:-1], *(replace(wait, end=step.end) for wait in waits[-1:])]

    def measure_phase_ends(self, phase):
        """Return QUANTILES over the machines of its end after the plan, as medians over steps."""
        rows = []
        for step in self.steps:
            ends = {}
            for name, span in self._list(phase, step.version):
                ends[name] = max(ends.get(name, -np.inf), span.end - step.start)
            rows += [np.quantile(list(ends.values()), QUANTILES)] if ends else []
        return np.median(rows, axis=0) if rows else None

    def list_durations(self, phase):
        """Return those of the spans of phase that end during the steps."""
        start, end = self.steps[0].start, self.steps[-1].end
        items = (item for key, items in self._spans.items() if key[0] == phase for item in items)
        return [span.end - span.start for _, span in items if start < span.end <= end]

    def measure_worker_states(self):
        """Return the mean worker's seconds a step by state, in two parts of the step.

        The first part ends when 90% of the workers have computed their bundle.
        """
        parts = Counter(), Counter()
        for step in self.steps:
            ends = {name: span.end for name, span in self._list("compute", step.version)}
            split = min(np.quantile(list(ends.values()) or [step.end], 0.9), step.end)
            downloads = {name: span.end for name, span in self._list("download", step.version)}
            sums_end = max((s.end for _, s in self._list("collect", step.version)), default=0)
            idle_states = [("sums", [(step.start, sums_end)])]
            idle_states += [(w.detail, [get_interval(w)]) for w in _select_spans(self.waits, step)]
            for name in self.worker_names:
                tasks = _select_spans(self._tasks[name], step)
                states = [
                    ("load", list(map(get_interval, _select_spans(self._loads[name], step)))),
                    *((p, [get_interval(t) for t in tasks if t.phase == p]) for p in TASK_PHASES),
                    ("download", [(step.start, downloads.get(name, step.start))]),
                    *idle_states,
                    ("other", [get_interval(step)]),
                ]
                _add_states(parts[0], [(step.start, split)], states)
                _add_states(parts[1], [(split, step.end)], states)
        count = len(self.steps) * len(self.worker_names)
        return [Counter({state: total / count for state, total in p.items()}) for p in parts]

    def measure_late_audit_fraction(self):
        """Return the fraction of audits that started after the next plan, or None without any."""
        pairs = [(step, s) for step in self.steps for _, s in self._list("audit", step.version)]
        return np.mean([span.start > step.end for step, span in pairs]) if pairs else None

    def list_last_tasks(self, phase):
        """Return the worker and the cause of the last LAST_TASK_COUNT tasks of each step."""
        medians = {n: median(s.busy_seconds for s in ts) for n, ts in self._tasks.items() if ts}
        slow_seconds = SLOW_MACHINE_FACTOR * median(medians.values() or [0])
        return [
            (name, self._find_cause(step, name, task, medians[name], slow_seconds))
            for step in self.steps
            for name, task in sorted(self._list(phase, step.version), key=lambda i: -i[1].end)[
                :LAST_TASK_COUNT
            ]
        ]

    def _find_cause(self, step, name, task, median_seconds, slow_seconds):
        if median_seconds > slow_seconds:
            return "slow_machine"
        tasks = _select_spans(self._tasks[name], replace(step, end=task.end))
        longest = max(tasks, key=lambda span: span.busy_seconds, default=task)
        if longest.busy_seconds > STRAGGLER_FACTOR * median_seconds:
            load_seconds = sum(s.busy_seconds for s in _select_spans(self._loads[name], longest))
            return "slow_read" if 2 * load_seconds > longest.busy_seconds else "straggler"
        queued = [(step.start, task.start)]
        idle_seconds = measure_intervals(subtract_intervals(queued, map(get_interval, tasks)))
        if idle_seconds <= (1 - BUSY_FRACTION) * measure_intervals(queued):
            return "more_work"
        return "waiting" if idle_seconds > task.busy_seconds - median_seconds else "variation"

    def count_last_owners(self):
        owners = (self._list("optimize", step.version) for step in self.steps)
        return Counter(max(items, key=lambda item: item[1].end)[0] for items in owners if items)

    def compute_profile(self):
        """Return what `status` and the report derive from the same spans."""
        others = [item for item in self._trace.processes if item.name != self._leader.name]
        profiles = []
        for index in range(0, len(self.steps), PROFILE_STEP_COUNT):
            steps = self.steps[index : index + PROFILE_STEP_COUNT]
            last_version, processes = steps[-1].version + MAX_UNSAVED_STEPS, []
            for process in (self._leader, *others):
                spans = (astuple(s)[:5] for s in process.spans if s.version <= last_version)
                processes.append(replace(process, spans=select_spans(spans, steps[0].start, True)))
            profiles.append(compute_profile(replace(self._trace, processes=processes), steps))
        return add_profiles(profiles)


def _select_spans(spans, window):
    return [span for span in spans if span.end > window.start and span.start < window.end]


def _add_states(totals, gaps, states):
    """Each instant of gaps counts for the first of states that covers it."""
    for state, intervals in states:
        seconds, gaps = measure_intervals(gaps), subtract_intervals(gaps, intervals)
        totals[state] += seconds - measure_intervals(gaps)
