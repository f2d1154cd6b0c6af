"""The fleet's latencies: medians over the medians that the groups measured in recent steps."""

from gradcode.protocol.timing import UNKNOWN_LATENCY_SECONDS, Latencies, LatencyTracker

SLOW_TRANSFER_RATE = 25e6  # Parameters per second, assumed until transfers have been timed.
WINDOW_STEP_COUNT = 3
MIN_CAPACITY = 7
MIN_SAMPLE_SECONDS = 1e-4


class Timings:
    def __init__(self, group_count: int, parameter_count: int = 0) -> None:
        capacity = max(MIN_CAPACITY, WINDOW_STEP_COUNT * group_count)
        transfer_seconds = UNKNOWN_LATENCY_SECONDS + parameter_count / SLOW_TRANSFER_RATE
        self.by_kind = {
            "ready": LatencyTracker(capacity, 1, transfer_seconds),
            "shard": LatencyTracker(capacity),
            "part": LatencyTracker(capacity, 1, transfer_seconds),
            "attestation": LatencyTracker(capacity),
            "step": LatencyTracker(9),
        }
        # From the last input to a sum. Each relay gives one sample a step.
        self.relay = LatencyTracker(128, 2, transfer_seconds)
        # From the last header of a slice to its merged sum. The median root gives one a step.
        self.merge = LatencyTracker(9, 1, transfer_seconds)
        self.probe = LatencyTracker(1024)  # Stands in for shards until a step has measured them.
        self._sampled_kinds: set[str] = set()
        self.refresh()

    def add_sample(self, kind: str, seconds: float) -> None:
        self._sampled_kinds.add(kind)
        self.by_kind[kind].add_sample(max(seconds, MIN_SAMPLE_SECONDS))

    def has_samples(self, kind: str) -> bool:
        return kind in self._sampled_kinds

    def refresh(self) -> None:
        for tracker in (*self.by_kind.values(), self.relay, self.merge, self.probe):
            tracker.refresh()
        medians = {kind: tracker.median for kind, tracker in self.by_kind.items()}
        if not self.has_samples("shard"):
            medians["shard"] = self.probe.median
        self.latencies = Latencies(**medians)
