"""The measurements of a job's saved versions, as columns."""

from array import array
from collections import Counter
from collections.abc import Iterable
from math import nan

import numpy as np
from numpy.typing import NDArray

from gradcode.schema.records import VersionRecord


class History:
    """Append-only columns with one value per saved version, and their running totals."""

    def __init__(self, records: Iterable[VersionRecord] = ()) -> None:
        self.last: VersionRecord | None = None
        self.version_count = 0
        self.phase_names: list[str] = []
        self.totals: Counter[str] = Counter()
        self.event_counts: Counter[str] = Counter()
        self._columns: dict[str, array[float]] = {}
        for record in records:
            self.append_record(record)

    def append_record(self, record: VersionRecord) -> None:
        metrics = record.metrics
        self.phase_names += [name for name in metrics.phase_seconds if name not in self.phase_names]
        row = {
            "version": record.version,
            "loss": metrics.loss,
            # A new leader's clock may be behind that of the previous leader.
            "interval": max(metrics.saved_at - self.last.metrics.saved_at, 0) if self.last else nan,
            "bits_mean": metrics.bits_mean,
            "bits_max": metrics.bits_max,
            "worker_count": metrics.worker_count,
        } | {f"phase:{name}": metrics.phase_seconds.get(name, 0) for name in self.phase_names}
        for name, value in row.items():
            if name not in self._columns:
                self._columns[name] = array("d", [0]) * self.version_count
            self._columns[name].append(value)
        self.totals["refused_steps"] += metrics.refused_count
        self.totals["leader_changes"] += self.last is not None and self.last.term != record.term
        self.totals["ingress_bytes"] += metrics.ingress_bytes
        self.totals["egress_bytes"] += metrics.egress_bytes
        self.event_counts.update(metrics.event_counts)
        self.version_count += 1
        self.last = record

    def get_column(self, name: str) -> NDArray[np.float64]:
        return np.array(self._columns.get(name, ()), dtype=np.float64)

    def compute_interval_quantiles(self) -> dict[float, float]:
        """Return the median, 99th percentile and maximum of the intervals between versions."""
        intervals = self.get_column("interval")[1:]
        if not len(intervals):
            return {}
        return {level: float(np.quantile(intervals, level)) for level in (0.5, 0.99, 1.0)}
