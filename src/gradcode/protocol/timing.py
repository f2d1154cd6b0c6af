"""Observed latencies, from which every hedge takes its timeout."""

from collections import deque
from collections.abc import Sequence

from msgspec import Struct

UNKNOWN_LATENCY_SECONDS = 1.0
# Workers that wait for an update together with most of their group get this much more time.
MAX_SHARED_DELAY_SECONDS = 8.0
TIMER_SLACK_SECONDS = 0.01
MIN_TICK_SECONDS, MAX_TICK_SECONDS = 0.004, 0.05


def compute_timeout(median_seconds: float, factor: float) -> float:
    return factor * median_seconds + TIMER_SLACK_SECONDS


def is_queue_draining(
    arrival_times: Sequence[float], expected_count: int, timeout: float, now: float
) -> bool:
    """Return whether sums may only be queued at the leader. The last quarter has no say."""
    times = arrival_times[: expected_count * 3 // 4]
    if len(times) < expected_count * 3 // 4:
        return bool(times) and now - times[-1] < timeout
    return bool(times) and now - times[-1] < (times[-1] - times[0]) / 2


class LatencyTracker:
    """The median of recent samples, which a minority of slow or lying nodes cannot move."""

    def __init__(
        self, capacity: int, min_count: int = 1, initial_seconds: float = UNKNOWN_LATENCY_SECONDS
    ) -> None:
        """The first samples are the fastest, so initial_seconds holds until there are min_count."""
        self._samples: deque[float] = deque(maxlen=capacity)
        self._min_count = min_count
        self.median = initial_seconds
        self._is_stale = False

    def add_sample(self, seconds: float) -> None:
        self._samples.append(seconds)
        self._is_stale = True

    def refresh(self) -> None:
        if self._is_stale and len(self._samples) >= self._min_count:
            self.median = sorted(self._samples)[len(self._samples) // 2]
            self._is_stale = False

    def get_timeout(self, factor: float) -> float:
        return compute_timeout(self.median, factor)


class Latencies(Struct, frozen=True, array_like=True):
    """Medians over the fleet, in seconds."""

    ready: float  # From a plan to its acknowledgement.
    shard: float  # One quantized gradient.
    part: float  # From an order to the last slice of a message.
    attestation: float  # From a key to the fingerprints of computed shards.
    step: float  # From a plan to the sum.

    @property
    def tick_seconds(self) -> float:
        """How often timeouts should be checked."""
        return min(max(self.shard / 10, MIN_TICK_SECONDS), MAX_TICK_SECONDS)

    @property
    def stall_timeout(self) -> float:
        """The time without progress after which another placement is tried."""
        return max(1.0, 3 * self.step, 10 * self.shard)
