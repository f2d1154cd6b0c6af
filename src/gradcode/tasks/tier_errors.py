"""The validation errors of the busiest, the middle and the quietest series."""

from collections.abc import Sequence

import numpy as np

from gradcode.calendars.frequency import IntegerArray
from gradcode.dataset.windows import Windows
from gradcode.schema.quality import TIER_PREFIXES

# The shares of the volume that precede the middle and the low tier, from the busiest series down.
TIER_BOUNDS = (0.5, 0.9)
STANDARD_ERROR_COUNT = 3
MIN_VOLUME_FRACTION = 0.01  # Of all tiers together. A smaller excess is within the tolerance.


class TierErrors:
    """Keeps the absolute error of each validation target until the tiers are known."""

    def __init__(self, names: Sequence[str]) -> None:
        """names starts with the model and seasonal naive."""
        self._names = names
        self._parts: list[tuple[np.ndarray, ...]] = []

    def add_errors(self, window_index: int, windows: Windows, errors: np.ndarray) -> None:
        """errors is [name, sample, horizon]."""
        is_present = ~np.isnan(windows.targets)
        terms = np.where(is_present, np.abs([*errors, windows.targets]), 0).swapaxes(0, 1)
        # The context selects the tier, since the targets would select by the errors too.
        volumes = np.fmax(np.abs(windows.history), 0).sum(axis=1, dtype=np.float64)
        self._parts.append((windows.series, np.full(len(terms), window_index), volumes, terms))

    def _compute_series_volumes(self) -> tuple[IntegerArray, np.ndarray, IntegerArray]:
        """Return the distinct series, their volumes, and each sample's index into both."""
        series, _, volumes, _ = zip(*self._parts, strict=True)
        distinct_series, rows = np.unique(np.concatenate(series), return_inverse=True)
        return distinct_series, np.bincount(rows, np.concatenate(volumes)), rows

    def list_busiest_series(self, count: int) -> IntegerArray:
        series, volumes, _ = self._compute_series_volumes()
        return np.sort(series[np.argsort(-volumes, kind="stable")[:count]])

    def compute_metrics(self) -> dict[str, float]:
        """Return each tier's WAPEs, and the excess that noise explains or that is negligible."""
        if not self._parts:
            return {}
        _, window_indices, _, terms = map(np.concatenate, zip(*self._parts, strict=True))
        _, volumes, rows = self._compute_series_volumes()
        tiers = _assign_tiers(volumes)[rows]
        # [tier, window, name, horizon]. Series share a date's shocks, so dates are the samples.
        sums = np.zeros((len(TIER_PREFIXES), window_indices.max() + 1, *terms.shape[1:]))
        np.add.at(sums, (tiers, window_indices), terms)
        total_volume, metrics = sums[:, :, -1].sum(), {}
        for prefix, tier_sums in zip(TIER_PREFIXES, sums, strict=True):
            *errors, volume = tier_sums.sum(axis=(0, 2))
            if 0 < volume < total_volume and np.isfinite(errors).all():
                differences = tier_sums[:, 0] - tier_sums[:, 1]
                noise = STANDARD_ERROR_COUNT * np.sqrt(differences.size * differences.var())
                tolerance = max(noise, MIN_VOLUME_FRACTION * total_volume)
                metrics[f"{prefix}tolerance"] = float(tolerance / volume)
                for name, error in zip(self._names, errors, strict=True):
                    metrics[f"{prefix}{name}_wape"] = float(error / volume)
        return metrics


def _assign_tiers(volumes: np.ndarray) -> np.ndarray:
    order, tiers = np.argsort(-volumes, kind="stable"), np.empty(len(volumes), np.intp)
    busier_volumes = np.cumsum(volumes[order]) - volumes[order]
    tiers[order] = np.searchsorted(np.multiply(TIER_BOUNDS, volumes.sum()), busier_volumes, "right")
    return tiers
