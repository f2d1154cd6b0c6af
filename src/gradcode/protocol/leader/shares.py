"""How many slices each coordinator owns, so that all of them finish at the same time."""

from collections.abc import Mapping, Sequence
from statistics import fmean

MIN_WEIGHT = 0.25  # Of the largest weight.
MIN_SLICE_COUNT = 24  # With fewer, the shares are equal.
# In a step, a weight changes by this power of its owner's speed over the mean. A step's last term
# is noisy, so a larger one would follow the noise.
GAIN, MAX_SPEED_RATIO = 0.5, 1.5
RECOVERY_FACTOR = 1.05  # For each step in which the owners finish together.


class OwnerShares:
    def __init__(self) -> None:
        self.weights: dict[str, float] = {}

    def record_step(self, seconds: Mapping[str, float], tolerance_seconds: float) -> None:
        """seconds holds each owner's time from the last order of a message to its last slice."""
        mean = fmean(seconds.values())
        is_level = max(seconds.values()) - min(seconds.values()) <= tolerance_seconds
        weights = {}
        for owner, value in seconds.items():
            ratio = min(max(mean / value, 1 / MAX_SPEED_RATIO), MAX_SPEED_RATIO)
            weight = self.weights.get(owner, 1.0)
            weights[owner] = min(weight * RECOVERY_FACTOR, 1) if is_level else weight * ratio**GAIN
        largest = max(weights.values())
        # An owner that is absent from seconds returns with the share that it had.
        self.weights |= {name: max(value / largest, MIN_WEIGHT) for name, value in weights.items()}

    def list_owners(self, owners: Sequence[str], count: int) -> list[str]:
        """Return count of owners, interleaved in proportion to their weights."""
        weights = self.weights if count >= MIN_SLICE_COUNT else {}
        turns, result = dict.fromkeys(owners, 0.0), []
        for _ in range(count):
            result.append(owner := min(turns, key=turns.__getitem__))
            turns[owner] += 1 / weights.get(owner, 1.0)
        return result
