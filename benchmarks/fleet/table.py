"""Formats where the time of a run's steps went, as Markdown. Pure functions."""

import json
from collections import Counter, defaultdict
from itertools import pairwise

import numpy as np

from benchmarks.fleet.steps import LAST_TASK_COUNT, TASK_PHASES, TracedSteps
from gradcode.monitoring.profile import WAIT_DESCRIPTIONS, describe_bottlenecks

PHASE_ENDS = {
    "download": "Workers have applied the update",
    "compute": "Workers have computed their bundle",
    "upload": "Senders have sent it",
    "add": "Relays have their sums",
    "collect": "Owners have their terms",
    "optimize": "Owners have optimized",
    "replicate": "The leader has every total",
    "step": "**The next plan**",
    "audit": "Workers have ended their audits",
    "verify": "The step is verified",
    "save": "The step is saved",
}
REQUESTS = {
    "compute": "A shard of a bundle",
    "audit": "An audit",
    "load": "The wait for a shard's batch",
    "add": "A relay's sum of a slice",
    "recompute": "A coordinator's shard",
    "save": "A save on a majority",
    "write": "A write to one replica",
    "fsync": "A coordinator's `fsync`",
}
WORKER_STATES = {
    "compute": "Computing a bundle",
    "audit": "Computing an audit",
    "load": "In a task, waiting for its batch",
    "download": "Waiting for the update",
    "sums": "Waiting for other workers' bundles and the sums",
    **{condition: f"Waiting for {text}" for condition, text in WAIT_DESCRIPTIONS.items()},
    "other": "Waiting, with no recorded cause",
}
CAUSES = {
    "slow_machine": "A slower machine",
    "straggler": "A fault: in or behind a straggling task",
    "slow_read": "A fault: in or behind a slow read of the dataset",
    "more_work": "More work: the machine was busy since the plan",
    "waiting": "Waiting for others: the machine had been idle",
    "variation": "A somewhat longer task",
}
NODE_RATES = {
    "gradient_cores": "Gradient threads, core-seconds",
    "event_loop_cores": "Event loop",
    "other_thread_cores": "Other threads",
    "child_process_cores": "Child processes, such as a relay or etcd",
    "sent_mb_s": "Sent, MB",
    "received_mb_s": "Received, MB",
    "written_mb_s": "Written to disk, MB",
}
MIN_POOL_SECONDS = 0.001  # A step.


def format_table(measurement, timed_versions, traced_versions, link_mb_s=None):
    """The loads must be of timed_versions. link_mb_s is what a worker's link carries each way."""
    records, trace, loads = measurement
    intervals = [
        second.metrics.saved_at - first.metrics.saved_at
        for first, second in pairwise(records)
        if second.version in timed_versions
    ]
    if not intervals:
        return "No interval between two versions was timed."
    blocks = []
    if any(load.role == "worker" for load in loads):
        blocks += _format_limit(intervals, timed_versions, loads, link_mb_s)
        blocks += _format_loads(loads, np.mean(intervals))
    if (traced := TracedSteps(trace, traced_versions)).steps:
        blocks += [*_format_phases(traced, intervals), *_format_waits(traced)]
        blocks += _format_last_tasks(traced, loads)
    if trace.missing_names:
        blocks.append(f"{len(trace.missing_names)} processes sent no spans.")
    return "\n\n".join(blocks)


def _format_number(value):
    return f"{value:.{0 if value >= 50 or not value else 2 if value >= 0.2 else 3}f}"


def _format_rows(headings, rows):
    lines = [headings, ["---"] * len(headings), *rows]
    return "\n".join(f"| {' | '.join(map(str, cells))} |" for cells in lines)


def _add_field(loads, field):
    return sum(getattr(load, field) for load in loads)


def _list_hosts(loads):
    """Return one load for each machine, of which only the machine's fields are meaningful."""
    return list({load.host_id: load for load in loads}.values())


def _format_limit(intervals, versions, loads, link_mb_s):
    seconds, workers = np.mean(intervals), [load for load in loads if load.role == "worker"]

    def format_bound(label, cores, hosts):
        core_seconds, core_count = cores * seconds, _add_field(hosts, "core_count")
        method = f"{_format_number(core_seconds / len(hosts))} core-seconds a machine"
        bound = _format_number(core_seconds / core_count)
        return label, bound, f"{method}, on {core_count / len(hosts):.3g} cores"

    hosts, gradient = _list_hosts(workers), _add_field(workers, "gradient_cores")
    busy, stolen = _add_field(hosts, "busy_cores"), _add_field(hosts, "stolen_cores")
    rows = [
        format_bound("**The limit:** the workers' gradient threads", gradient, hosts),
        format_bound("All CPU time of the workers' machines", busy, hosts),
        format_bound("That, and the stolen time", busy + stolen, hosts),
    ]
    worker_hosts = {host.host_id for host in hosts}
    if others := [host for host in _list_hosts(loads) if host.host_id not in worker_hosts]:
        cores = _add_field(others, "busy_cores") + _add_field(others, "stolen_cores")
        rows.append(format_bound("The same for the other machines", cores, others))
    if link_mb_s:
        rates = (_add_field(workers, field) for field in ("sent_mb_s", "received_mb_s"))
        size = max(rates) * seconds / len(workers)
        rows.append(
            ("A worker's link", f"{size / link_mb_s:.3g}", f"{size:.3g} MB at {link_mb_s:g} MB/s")
        )
    limit = gradient * seconds / _add_field(hosts, "core_count")
    models = Counter(host.cpu_model for host in _list_hosts(loads))
    return [
        f"**A step took {seconds:.3g} s, {seconds / limit if limit else np.inf:.2f} times its "
        f"limit of {limit:.3g} s.** That is the mean of versions {versions[0]} to {versions[-1]}, "
        f"on {len(workers)} workers. The median was {np.median(intervals):.3g} s, and the maximum "
        f"{_format_number(max(intervals))} s.\nThe machines' CPU models: "
        + "; ".join(f"{model} ({count})" for model, count in models.most_common())
        + ".",
        _format_rows(("Bound on a step", "Seconds", "How it is counted"), rows),
    ]


def _format_loads(loads, step_seconds):
    columns = defaultdict(list)
    for load in sorted(loads, key=lambda load: (load.role == "coordinator", load.name)):
        columns[load.name if load.role == "coordinator" else f"The mean {load.role}"].append(load)
    rows = [
        (
            label,
            *(
                _format_number(_add_field(c, field) * step_seconds / len(c))
                for c in columns.values()
            ),
        )
        for field, label in NODE_RATES.items()
    ]
    peaks = [[load.peak_mb for load in column] for column in columns.values()]
    rows.append(("Peak memory, MB", *(f"{np.mean(sizes):.0f}" for sizes in peaks)))
    rows.append(("The largest peak", *(f"{max(sizes):.0f}" for sizes in peaks)))
    blocks = [_format_cores(loads), _format_rows(("In a step", *columns), rows)]
    lines = []
    for label, column in columns.items():
        pools = sum((Counter(json.loads(load.pool_cores)) for load in column), Counter())
        pairs = [(pool, cores * step_seconds / len(column)) for pool, cores in pools.most_common()]
        if text := ", ".join(
            f"{pool} {_format_number(s)}" for pool, s in pairs if s >= MIN_POOL_SECONDS
        ):
            lines.append(f"- {label}, core-seconds by thread pool: {text}.")
    return blocks + ["\n".join(lines)] * bool(lines)


def _format_cores(loads):
    worker_hosts, columns = {x.host_id for x in loads if x.role == "worker"}, defaultdict(list)
    for load in sorted(loads, key=lambda load: (load.host_id not in worker_hosts, load.name)):
        columns["Workers' machines" if load.host_id in worker_hosts else load.name].append(load)
    cells = []
    for column in columns.values():
        hosts, gradient = _list_hosts(column), _add_field(column, "gradient_cores")
        busy, iowait, stolen = (
            _add_field(hosts, f"{k}_cores") for k in ("busy", "iowait", "stolen")
        )
        total = _add_field(hosts, "core_count")
        shares = gradient, busy - gradient, iowait, stolen, total - busy - iowait - stolen
        cells.append([f"{max(cores / total, 0):.0%}" for cores in shares])
    labels = (
        "Workers' gradients",
        "Other computing, sending and receiving",
        "Waiting for the disk",
        "Stolen by the hypervisor",
        "Idle",
    )
    return _format_rows(("Share of the cores", *columns), zip(labels, *cells, strict=True))


def _format_phases(traced, intervals):
    ends = {label: traced.measure_phase_ends(phase) for phase, label in PHASE_ENDS.items()}
    phase_rows = [
        (label, *(_format_number(seconds) for seconds in (*times, times[2] - times[1])))
        for label, times in ends.items()
        if times is not None
    ]
    durations = {label: traced.list_durations(phase) for phase, label in REQUESTS.items()}
    request_rows = [
        (label, len(values), *(_format_number(s) for s in np.quantile(values, (0.5, 0.99, 1))))
        for label, values in ({"An interval between versions": intervals} | durations).items()
        if values
    ]
    return [
        f"The spans are of {len(traced.steps)} steps, versions {traced.steps[0].version} to "
        f"{traced.steps[-1].version}. The ends of the phases are medians over these steps.",
        _format_rows(
            ("Seconds from the plan until", "Half", "90%", "The last", "Tail"), phase_rows
        ),
        _format_rows(("Seconds of", "Count", "Median", "p99", "Maximum"), request_rows),
    ]


def _format_waits(traced):
    before, after = traced.measure_worker_states()
    parts = before, after, before + after
    state_rows = [
        (label, *(f"{part[state] / (part.total() or np.inf):.1%}" for part in parts))
        for state, label in WORKER_STATES.items()
        if state in parts[-1]
    ]
    state_rows.append(("Seconds", *(_format_number(part.total()) for part in parts)))
    profile = traced.compute_profile()
    wait_rows = [
        (
            WAIT_DESCRIPTIONS[wait.condition].capitalize(),
            f"{wait.release_count} of {profile.step_count}",
            _format_number(wait.seconds / profile.step_count),
        )
        for wait in profile.waits
    ]
    headings = "A worker's time", "Until 90% have their bundle", "From then on", "The whole step"
    blocks = [
        _format_rows(headings, state_rows),
        _format_rows(("The next plan waited for", "Plans released", "Seconds added"), wait_rows),
        "`status` and the report describe these steps as follows:",
        "\n".join(f"- {line}" for line in describe_bottlenecks(profile)),
    ]
    if (fraction := traced.measure_late_audit_fraction()) is not None:
        blocks.append(f"{fraction:.0%} of the audits started after the next plan.")
    return blocks


def _format_last_tasks(traced, loads):
    tasks = [traced.list_last_tasks(phase) for phase in TASK_PHASES]
    counts = [Counter(cause for _, cause in items) for items in tasks]
    rows = [(label, *(count[cause] for count in counts)) for cause, label in CAUSES.items()]
    heading = f"Why each step's last {LAST_TASK_COUNT} were last"
    blocks = [_format_rows((heading, "Bundles", "Audits"), [row for row in rows if any(row[1:])])]
    slow_names = {name for items in tasks for name, cause in items if cause == "slow_machine"}
    if slow := [load for load in loads if load.name in slow_names]:
        stolen = _add_field(slow, "stolen_cores") / _add_field(slow, "core_count")
        blocks.append(f"Slower machines: {len(slow)}, with {stolen:.0%} of their time stolen.")
    if owners := traced.count_last_owners().most_common():
        text = ", ".join(f"{name} in {count}" for name, count in owners)
        blocks.append(f"The last owner, by steps: {text}.")
    return blocks
