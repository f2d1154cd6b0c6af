"""Seeded tables of freight lanes whose true mean and median are known."""

from dataclasses import dataclass

import numpy as np

LANE_PROBABILITIES = {
    "steady": 0.36,
    "launch": 0.08,
    "launch_after_zeros": 0.06,
    "discontinued": 0.06,
    "closure": 0.12,
    "intermittent": 0.10,
    "fixed_weekdays": 0.08,
    "level_shift": 0.08,
    "spike": 0.06,
}
CHANGING_KINDS = ("launch", "launch_after_zeros", "discontinued", "closure", "level_shift", "spike")
COLUMN_PROBABILITIES = {"promotion": 0.6, "holiday": 0.6, "is_open": 0.6, "peak": 0.5, "price": 0.3}
HOLIDAYS = (0, 107, 120, 148, 159, 226, 275, 358, 359)  # Days since 1 January.
MEDIAN_SAMPLE_COUNT = 201


@dataclass(frozen=True)
class Interval:
    name: str
    horizon: int
    small_lengths: tuple[int, ...]
    large_shape: tuple[int, int]  # Series and time steps.
    promotion_length: int
    closure_lengths: tuple[int, ...]


INTERVALS = (
    Interval("daily", 14, (200, 400, 730), (450, 730), 4, (5, 14, 30, 70)),
    Interval("weekly", 8, (110, 156, 260), (1000, 260), 2, (2, 4, 10, 30)),
    Interval("monthly", 6, (48, 72, 120), (2200, 120), 1, (1, 2, 4, 12)),
)


@dataclass(frozen=True)
class Lane:
    kind: str
    change_age: float  # The time steps of history since the lane's last change; inf without one.
    first_index: int  # Of the lane's first row.
    usual_volume: float  # The mean of a time step without the lane's change and covariates.
    targets: np.ndarray  # [history]
    covariates: dict[str, np.ndarray]  # [history + horizon]
    true_means: np.ndarray  # [horizon]
    true_medians: np.ndarray  # [horizon]


class KnownMeanTable:
    """Any 12 consecutive seeds cover each combination of interval, size and layout."""

    def __init__(self, seed):
        self._generator = generator = np.random.default_rng(seed)
        self.interval = interval = INTERVALS[seed % 3]
        self.size = ("small", "large")[seed // 3 % 2]
        self.group, self.horizon = f"{interval.name}, {self.size}", interval.horizon
        self.layout = ("dense", "shipments")[seed // 6 % 2]
        small_shape = generator.choice([15, 40, 100, 200]), generator.choice(interval.small_lengths)
        lane_count, self.length = interval.large_shape if self.size == "large" else small_shape
        columns = [name for name, p in COLUMN_PROBABILITIES.items() if generator.random() < p]
        self.columns = columns if generator.random() < 0.8 else []
        self._draw_calendar()
        self._holiday_factor = generator.choice([0, 0.05, 0.3])
        self._peak_factor = generator.choice([1.3, 2, 3]) if "peak" in self.columns else 1.3
        self._promotion_factor = generator.choice([1.3, 2, 4]) if "promotion" in self.columns else 1
        self._weekend_factors = generator.choice([(0, 0), (0.3, 0), (0.5, 0.3), (1, 0.9)])
        self._volume_deviation = generator.choice([0.5, 1.2, 2])
        self._dispersion = generator.choice([5, 15, 50])
        probabilities = list(LANE_PROBABILITIES.values())
        kinds = generator.choice(list(LANE_PROBABILITIES), lane_count - 1, p=probabilities)
        self.lanes = [self._draw_lane(kind) for kind in ["steady", *kinds.tolist()]]

    def _draw_calendar(self):
        """Set the first date, the fraction of holidays and the peak flag of each time step."""
        generator, offsets = self._generator, np.arange(-self.length, self.interval.horizon + 1)
        origin = np.datetime64("2025-01-01") + generator.integers(365)
        boundaries = {
            "daily": origin + offsets,
            "weekly": np.busday_offset(origin, offsets, "forward", weekmask="Mon"),
            "monthly": (origin.astype("M8[M]") + offsets).astype("M8[D]"),
        }[self.interval.name]
        days = np.arange(boundaries[0], boundaries[-1])
        year_days = (days - days.astype("M8[Y]")).astype(int)
        indices = (boundaries - boundaries[0]).astype(int)
        self.dates = boundaries[:-1]
        holiday_counts = np.add.reduceat(np.isin(year_days, HOLIDAYS), indices[:-1])
        self._holiday_fractions = holiday_counts / np.diff(indices)
        peak_start = year_days[indices[self.length]] + generator.integers(-90, 30)
        self._is_peak = (year_days[indices[:-1]] - peak_start) % 365 < generator.integers(31, 70)

    def _draw_weekday_factors(self, kind):
        """Return [time]. A week or a month has every weekday."""
        if self.interval.name != "daily":
            return np.ones(len(self.dates))
        generator = self._generator
        factors = np.array([1, 1, 1, 1, 1, *self._weekend_factors]) * generator.uniform(0.8, 1.2, 7)
        if kind == "fixed_weekdays":
            factors *= np.isin(np.arange(7), generator.permutation(5)[: generator.integers(1, 4)])
        return factors[(self.dates.astype(int) + 3) % 7]

    def _draw_targets(self, rates, activity):
        """Return negative binomial counts with the mean rates, kept with probability activity."""
        generator, dispersion = self._generator, self._dispersion
        counts = generator.poisson(rates * generator.gamma(dispersion, 1 / dispersion, rates.shape))
        return counts * (generator.random(rates.shape) < activity)

    def _estimate_medians(self, rates, activity):
        """Sample only the counts, because the median jumps from 0 at an activity of 0.5."""
        counts = self._draw_targets(np.tile(rates, (MEDIAN_SAMPLE_COUNT, 1)), 1)
        return np.quantile(counts, max(1 - 0.5 / activity, 0), axis=0) * (activity > 0.5)

    def _draw_lane(self, kind):
        generator, interval, times = self._generator, self.interval, np.arange(len(self.dates))
        horizon, level = interval.horizon, generator.lognormal(3.7, self._volume_deviation)
        weekday_factors = self._draw_weekday_factors(kind)
        years = (self.dates - self.dates[self.length]).astype(int) / 365
        starts = generator.random(len(times)) < 0.08 / interval.promotion_length
        is_promotion = np.convolve(starts, np.ones(interval.promotion_length))[: len(times)] > 0
        prices = generator.lognormal(0, 0.08, len(times))[times // (2 * horizon)]
        rates = level * weekday_factors * np.exp(generator.normal(0, 0.15) * years)
        rates *= np.where(is_promotion, self._promotion_factor ** generator.uniform(0.7, 1.3), 1)
        rates *= np.where(self._is_peak, self._peak_factor ** generator.uniform(0.7, 1.3), 1)
        rates *= 1 - (1 - self._holiday_factor) * self._holiday_fractions
        rates *= prices**-1.5 if "price" in self.columns else 1
        max_age = min(13 * horizon, self.length - horizon)
        age = int(np.exp(generator.uniform(np.log(max(0.3 * horizon, 2)), np.log(max_age))))
        is_after, is_open, activity = times >= self.length - age, np.ones(len(times), bool), 1
        if kind in ("launch", "launch_after_zeros"):
            rates *= is_after
        elif kind == "discontinued":
            rates *= ~is_after
        elif kind == "level_shift":
            rates *= np.where(is_after, generator.choice([0.1, 0.3, 3, 10]), 1)
        elif kind == "intermittent":
            activity = generator.uniform(0.1, 0.8)
        elif kind == "closure":
            age -= horizon * ("is_open" in self.columns)  # Only a marked one reaches the horizon.
            stop = self.length - age
            is_open = (times < stop - generator.choice(interval.closure_lengths)) | (times >= stop)
        rates *= is_open
        targets = self._draw_targets(rates[:-horizon], activity)
        if kind == "spike":
            targets[-age] += round(level * generator.choice([5, 15, 50]))
        true_medians = self._estimate_medians(rates[-horizon:], activity)
        covariates = {
            "promotion": 1 * is_promotion,
            "holiday": self._holiday_fractions,
            "is_open": 1 * is_open,
            "peak": 1 * self._is_peak,
            "price": (prices * generator.lognormal(6, 0.6)).round(2),
        }
        return Lane(
            kind,
            age if kind in CHANGING_KINDS else np.inf,
            self.length - age if kind == "launch" else 0,
            level * weekday_factors.mean() * activity,
            targets,
            {name: covariates[name] for name in self.columns},
            rates[-horizon:] * activity,
            true_medians,
        )
