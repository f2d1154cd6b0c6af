"""Observed latencies, from which every hedge takes its timeout."""

from collections import deque

UNKNOWN_LATENCY_SECONDS = 1.0
TIMER_SLACK_SECONDS = 0.01


class LatencyTracker:
    """Quantiles of recent samples. A minority of slow or lying nodes cannot move them far."""

    def __init__(self, capacity: int) -> None:
        self._samples: deque[float] = deque(maxlen=capacity)
        self.median = self.upper_quartile = UNKNOWN_LATENCY_SECONDS
        self._is_stale = False

    def add_sample(self, seconds: float) -> None:
        self._samples.append(seconds)
        self._is_stale = True

    def refresh(self) -> None:
        if self._is_stale:
            ordered = sorted(self._samples)
            self.median = ordered[len(ordered) // 2]
            self.upper_quartile = ordered[len(ordered) * 3 // 4]
            self._is_stale = False

    def get_timeout(self, factor: float) -> float:
        return factor * self.upper_quartile + TIMER_SLACK_SECONDS


class Timings:
    def __init__(self, worker_count: int) -> None:
        capacity = max(128, 2 * worker_count)
        self.ready = LatencyTracker(capacity)  # From a plan to its acknowledgement.
        self.shard = LatencyTracker(capacity)  # One quantized gradient.
        self.part = LatencyTracker(capacity)  # From an order to the last slice of a message.
        self.relay = LatencyTracker(64)  # From a relay's last input to its sum.
        self.vouch = LatencyTracker(capacity)  # From a request to cached fingerprints.
        self.step = LatencyTracker(9)  # From a plan to the sum.

    def refresh(self) -> None:
        for tracker in (self.ready, self.shard, self.part, self.relay, self.vouch, self.step):
            tracker.refresh()
