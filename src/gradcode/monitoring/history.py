"""The measurements of a job's saved versions, in memory that does not grow with their number."""

from collections import Counter
from collections.abc import Iterable, Sequence
from math import nan
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode.schema.records import VersionRecord
from gradcode.schema.status import ClusterStatus

MAX_BUCKET_COUNT = 220  # Even, so that the buckets merge in pairs.
INTERVAL_DIGIT_COUNT = 3  # The significant digits of the quantiles.

Statistic = Literal["mean", "min", "max"]


class Aggregate(NamedTuple):
    value_count: int
    total: float
    min: float
    max: float

    @property
    def mean(self) -> float:
        return self.total / self.value_count


Bucket = dict[str, Aggregate]  # By column: the values of consecutive versions.


def _merge_buckets(first: Bucket, second: Bucket) -> Bucket:
    merged = first | second
    for name in first.keys() & second.keys():
        a, b = first[name], second[name]
        count, total = a.value_count + b.value_count, a.total + b.total
        merged[name] = Aggregate(count, total, min(a.min, b.min), max(a.max, b.max))
    return merged


def list_resume_times(status: ClusterStatus) -> list[float]:
    """Return the Unix times at which the job continued after it, or its cluster, had stopped."""
    times = [event.time for event in status.events if event.kind == "resume"]
    return [*times, status.job.submitted_at] if status.job and status.job.submitted_at else times


class History:
    """Columns of at most MAX_BUCKET_COUNT buckets of versions, and the totals of the job."""

    def __init__(
        self, records: Iterable[VersionRecord] = (), resume_times: Sequence[float] = ()
    ) -> None:
        self.last: VersionRecord | None = None
        self.version_count = 0
        self.versions_per_bucket = 1
        self.phase_names: list[str] = []
        self.totals: Counter[str] = Counter()
        self.event_counts: Counter[str] = Counter()
        self._buckets: list[Bucket] = []
        self._interval_counts: Counter[float] = Counter()  # By rounded interval.
        for record in records:
            self.append_record(record, resume_times)

    def append_record(self, record: VersionRecord, resume_times: Sequence[float] = ()) -> None:
        """The time between two versions is no step if one of resume_times lies within it."""
        metrics, last = record.metrics, self.last
        self.phase_names += [name for name in metrics.phase_seconds if name not in self.phase_names]
        row: dict[str, float] = {
            "version": record.version,
            "loss": metrics.loss,
            "bits_mean": metrics.bits_mean,
            "bits_max": metrics.bits_max,
            "worker_count": metrics.worker_count,
        } | {f"phase:{name}": seconds for name, seconds in metrics.phase_seconds.items()}
        if metrics.machine_bits_max is not None:
            row["machine_bits_max"] = metrics.machine_bits_max
        if last and any(last.metrics.saved_at < t <= metrics.saved_at for t in resume_times):
            self.totals["resumes"] += 1
        elif last:
            # A new leader's clock may be behind that of the previous leader.
            row["interval"] = max(metrics.saved_at - last.metrics.saved_at, 0)
            self._interval_counts[float(f"{row['interval']:.{INTERVAL_DIGIT_COUNT}g}")] += 1
            if last.term != record.term:
                self.totals["leader_changes"] += 1
                row["failover_interval"] = row["interval"]
        self._add_row({name: Aggregate(1, value, value, value) for name, value in row.items()})
        self.totals["refused_steps"] += metrics.refused_count
        self.totals["ingress_bytes"] += metrics.ingress_bytes
        self.totals["egress_bytes"] += metrics.egress_bytes
        self.totals["joining_bytes"] += metrics.joining_bytes
        self.event_counts.update(metrics.event_counts)
        self.version_count += 1
        self.last = record

    def _add_row(self, row: Bucket) -> None:
        if self.version_count % self.versions_per_bucket:
            self._buckets[-1] = _merge_buckets(self._buckets[-1], row)
            return
        if len(self._buckets) == MAX_BUCKET_COUNT:
            self._buckets = list(map(_merge_buckets, self._buckets[::2], self._buckets[1::2]))
            self.versions_per_bucket *= 2
        self._buckets.append(row)

    def get_column(self, name: str, statistic: Statistic = "mean") -> NDArray[np.float64]:
        """Return a value for each bucket, or NaN if none of its versions has one."""
        values = [getattr(b[name], statistic) if name in b else nan for b in self._buckets]
        return np.array(values, dtype=np.float64)

    def get_phase_column(self, phase: str) -> NDArray[np.float64]:
        """Return the mean of each bucket. A version without phase counts as 0."""
        name = f"phase:{phase}"
        return np.array(
            [b[name].total / b["version"].value_count if name in b else 0.0 for b in self._buckets]
        )

    def get_maximum(self, name: str) -> float | None:
        return max((bucket[name].max for bucket in self._buckets if name in bucket), default=None)

    def compute_interval_quantiles(self) -> dict[float, float]:
        """Return the median, 99th percentile and maximum of the intervals between versions."""
        if (maximum := self.get_maximum("interval")) is None:
            return {}
        values, counts = np.array(sorted(self._interval_counts.items())).T
        ends = np.cumsum(counts)
        # Each value holds a range of ranks. A quantile between two ranges is interpolated.
        ranks = np.column_stack([ends - counts, ends - 1]).ravel()
        return {
            level: min(float(np.interp(level * ranks[-1], ranks, values.repeat(2))), maximum)
            for level in (0.5, 0.99)
        } | {1.0: maximum}
