"""Lateness is relative to peers: an operation is late only once most of its cohort has finished.

Every deadline follows from a quantile that a minority of slow or lying nodes cannot move, and from
times that the observer has measured itself. journal/design/data-plane.md explains the factors.
"""

from collections import deque
from math import ceil, inf

from gradcode.schema.job import CHECKED_SHARD_FACTOR

# Once a fraction of a cohort has finished after t seconds, the rest have until factor * t.
QUANTILE_FACTORS = ((0.5, 2.2), (0.75, 1.5), (0.9, 1.2))
# Every deadline has this slack, so that none is shorter than the noise of a step.
MIN_SLACK_SECONDS, SLACK_FRACTION = 0.02, 0.08
# While most of a cohort is late, it gets this long before anything is tried.
MIN_STALL_SECONDS, STALL_STEP_COUNT = 1.0, 3
MIN_TICK_SECONDS, MAX_TICK_SECONDS = 0.004, 0.025
INITIAL_STEP_SECONDS, STEP_SECONDS_PER_PROBE = 1.0, 6
MAX_BUNDLE_FACTOR = 2
SPEED_SAMPLE_COUNT, MIN_TASK_SECONDS, MAX_TASK_SECONDS = 5, 1e-4, 86_400.0


class Cohort:
    """size operations that have started together."""

    def __init__(self, size: int, started_at: float) -> None:
        self.started_at = started_at
        self.finished_count = 0
        self.median_seconds: float | None = None
        self.deadline = inf  # Without slack.
        self._factors = {ceil(fraction * size): factor for fraction, factor in QUANTILE_FACTORS}

    def record_finish(self, now: float) -> None:
        self.finished_count += 1
        if factor := self._factors.get(self.finished_count):
            seconds = now - self.started_at
            self.deadline = min(self.deadline, self.started_at + factor * seconds)
            if self.median_seconds is None:
                self.median_seconds = seconds


class RollingMedian:
    """The median of the last samples, or initial_seconds without any."""

    def __init__(self, capacity: int, initial_seconds: float) -> None:
        self._samples: deque[float] = deque(maxlen=capacity)
        self._seconds = initial_seconds
        self._pending_count = 0

    def add_sample(self, seconds: float) -> None:
        self._samples.append(seconds)
        self._pending_count += 1

    @property
    def seconds(self) -> float:
        if self._pending_count > len(self._samples) // 16:
            self._seconds = sorted(self._samples)[len(self._samples) // 2]
            self._pending_count = 0
        return self._seconds


class TaskSpeed:
    """The median of a worker's last task times, so that one straggling task changes nothing."""

    def __init__(self) -> None:
        self._samples: deque[float] = deque(maxlen=SPEED_SAMPLE_COUNT)
        self.seconds = 0.0  # Until it is known.

    def add_sample(self, seconds: float) -> None:
        samples = self._samples
        samples.append(min(max(seconds, MIN_TASK_SECONDS), MAX_TASK_SECONDS))
        if len(samples) > 1:
            self.seconds = sorted(samples)[(len(samples) - 1) // 2]


class Timings:
    """The leader's medians over the fleet and the last steps."""

    def __init__(self) -> None:
        self.inherited_step_seconds = 0.0  # What an earlier leader measured, if any did.
        self.probe = RollingMedian(64, 0.0)  # A shard of the join test, as the workers report it.
        self.step = RollingMedian(15, 0.0)  # From a plan to its sum.
        self.task = RollingMedian(512, 0.0)  # Between two reports of a worker that has tasks.
        self.upload = RollingMedian(15, 0.0)  # From a lane's last order to half of its terms.
        # The time of a task of a checked version (JobSpec.is_checked_version), over the median.
        self.checked_task_factor = RollingMedian(512, CHECKED_SHARD_FACTOR)
        # A worker's time for a shard of its bundle, which it also sends, over that of its audit.
        self.bundle_ratio = RollingMedian(512, 1.0)
        self.is_checking = False  # Such a version is unverified, and so delays every worker.

    @property
    def task_factor(self) -> float:
        factor = self.checked_task_factor.seconds if self.is_checking else 1
        return min(max(factor, 1), 2 * CHECKED_SHARD_FACTOR)

    @property
    def bundle_factor(self) -> float:
        return min(max(self.bundle_ratio.seconds, 1), MAX_BUNDLE_FACTOR)

    @property
    def step_seconds(self) -> float:
        estimate = max(INITIAL_STEP_SECONDS, STEP_SECONDS_PER_PROBE * self.probe.seconds)
        return self.step.seconds or self.inherited_step_seconds or estimate

    @property
    def task_seconds(self) -> float:
        return self.task_factor * (self.task.seconds or self.step_seconds / 2)

    @property
    def upload_seconds(self) -> float:
        return self.upload.seconds or self.step_seconds / 2

    @property
    def slack_seconds(self) -> float:
        return MIN_SLACK_SECONDS + SLACK_FRACTION * self.step_seconds

    @property
    def stall_seconds(self) -> float:
        return max(MIN_STALL_SECONDS, STALL_STEP_COUNT * self.task_factor * self.step_seconds)

    @property
    def tick_seconds(self) -> float:
        """How often deadlines are checked."""
        return min(max(self.step_seconds / 25, MIN_TICK_SECONDS), MAX_TICK_SECONDS)

    def get_deadline(self, cohort: Cohort) -> float:
        """Return the time from which an unfinished member of cohort is late."""
        if cohort.median_seconds is None:
            return cohort.started_at + self.stall_seconds
        return cohort.deadline + self.slack_seconds
