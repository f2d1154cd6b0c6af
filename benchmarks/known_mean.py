"""The rate of gross forecast errors on generated tables whose true mean is known.

    python benchmarks/known_mean.py [--patterns | --warm-start] [--seeds START STOP] [--set K=V]...

All values are means over the horizon. The column forecast is a median, so any value from the true
median to the true mean is exact. The column mean is compared with the true mean alone. A gross
error is off by over 5 times where the baseline, the mean of the last horizon of targets, is within
2 times. A series is settled if its last change is over two horizons old. The step error is the mean
distance of forecast from the true median over the lane's volume, limited to 1 for each series.
"""

import argparse
import multiprocessing
import tempfile
from dataclasses import dataclass
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
from known_mean_patterns import PatternTable, WarmStartTable
from known_mean_tables import KnownMeanTable, Lane
from local_training import train_model

from gradcode.common.parallel import set_thread_count
from gradcode.job_file import load_job_config
from gradcode.schema.quality import judge_quality
from gradcode.tasks.forecast_model import load_model
from gradcode.tasks.forecast_predict import predict_table

GROSS_RATIO, BASELINE_RATIO = 5, 2
# No ratio to a true mean of zero exists. A forecast from -1 to 1, or up to this fraction of the
# lane's usual volume, is therefore no gross error for it.
NEGLIGIBLE_FRACTION = 0.05
MIN_FORECAST = -1  # For a true value up to 1. An unclipped median of zeros can be -0.01.
COLUMNS = ("forecast", "mean")
VARIANTS = list(product(COLUMNS, [True, False]))  # A column, and whether the fallback is used.
DEFAULT_SETTINGS = ("model.parameters=200000", "training.batch_size=1024", "training.steps=200")


@dataclass(frozen=True)
class SeriesResult:
    series_id: str
    lane: Lane
    forecasts: dict[tuple[str, bool], np.ndarray]  # [horizon], by each of VARIANTS.

    @property
    def is_settled(self):
        return self.lane.change_age > 2 * len(self.lane.true_means)

    def is_within_ratio(self, value, ratio, column):
        true_values = self.lane.true_means if column == "mean" else self.lane.true_medians
        lower, upper = sorted([true_values.mean(), self.lane.true_means.mean()])
        maximum = max(ratio * upper, 1, NEGLIGIBLE_FRACTION * self.lane.usual_volume)
        return (lower / ratio if lower > 1 else MIN_FORECAST) <= value <= maximum

    def is_gross_error(self, variant):
        lane, column = self.lane, variant[0]
        baseline = lane.targets[lane.first_index :][-len(lane.true_means) :].mean()
        is_right = self.is_within_ratio(self.forecasts[variant].mean(), GROSS_RATIO, column)
        return self.is_within_ratio(baseline, BASELINE_RATIO, column) and not is_right

    @property
    def step_error(self):
        errors = np.abs(self.forecasts["forecast", True] - self.lane.true_medians)
        return min(errors.mean() / max(self.lane.true_means.mean(), self.lane.usual_volume), 1)


@dataclass(frozen=True)
class TableResult:
    seed: int
    group: str
    verdict: str
    series: list[SeriesResult]


def write_table(table, directory):
    """Write the table's files, and return the job settings that describe them."""
    times, path = np.arange(len(table.dates)), directory / "table.parquet"
    targets = np.pad([lane.targets for lane in table.lanes], ((0, 0), (0, table.horizon)))
    has_row = times >= np.array([[lane.first_index] for lane in table.lanes])
    lane_indices, time_indices = np.nonzero(has_row)
    targets, is_future = targets[has_row], time_indices >= table.length
    ids = pa.array([f"lane{index}" for index in range(len(table.lanes))])
    keys = {"unique_id": ids.take(lane_indices), "ds": table.dates[time_indices]}
    covariates = {
        name: np.array([lane.covariates[name] for lane in table.lanes])[has_row]
        for name in table.columns
    }
    settings = [f"data.path={path}", f"data.future_columns={table.columns}"]
    settings += ["data.open_column=is_open"] * ("is_open" in covariates)
    if table.layout == "dense":
        rows = pa.table(keys | {"y": pa.array(targets, mask=is_future)} | covariates)
        pq.write_table(rows if covariates else rows.filter(~is_future), path)
        return settings
    # The first lane keeps its zeros, so that the table has every weekday and ends at the origin.
    is_kept, shipments = (lane_indices == 0) & ~is_future, (targets // 3, targets - targets // 3)
    parts = [pa.table(keys | {"y": y}).filter((y > 0) | is_kept) for y in shipments]
    pq.write_table(pa.concat_tables(parts), path)
    if covariates:
        pq.write_table(pa.table(keys | covariates), directory / "covariates.parquet")
        settings.append(f"data.covariate_paths=['{directory}/covariates.parquet']")
    return [*settings, "data.missing=zero", "data.duplicates=sum"]


def predict_series(directory, config, replaces_flagged):
    model, path = load_model(str(directory)), directory / "forecast.csv"
    predict_table(model, config.data.path, path, config.data, replaces_flagged=replaces_flagged)
    groups = pyarrow.csv.read_csv(path).group_by("unique_id", use_threads=False)
    rows = groups.aggregate([(column, "list") for column in COLUMNS]).to_pylist()
    return {row["unique_id"]: {c: np.array(row[f"{c}_list"]) for c in COLUMNS} for row in rows}


def create_config(table, directory, overrides):
    settings = [*write_table(table, directory), f"data.horizon={table.horizon}"]
    return load_job_config(None, [*settings, *DEFAULT_SETTINGS, *overrides])


def measure_table(seed, overrides=(), table_type=KnownMeanTable):
    table = table_type(seed)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        if isinstance(table, WarmStartTable):
            (earlier := directory / "earlier").mkdir()
            train_model(create_config(table.create_earlier_table(), earlier, overrides), earlier)
            overrides = [*overrides, f"model.warm_start={earlier}"]
        config = create_config(table, directory, overrides)
        metrics = train_model(config, directory)
        rows = {option: predict_series(directory, config, option) for option in (True, False)}
    lanes = {f"lane{index}": lane for index, lane in enumerate(table.lanes)}
    series = [
        SeriesResult(key, lane, {(name, flag): rows[flag][key][name] for name, flag in VARIANTS})
        for key, lane in lanes.items()
        if table.layout == "dense" or lane.targets.any()
    ]
    verdict = judge_quality(config.training, config.training.steps, metrics).result
    return TableResult(seed, table.group, verdict, series)


def format_summary(label, results):
    """Return a row of the output. Only the series of tables that pass the gate count."""
    passed = [result for result in results if result.verdict == "passed"]
    series = [item for result in passed for item in result.series]
    cells = [label, f"{len(passed)} of {len(results)}", f"{len(series):,}"]
    for variant in VARIANTS:
        errors = [item for item in series if item.is_gross_error(variant)]
        settled_count = sum(item.is_settled for item in errors)
        cells.append(f"{len(errors) / max(len(series), 1):.2%} ({settled_count})")
    cells.append(f"{sum(item.step_error for item in series) / max(len(series), 1):.4f}")
    return f"| {' | '.join(cells)} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 72), metavar=("START", "STOP"))
    parser.add_argument("--patterns", action="store_true", help="use known_mean_patterns.py")
    parser.add_argument("--warm-start", action="store_true", help="use its WarmStartTable")
    parser.add_argument("--processes", type=int)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    table_type = PatternTable if arguments.patterns else KnownMeanTable
    table_type = WarmStartTable if arguments.warm_start else table_type
    measure = partial(measure_table, overrides=arguments.set, table_type=table_type)
    with multiprocessing.Pool(arguments.processes, set_thread_count, [1]) as pool:
        results = pool.map(measure, range(*arguments.seeds), chunksize=1)
    print("The rate of gross errors, and in parentheses the number of settled series with one.")
    print("| Tables | Passed | Series | forecast | No fallback | mean | No fallback | Step error |")
    print("| --- " * 8 + "|")
    for group in sorted({result.group for result in results}):
        print(format_summary(group, [result for result in results if result.group == group]))
    print(format_summary("all", results))
    for result in results:
        for item in result.series:
            if item.is_settled and any(map(item.is_gross_error, VARIANTS)):
                print(
                    f"seed {result.seed}, {item.series_id}, {item.lane.kind}: true mean "
                    f"{item.lane.true_means.mean():.3g}, true median "
                    f"{item.lane.true_medians.mean():.3g}, forecasts",
                    *(f"{value.mean():.3g}" for value in item.forecasts.values()),
                )


if __name__ == "__main__":
    main()
