"""The mean time between saved versions, without a single stall."""


class IntervalTotals:
    def __init__(self) -> None:
        self._count, self._total_seconds, self._max_seconds = 0, 0.0, 0.0

    def add_interval(self, seconds: float) -> None:
        self._count += 1
        self._total_seconds += seconds
        self._max_seconds = max(self._max_seconds, seconds)

    @property
    def trimmed_mean(self) -> float:
        """Without the longest interval, unless that is the only one."""
        if self._count < 2:
            return self._total_seconds
        return (self._total_seconds - self._max_seconds) / (self._count - 1)
