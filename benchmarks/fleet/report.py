"""Prints a run's slow versions, its events and the machines' load files, below its table."""

import json
from collections import Counter, defaultdict
from itertools import pairwise

import numpy as np

OUTLIER_FACTOR, MAX_LINE_COUNT = 1.5, 12
WINDOW_SECONDS = 10


def print_intervals(records, versions):
    intervals = {b.version: b.metrics.saved_at - a.metrics.saved_at for a, b in pairwise(records)}
    timed = [record for record in records[1:] if record.version in versions]
    if not timed:
        return
    seconds = [intervals[record.version] for record in timed]
    median, p99 = np.quantile(seconds, (0.5, 0.99))
    print(
        f"{len(seconds)} intervals: mean {np.mean(seconds):.3f} s, median {median:.3f},",
        f"p99 {p99:.3f}, maximum {max(seconds):.3f}; terms {sorted({r.term for r in records})}",
    )
    metrics = [record.metrics for record in timed]
    print(
        f"medians: {np.median([m.machine_bits_max or 0 for m in metrics]):.1f} bits a machine;",
        f"coordinators get {np.median([m.ingress_bytes for m in metrics]) / 1e6:.0f} MB",
        f"and send {np.median([m.egress_bytes for m in metrics]) / 1e6:.0f} MB",
    )
    counts = sum((Counter(m.event_counts, refusals=m.refused_count) for m in metrics), Counter())
    print("per step:", *(f"{kind} {n / len(metrics):.2f}" for kind, n in sorted(counts.items())))
    outliers = [r for r in timed if intervals[r.version] > OUTLIER_FACTOR * median]
    outliers = sorted(outliers, key=lambda record: -intervals[record.version])[:MAX_LINE_COUNT]
    for record in sorted(outliers, key=lambda record: record.version):
        item, version = record.metrics, record.version
        print(
            f"  version {version} at {item.saved_at:.0f}: {intervals[version]:.2f} s,",
            f"{item.worker_count} workers, {item.refused_count} refusals, {item.event_counts}",
        )
    start = records[0].metrics.saved_at
    windows = np.bincount([int((r.metrics.saved_at - start) / WINDOW_SECONDS) for r in records])
    print(f"versions in each {WINDOW_SECONDS} s from {start:.0f}:", *windows)
    print("digests:", *(f"{r.version}={r.model_digest[:8]}" for r in records[19::20][:8]))


def print_events(status):
    print("events:", status.event_counts)
    by_kind = defaultdict(list)
    for event in status.events:
        by_kind[event.kind].append(event)
    for kind in ("refusal", "leader", "probation"):
        for event in by_kind[kind][-MAX_LINE_COUNT // 2 :]:
            print(f"  {event.time:.0f} version {event.version}: {event.message}")


def print_load(paths, start, end):
    """paths hold the samples of machines.run_node. start and end are Unix times."""
    by_role = defaultdict(list)
    for path in paths:
        samples = [s for s in map(json.loads, path.read_text().splitlines()) if start < s[0] <= end]
        if samples:
            busy, steal, size = np.array([sample[2:] for sample in samples]).T
            by_role[samples[0][1]].append((busy.mean(), steal.mean(), size.max()))
    for role, rows in by_role.items():
        for label, values in (("median", np.median(rows, 0)), ("maximum", np.max(rows, 0))):
            text = "{:.0f}% busy, {:.0f}% stolen, peak {:.0f} MiB".format(*values)
            print(f"{label} of {len(rows)} {role}s: {text}")
