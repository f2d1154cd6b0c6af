"""The forecast error of each volume tier on shipments whose true mean is known.

    python benchmarks/busy_lanes.py [--seeds START STOP] [--lanes N] [--effects-only] [--set K=V]...

Five lanes carry most of the volume. A seed draws the lane count, the weekday profile, the annual
cycle, the last date and the effects of a holiday, its eve and the day after it. A campaign flag has
no effect. Odd seeds add a profile and a drift for each lane, and a shock for each date.

The error is that of the column mean against the true mean. The reference is a pooled Poisson
regression that knows which days can have an effect. A target that equals a quantile counts for the
coverage by the fraction that the true distribution puts inside the interval's levels, because an
exact interval of a sparse lane would otherwise cover over 90%.
"""

import argparse
import multiprocessing
import tempfile
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from local_training import train_model

from gradcode.common.parallel import set_thread_count
from gradcode.job_file import load_job_config
from gradcode.schema.quality import judge_quality
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.forecast_model import load_model
from gradcode.tasks.forecast_predict import PredictOptions, compute_forecasts
from gradcode.tasks.forecaster.inputs import read_manifest
from gradcode.tasks.registry import prepare_inputs

HORIZON, DAY_COUNT, LEVEL_DAY_COUNT = 14, 730, 28
TIERS = {"1-5": slice(5), "6-50": slice(5, 50), "51-500": slice(50, 500), "rest": slice(500, None)}
MAX_FALSE_RATIO = 1.1
FUTURE_SAMPLE_COUNT = 20


def draw_pallets(generator, rates):
    """Return the sums of Poisson shipments of 1 to 5 pallets."""
    return sum(size * generator.poisson(rates / 5) for size in range(1, 6))


class LaneTable:
    """Lanes are ordered by volume, and their ids are not."""

    def __init__(self, seed, lane_count=None):
        self.generator = generator = np.random.default_rng(seed)
        drawn_count, length = generator.choice([50, 200, 1000, 2000, 5000]), DAY_COUNT + HORIZON
        lane_count, days = lane_count or drawn_count, np.arange(length)
        self.dates = np.datetime64("2024-01-01") + generator.integers(365) + days
        self.ids = np.char.add("L", generator.permutation(lane_count).astype(str))
        holidays = [*generator.choice(365, 5), DAY_COUNT + generator.integers(1, HORIZON - 1)]
        self.is_holiday = np.isin(days % 365, np.remainder(holidays, 365))
        self.is_campaign = (generator.random(length) < 0.03).repeat(3)[:length]
        self.factors = {  # By the lag of the holiday.
            0: generator.choice([0, 0.15, 0.4, 0.7, 1, 1.5, 3]),
            1: generator.choice([1, 1, 0.7, 1.4]),
            -1: generator.choice([1, 1, 0.8, 1.25]),
        }
        weekend = generator.choice([(0.35, 0.1), (0.5, 0), (0, 0), (0.9, 0.7), (1.4, 0.5)])
        profile = np.append(generator.uniform(0.8, 1.3, 5), weekend)
        self.weekdays = (self.dates.astype(int) + 3) % 7
        angles = 2 * np.pi * (days / 365 + generator.random())
        day_factors = profile[self.weekdays] * (1 + generator.uniform(0, 0.3) * np.sin(angles))
        for lag, factor in self.factors.items():
            day_factors *= np.where(np.roll(self.is_holiday, lag), factor, 1)
        lane_rates = 60 / np.arange(1, lane_count + 1) ** generator.uniform(0.65, 0.85)
        lane_rates[:5] = np.array([1500, 900, 600, 400, 300]) * generator.uniform(0.3, 1.5)
        rates, shocks = (
            np.outer(lane_rates, day_factors),
            np.ones((1 + FUTURE_SAMPLE_COUNT, length)),
        )
        if seed % 2:
            rates *= generator.lognormal(0, 0.15, (lane_count, 7))[:, self.weekdays]
            rates *= np.exp(generator.normal(0, 0.005, rates.shape).cumsum(axis=1))
            shocks = generator.gamma(400, 1 / 400, shocks.shape)
        self.history = draw_pallets(generator, (rates * shocks[0])[:, :DAY_COUNT])
        self.true_means = 3 * rates[:, DAY_COUNT:]
        self.futures = draw_pallets(generator, rates[:, DAY_COUNT:] * shocks[1:, None, DAY_COUNT:])

    def create_config(self, directory, overrides):
        lanes, days = np.nonzero(self.history)
        columns = {"unique_id": pa.array(self.ids).take(lanes), "ds": self.dates[days]}
        columns |= {"y": self.history[lanes, days], "depot": pa.array(list("ABCD")).take(lanes % 4)}
        rows = pa.table(columns)
        # One row of zero for each date, so that the table ends at the origin.
        zeros = rows.take(np.zeros(DAY_COUNT, int)).set_column(1, "ds", [self.dates[:DAY_COUNT]])
        zeros = zeros.set_column(2, "y", [np.zeros(DAY_COUNT, int)])
        pq.write_table(pa.concat_tables([rows, zeros]), directory / "history.parquet")
        flags = {"holiday": 1 * self.is_holiday, "campaign": 1 * self.is_campaign}
        pq.write_table(pa.table({"ds": self.dates, **flags}), directory / "calendar.parquet")
        settings = [f"path={directory}/history.parquet", "missing=zero", "duplicates=sum"]
        settings += ["static_columns=['depot']", f"future_columns={list(flags)}"]
        settings += [f"covariate_paths=['{directory}/calendar.parquet']"]
        return load_job_config(None, [*(f"data.{setting}" for setting in settings), *overrides])


def forecast_reference(table):
    """Fit level x weekday x holiday factors to the daily totals, and give each lane its share."""
    totals, past, future = table.history.sum(axis=0), slice(DAY_COUNT), slice(DAY_COUNT, None)
    blocks = np.maximum(DAY_COUNT - 1 - np.arange(len(table.dates)), 0) // LEVEL_DAY_COUNT
    labels = [blocks, table.weekdays, *(1 * np.roll(table.is_holiday, k) for k in table.factors)]
    fitted = np.ones(len(table.dates))
    for label in labels * 50:  # Iterative proportional fitting maximizes the Poisson likelihood.
        sums = [np.bincount(label[past], values) for values in (totals, fitted[past])]
        fitted *= (sums[0] / np.maximum(sums[1], 1e-9))[label]
    recent = table.history[:, -2 * LEVEL_DAY_COUNT :].sum(axis=1)
    return np.outer(recent / recent.sum(), fitted[future])


def measure_false_ratio(table, config, directory):
    """Return the most by which a term without a true effect changes a forecast, as a ratio."""
    inputs = prepare_inputs(config, directory)
    effects = read_manifest(
        inputs, open_input_reader(inputs)
    ).architecture.features.covariate_effects
    if effects and effects.form != "factor":
        return np.inf
    ratio = 1
    for term in effects.terms if effects else ():
        if term.column or term.moderator or table.factors[term.lag] == 1:
            rows = [term.values, *term.category_values.values(), *term.series_values.values()]
            ratio = max(ratio, *(max(row) / min(row) for row in rows))
    return ratio


def compute_coverage(futures, lower, upper):
    """Return [lane, day]. See the module's docstring for ties."""
    lower, upper = np.round(lower), np.round(upper)
    below = np.clip(0.1, (futures < lower).mean(axis=0), (futures <= lower).mean(axis=0))
    return np.clip(0.9, (futures < upper).mean(axis=0), (futures <= upper).mean(axis=0)) - below


@dataclass(frozen=True)
class TableResult:
    seed: int
    lane_count: int
    false_ratio: float
    verdict: str = ""
    total_error: float = np.nan  # Of the worst day's total, over the larger of it and the mean's.
    tiers: dict | None = (
        None  # The error, that of the reference, the coverage and the pinball ratio.
    )


def compute_pinball_losses(futures, quantiles):
    errors, levels = futures[..., None] - quantiles, np.array([0.1, 0.5, 0.9])
    return np.maximum(levels * errors, (levels - 1) * errors).sum(axis=(0, 3))


def measure_table(seed, lane_count=None, overrides=(), is_trained=True):
    table = LaneTable(seed, lane_count)
    with tempfile.TemporaryDirectory() as name:
        config = table.create_config(directory := Path(name), overrides)
        false_ratio = measure_false_ratio(table, config, directory)
        if not is_trained:
            return TableResult(seed, len(table.ids), false_ratio)
        metrics = train_model(config, directory)
        rows = compute_forecasts(load_model(name), config.data.path, PredictOptions(config.data))
    lanes = {lane: index for index, lane in enumerate(table.ids)}
    indices = [lanes[lane] for lane in rows["unique_id"].to_pylist()[::HORIZON]]
    columns = np.zeros((4, *table.true_means.shape))
    for column, name in zip(columns, ("mean", "q10", "q50", "q90"), strict=True):
        column[indices] = rows[name].to_numpy().reshape(-1, HORIZON)
    errors = [np.abs(part - table.true_means) for part in (columns[0], forecast_reference(table))]
    coverages = compute_coverage(table.futures, columns[1], columns[3])
    losses = compute_pinball_losses(table.futures, np.moveaxis(columns[1:], 0, 2))
    tiers = {
        tier: [
            *(part[rows].sum() / volume for part in errors),
            coverages[rows].mean(),
            losses[rows].sum() / volume / FUTURE_SAMPLE_COUNT,
        ]
        for tier, rows in TIERS.items()
        if (volume := table.true_means[rows].sum())
    }
    totals, true_totals = columns[0].sum(axis=0), table.true_means.sum(axis=0)
    total_error = (
        np.abs(totals - true_totals) / true_totals.clip(min=true_totals.mean() / 10)
    ).max()
    verdict = judge_quality(config.training, config.training.steps, metrics).result
    return TableResult(seed, len(table.ids), false_ratio, verdict, total_error, tiers)


def print_tiers(results):
    print("| Lanes | Error | Reference | Ratio | Worst ratio | Wins | Coverage | Range | Pinball |")
    print("| --- " * 9 + "|")
    for tier in TIERS:
        if rows := [result.tiers[tier] for result in results if tier in result.tiers]:
            errors, references, coverages, losses = np.array(rows).T
            ratios = errors / references
            print(
                f"| {tier} | {errors.mean():.3f} | {references.mean():.3f} "
                f"| {np.exp(np.log(ratios).mean()):.2f} | {ratios.max():.2f} "
                f"| {(ratios < 1).sum()} of {len(rows)} | {coverages.mean():.2f} "
                f"| {coverages.min():.2f} to {coverages.max():.2f} | {losses.mean():.4f} |"
            )
    passed_count = sum(result.verdict == "passed" for result in results)
    print(f"Worst daily total: off by {max(result.total_error for result in results):.0%}.")
    print(f"The gate passed {passed_count} of {len(results)} tables.")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 20), metavar=("START", "STOP"))
    parser.add_argument("--lanes", type=int)
    parser.add_argument("--effects-only", action="store_true", help="train no network")
    parser.add_argument("--processes", type=int)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    options = {"lane_count": arguments.lanes, "overrides": arguments.set}
    measure = partial(measure_table, is_trained=not arguments.effects_only, **options)
    with multiprocessing.Pool(arguments.processes, set_thread_count, [1]) as pool:
        results = pool.map(measure, range(*arguments.seeds), chunksize=1)
    for result in results:
        if result.tiers or result.false_ratio > MAX_FALSE_RATIO:
            print(
                f"seed {result.seed}, {result.lane_count} lanes: false {result.false_ratio:.2f},",
                *(f"{a:.3f}/{b:.3f} {c:.2f}," for a, b, c, _ in (result.tiers or {}).values()),
                f"total {result.total_error:.0%} {result.verdict}",
            )
    if not arguments.effects_only:
        print_tiers(results)
    false_count = sum(result.false_ratio > MAX_FALSE_RATIO for result in results)
    print(f"{false_count} of {len(results)} tables have a false term of over 10%.")


if __name__ == "__main__":
    main()
