"""Measures how much a slow disk, pauses and a shortage of CPU time delay this coordinator."""

import os
import threading
import time
from collections import deque
from typing import NamedTuple

import psutil

from gradcode.storage.messages import Health, LinkHealth
from gradcode.storage.starvation import Starvation

SAMPLE_INTERVAL_S = 0.025
WINDOW_S = 2.0
# Traffic varies with the phases of a step, which takes seconds for a large model.
RATE_WINDOW_S = 5.0
# Steal time comes in bursts of up to 40 s, and a handover costs a large model several steps.
STEAL_WINDOW_S = 60.0
STEAL_SAMPLE_INTERVAL_S = 0.25
# A coordinator keeps at most this many CPUs busy, and an idle CPU accrues no steal time.
MAX_BUSY_CPU_COUNT = 8


class RateWindow:
    """Differentiates cumulative counters over the last window_s."""

    def __init__(self, window_s: float = RATE_WINDOW_S) -> None:
        self._window_s = window_s
        self._samples: deque[tuple[float, ...]] = deque()

    def add_sample(self, now: float, *counters: float) -> None:
        self._samples.append((now, *counters))
        while len(self._samples) > 1 and now - self._samples[1][0] >= self._window_s:
            self._samples.popleft()

    def compute_rates(self) -> list[float] | None:
        """Return each counter's increase per second, or None until the window is full."""
        if not self._samples:
            return None
        pairs = zip(self._samples[0], self._samples[-1], strict=True)
        elapsed_s, *increases = (last - first for first, last in pairs)
        return [value / elapsed_s for value in increases] if elapsed_s >= self._window_s else None


class BusyTimer:
    """Accumulates the time in which at least one thread is inside its `with` block."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._thread_count = 0
        self._busy_s = self._changed_at = 0.0

    def __enter__(self) -> None:
        self._advance(1)

    def __exit__(self, *_: object) -> None:
        self._advance(-1)

    def get_busy_seconds(self) -> float:
        return self._advance(0)

    def _advance(self, added_thread_count: int) -> float:
        with self._lock:
            now = time.monotonic()
            self._busy_s += (now - self._changed_at) * (self._thread_count > 0)
            self._changed_at = now
            self._thread_count += added_thread_count
            return self._busy_s


class Workload(NamedTuple):
    """What the application reports while a job is running. Health describes the counts."""

    reached_count: int
    is_prepared: bool  # It holds the job's recent state.
    colluder_count: int = 0
    required_count: int = 0


class Sample(NamedTuple):
    """Cumulative seconds."""

    wall_s: float
    disk_s: float
    paused_s: float
    running_s: float  # Of the application's thread.
    waiting_s: float  # Of that thread, for a CPU.
    storage_running_s: float
    storage_waiting_s: float


def read_scheduler_times(thread_id: int) -> tuple[float, float]:
    """Return the seconds that a thread has run, and has waited for a CPU."""
    try:
        # A Path would intern its names at each call (see files.FileStore).
        with open(f"/proc/self/task/{thread_id}/schedstat", "rb") as file:
            fields = file.read().split()
    except OSError:  # The kernel has no scheduler statistics.
        return 0.0, 0.0
    return int(fields[0]) / 1e9, int(fields[1]) / 1e9


class HealthMonitor:
    def __init__(self, disk_timer: BusyTimer, application_thread_id: int) -> None:
        self.starvation = Starvation()
        self._disk_timer = disk_timer
        self._application_thread_id = application_thread_id
        self._samples: deque[Sample] = deque()
        self._runnable_s = 0.0
        self._steal_window = RateWindow(STEAL_WINDOW_S)
        self._cpu_count = min(os.cpu_count() or 1, MAX_BUSY_CPU_COUNT)

    async def add_steal_sample(self) -> None:
        """Call this every STEAL_SAMPLE_INTERVAL_S."""
        times = psutil.cpu_times()
        busy_s = times.user + times.nice + times.system + times.irq + times.softirq
        self._steal_window.add_sample(time.monotonic(), times.steal, busy_s)

    async def add_sample(self) -> None:
        """Call this every SAMPLE_INTERVAL_S."""
        now = time.monotonic()
        running_s, waiting_s = read_scheduler_times(self._application_thread_id)
        storage_times = read_scheduler_times(threading.get_native_id())
        runnable_s = running_s + waiting_s + sum(storage_times)
        paused_s = 0.0
        if self._samples:
            # A pause is a delay of this call in which neither event loop ran or waited for a CPU.
            last = self._samples[-1]
            delay_s = now - last.wall_s - SAMPLE_INTERVAL_S - (runnable_s - self._runnable_s)
            paused_s = last.paused_s + max(delay_s, 0)
        self._runnable_s = runnable_s
        disk_s = self._disk_timer.get_busy_seconds()
        self._samples.append(Sample(now, disk_s, paused_s, running_s, waiting_s, *storage_times))
        while len(self._samples) > 1 and now - self._samples[1].wall_s >= WINDOW_S:
            self._samples.popleft()
        if window := self._compute_window():
            self.starvation.record_window(
                now - self._samples[-2].wall_s,
                window.wall_s,
                window.storage_running_s,
                window.storage_waiting_s,
            )

    def _compute_window(self) -> Sample | None:
        """Return the increase of each counter, or None until the samples cover WINDOW_S."""
        if not self._samples or self._samples[-1].wall_s - self._samples[0].wall_s < WINDOW_S:
            return None
        return Sample(*map(float.__sub__, self._samples[-1], self._samples[0]))

    def get_health(
        self, workload: Workload, is_eligible: bool, is_in_cooldown: bool, link: LinkHealth | None
    ) -> Health | None:
        """Return None until the samples cover WINDOW_S."""
        if (window := self._compute_window()) is None:
            return None
        stolen_cpus, busy_cpus = self._steal_window.compute_rates() or (0.0, 0.0)
        return Health(
            workload.reached_count,
            is_eligible,
            is_in_cooldown,
            disk_fraction=window.disk_s / window.wall_s,
            paused_fraction=window.paused_s / window.wall_s,
            starved_fraction=window.waiting_s / window.wall_s,
            cpu_slowdown=1 + window.waiting_s / max(window.running_s, 1e-3),
            steal_fraction=stolen_cpus / self._cpu_count,
            steal_share=stolen_cpus / max(stolen_cpus + busy_cpus, 1e-3),
            link=link,
            colluder_count=workload.colluder_count,
            required_count=workload.required_count,
        )
