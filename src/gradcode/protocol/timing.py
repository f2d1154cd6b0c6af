"""Observed latencies, from which every hedge takes its timeout."""

from collections import deque

UNKNOWN_LATENCY_SECONDS = 1.0
TIMER_SLACK_SECONDS = 0.01
SLOW_TRANSFER_RATE = 25e6  # Parameters per second, assumed until transfers have been timed.


class LatencyTracker:
    """Quantiles of recent samples. A minority of slow or lying nodes cannot move them far."""

    def __init__(
        self, capacity: int, min_count: int = 1, initial_seconds: float = UNKNOWN_LATENCY_SECONDS
    ) -> None:
        """The first samples are the fastest, so initial_seconds holds until there are min_count."""
        self._samples: deque[float] = deque(maxlen=capacity)
        self._min_count = min_count
        self.median = self.upper_quartile = initial_seconds
        self._is_stale = False

    def add_sample(self, seconds: float) -> None:
        self._samples.append(seconds)
        self._is_stale = True

    def refresh(self) -> None:
        if self._is_stale and len(self._samples) >= self._min_count:
            ordered = sorted(self._samples)
            self.median = ordered[len(ordered) // 2]
            self.upper_quartile = ordered[len(ordered) * 3 // 4]
            self._is_stale = False

    def get_timeout(self, factor: float) -> float:
        return factor * self.upper_quartile + TIMER_SLACK_SECONDS


class Timings:
    def __init__(self, worker_count: int, parameter_count: int = 0) -> None:
        capacity = max(128, 2 * worker_count)
        transfer_seconds = UNKNOWN_LATENCY_SECONDS + parameter_count / SLOW_TRANSFER_RATE
        transfer = (capacity, min(worker_count // 2, 64), transfer_seconds)
        self.ready = LatencyTracker(*transfer)  # From a plan to its acknowledgement.
        self.shard = LatencyTracker(capacity)  # One quantized gradient.
        self.part = LatencyTracker(*transfer)  # From an order to the last slice of a message.
        self.relay = LatencyTracker(64, 4, transfer_seconds)  # From the last input to a sum.
        self.vouch = LatencyTracker(capacity)  # From a request to cached fingerprints.
        self.step = LatencyTracker(9)  # From a plan to the sum.

    def refresh(self) -> None:
        for tracker in (self.ready, self.shard, self.part, self.relay, self.vouch, self.step):
            tracker.refresh()
