"""Seeded tables with a known mean, each with one pattern that resembles a change of level."""

from copy import copy
from dataclasses import replace
from typing import ClassVar

import numpy as np
from known_mean_tables import MEDIAN_SAMPLE_COUNT, Lane

# By pattern: the time step, the horizon, the history's length, and the lanes of a large table.
PATTERNS = {
    "shutdown": (np.timedelta64(1, "D"), 14, 730, 300),
    "month_end_peak": (np.timedelta64(1, "D"), 14, 730, 300),
    "month_start_peak": (np.timedelta64(1, "D"), 3, 1100, 300),
    "ignored_promotion": (np.timedelta64(1, "D"), 14, 730, 300),
    "ignored_holiday": (np.timedelta64(1, "D"), 14, 730, 300),
    "old_return": (np.timedelta64(1, "D"), 14, 730, 300),
    "last_years_outage": (np.timedelta64(7, "D"), 8, 260, 800),
    "shifted_season": (np.timedelta64(1, "M"), 6, 96, 2200),
    "hourly_week": (np.timedelta64(60, "m"), 24, 2400, 100),
    "half_hourly_week": (np.timedelta64(30, "m"), 48, 4000, 60),
}
SMALL_LANE_COUNT = 40
AFFECTED_FRACTION = 0.25


class PatternTable:
    """Any 20 consecutive seeds cover each combination of pattern and size."""

    layout, patterns = "dense", PATTERNS

    def __init__(self, seed):
        self._generator = generator = np.random.default_rng([1, seed])
        self.pattern = pattern = list(self.patterns)[seed % len(self.patterns)]
        step, self.horizon, self.length, large_lane_count = self.patterns[pattern]
        size = ("small", "large")[seed // len(self.patterns) % 2]
        self.group = f"{pattern}, {size}"
        origin = np.datetime64("2025-01-01") + generator.integers(365)
        if pattern in ("month_end_peak", "month_start_peak", "shifted_season"):
            origin = origin.astype("M8[M]")
        elif pattern == "shutdown":
            origin = np.busday_offset(origin, 0, "forward", weekmask="Sat")
        self.dates = origin + step * np.arange(-self.length, self.horizon)
        if self.dates.dtype == "M8[M]":
            self.dates = self.dates.astype("M8[D]")
        elif self.dates.dtype == "M8[m]":
            self.dates = self.dates.astype("M8[s]")
        self._ages = -np.arange(-self.length, self.horizon)  # 1 for the last target.
        self._days = self.dates.astype("M8[D]")
        self._weekdays = (self._days.astype(int) + 3) % 7
        self._dispersion = generator.choice([15, 50, 1000])
        self._is_holiday = generator.random(len(self.dates)) < 0.03
        self._is_holiday[self.length + 2] = True
        self.columns = [pattern.removeprefix("ignored_")] * pattern.startswith("ignored_")
        lane_count = large_lane_count if size == "large" else SMALL_LANE_COUNT
        self.lanes = [
            self._draw_lane(index % round(1 / AFFECTED_FRACTION) == 1)
            for index in range(lane_count)
        ]

    def _draw_daily_factors(self, is_affected):
        """Return the factors of the level, the covariate, and the age of the last change."""
        generator, ages, months = self._generator, self._ages, self._days.astype("M8[M]")
        if self.pattern == "shutdown":
            age, length = generator.choice([5, 6, 12]), generator.choice([7, 14, 21])
            is_closed = is_affected & (ages > age) & (ages <= age + length)
            return (self._weekdays < 5) * ~is_closed, None, age
        if self.pattern == "month_end_peak":
            is_peak = (months + 1 - self._days).astype(int) <= generator.integers(3, 8)
            return np.where(is_peak & is_affected, generator.choice([3, 4, 8]), 1), None, np.inf
        if self.pattern == "month_start_peak":
            return np.where(months == self._days, 20, 1), None, np.inf
        if self.pattern == "ignored_holiday":
            return np.where(self._is_holiday & (not is_affected), 0.1, 1), self._is_holiday, np.inf
        is_promotion = (generator.random(len(ages)) < 0.05)[np.arange(len(ages)) // 7]
        if is_affected:
            return np.ones(len(ages)), (ages > 0) & (ages <= generator.integers(5, 10)), np.inf
        return np.where(is_promotion, 3, 1), is_promotion, np.inf

    def _draw_intraday_factors(self, is_affected):
        """An affected lane has a weekly peak day or a change of level."""
        generator, hours = self._generator, (self.dates - self._days) // np.timedelta64(1, "h")
        factors, age = 1.0 * ((self._weekdays < 5) & (hours >= 6) & (hours < 20)), np.inf
        if is_affected and generator.random() < 0.5:
            factors *= np.where(self._weekdays == generator.integers(5), 6, 1)
        elif is_affected:
            age = generator.integers(5, 20) * self.horizon
            factors *= np.where(self._ages <= age, generator.choice([0.1, 0.25, 4, 10]), 1)
        return factors, None, age

    def _draw_factors(self, is_affected):
        generator, ages = self._generator, self._ages
        if self.pattern == "old_return":
            return np.ones(len(ages)), None, np.inf
        if self.pattern == "last_years_outage":
            age = generator.integers(38, 50)
            is_closed = is_affected & (ages > age) & (ages <= age + generator.integers(5, 10))
            return 1.0 * ~is_closed, None, age
        if self.pattern == "shifted_season":
            profile = np.array([0.5, 0.5, 1, 1, 1, 1, 1, 1, 1, 1, 2.5, 2.5])
            age, factor = generator.integers(5, 12), generator.choice([0.1, 0.3, 3, 10])
            factors = profile[self._days.astype("M8[M]").astype(int) % 12]
            return factors * np.where(is_affected & (ages <= age), factor, 1), None, age
        if self.pattern.endswith("hourly_week"):
            return self._draw_intraday_factors(is_affected)
        return self._draw_daily_factors(is_affected)

    def _draw_lane(self, is_affected):
        generator, dispersion, horizon = self._generator, self._dispersion, self.horizon
        level, activity = generator.lognormal(4.2, 0.8), 0.08 if self.pattern == "old_return" else 1
        factors, covariate, age = self._draw_factors(is_affected)

        def draw_counts(rates):
            return generator.poisson(
                rates * generator.gamma(dispersion, 1 / dispersion, rates.shape)
            )

        rates = level * factors
        targets = draw_counts(rates[:-horizon]) * (generator.random(self.length) < activity)
        if self.pattern == "old_return" and is_affected:
            targets[5] = -10
        samples = draw_counts(np.tile(rates[-horizon:], (MEDIAN_SAMPLE_COUNT, 1)))
        return Lane(
            self.pattern if is_affected else "steady",
            age if is_affected else np.inf,
            0,
            level * activity,
            targets,
            {name: 1 * covariate for name in self.columns},
            rates[-horizon:] * activity,
            np.median(samples, axis=0) * (activity > 0.5),
        )


class WarmStartTable(PatternTable):
    """Promotions begin after the rows of the warm start's model. Odd seeds are large tables."""

    patterns: ClassVar = {"late_promotion": PATTERNS["ignored_promotion"]}
    warm_start_age = 120

    def _draw_factors(self, is_affected):
        self.columns = ["promotion"]
        is_promotion = self._generator.random(len(self._ages)) < 0.12
        is_promotion &= self._ages <= self.warm_start_age - self.horizon
        return np.where(is_promotion, 8, 1), is_promotion, np.inf

    def create_earlier_table(self):
        table, age = copy(self), self.warm_start_age
        table.dates, table.length = self.dates[:-age], self.length - age
        table.lanes = [
            replace(
                lane,
                targets=lane.targets[:-age],
                covariates={name: values[:-age] for name, values in lane.covariates.items()},
            )
            for lane in self.lanes
        ]
        return table
