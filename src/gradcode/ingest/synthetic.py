"""Synthetic daily shipment history: Zipf-hot lanes, seasonality, spikes and intermittent series."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from gradcode.common.hashing import derive_seed
from gradcode.errors import InputError

DEFAULT_SERIES_COUNT = 1000
DEFAULT_DAY_COUNT = 730
FIRST_DATE = np.datetime64("2023-11-02")
FUTURE_DAY_COUNT = 14
BATCH_ROW_COUNT = 1 << 18
HOLIDAYS = ("01-01", "05-01", "05-08", "07-14", "08-15", "11-01", "11-11", "12-25", "12-26")
HOLIDAY_FACTOR = 0.2
CALENDAR_FUTURE_DAY_COUNT = 365
_REGIONS = np.array(["north", "east", "south", "west"])
_WEEKLY_PROFILES = np.array(  # Monday first, one row per region.
    [
        [1.3, 1.2, 1.2, 1.2, 1.4, 0.5, 0.2],
        [1.0, 1.0, 1.1, 1.2, 1.3, 0.9, 0.5],
        [1.6, 1.2, 1.0, 1.0, 1.1, 0.6, 0.5],
        [0.9, 1.3, 0.9, 1.4, 1.0, 1.1, 0.4],
    ]
)


def _match_holidays(day_count: int) -> np.ndarray:
    return np.array([str(FIRST_DATE + day)[5:] in HOLIDAYS for day in range(day_count)])


def generate_batch(
    lanes: range,
    series_count: int,
    day_count: int,
    seed: int,
    has_covariates: bool,
    day_factors: np.ndarray | float = 1.0,
) -> pa.Table:
    generator = np.random.default_rng(derive_seed("history", seed, lanes.start))
    lane_count, length = len(lanes), day_count + FUTURE_DAY_COUNT * has_covariates
    shape, per_lane = (lane_count, length), (lane_count, 1)
    days = FIRST_DATE.astype(np.int64) + np.arange(length)
    ranks = generator.integers(1, series_count + 1, per_lane)
    regions = generator.integers(len(_REGIONS), size=lane_count)
    weekly = _WEEKLY_PROFILES[regions] * generator.lognormal(0, 0.15, (lane_count, 7))
    phases = regions[:, None] + generator.normal(0, 0.4, per_lane)
    yearly = 1 + generator.uniform(0, 0.35, per_lane) * np.sin(days * 2 * np.pi / 365.25 + phases)
    drift = np.exp(np.cumsum(generator.normal(0, 0.012, shape), axis=1))
    rates = 3 * (series_count / ranks) ** 0.9 * weekly[:, (days + 3) % 7] * yearly * drift
    rates *= generator.gamma(30, 1 / 30, shape)
    rates *= np.where(generator.random(shape) < 0.004, generator.uniform(2, 6, per_lane), 1)
    is_intermittent = (ranks > series_count / 2) & (generator.random(per_lane) < 0.3)
    rates *= ~is_intermittent | (generator.random(shape) < generator.uniform(0.03, 0.4, per_lane))
    promotions = has_covariates & (generator.random(shape) < 0.1)
    shipments = generator.poisson(rates * (1 + 0.8 * promotions) * day_factors)
    is_late = generator.random(per_lane) < 0.05  # These lanes open during the history.
    first_days = is_late * generator.integers(0, max(day_count * 3 // 4, 1), per_lane)
    rows, offsets = np.nonzero(np.arange(length) >= first_days)
    columns = {
        "unique_id": pa.array([f"lane-{lane:06d}" for lane in lanes]).take(rows),
        "ds": pa.array(days[offsets].astype(np.int32), pa.date32()),
        "y": pa.array(shipments[rows, offsets], mask=offsets >= day_count),
    }
    if has_covariates:
        columns["promotion"] = pa.array(promotions[rows, offsets].astype(np.int8))
        columns["region"] = pa.array(_REGIONS[regions]).take(rows)
    return pa.table(columns)


def generate_history(
    series_count: int = DEFAULT_SERIES_COUNT,
    day_count: int = DEFAULT_DAY_COUNT,
    seed: int = 0,
    has_covariates: bool = False,
    day_factors: np.ndarray | float = 1.0,
) -> Iterator[pa.Table]:
    """Yield the history in batches of lanes, with the columns unique_id, ds and y.

    has_covariates adds the columns promotion and region, and FUTURE_DAY_COUNT days without y.
    """
    lane_count = max(BATCH_ROW_COUNT // day_count, 1)
    for start in range(0, series_count, lane_count):
        lanes = range(start, min(start + lane_count, series_count))
        yield generate_batch(lanes, series_count, day_count, seed, has_covariates, day_factors)


def generate_shipments(series_count: int, day_count: int, seed: int) -> Iterator[pa.Table]:
    """Yield a history with holidays as one row per shipment, with a time of day and y = 1."""
    factors = np.where(_match_holidays(day_count), HOLIDAY_FACTOR, 1)
    generator = np.random.default_rng(derive_seed("shipments", seed))
    for days in generate_history(series_count, day_count, seed, day_factors=factors):
        totals = days["y"].to_numpy().cumsum()
        for start in range(0, max(totals[-1], 1), BATCH_ROW_COUNT):
            shipments = np.arange(start, min(start + BATCH_ROW_COUNT, totals[-1]))
            rows = days.take(totals.searchsorted(shipments, side="right"))
            minutes = generator.integers(6 * 60, 22 * 60, len(rows)).astype("timedelta64[m]")
            times = rows["ds"].to_numpy().astype("datetime64[s]") + minutes
            yield pa.table(
                {"unique_id": rows["unique_id"], "ds": times, "y": np.ones(len(rows), np.int8)}
            )


def generate_calendar(day_count: int) -> pa.Table:
    """Return the holidays of generate_shipments, and of CALENDAR_FUTURE_DAY_COUNT more days."""
    flags = _match_holidays(day_count + CALENDAR_FUTURE_DAY_COUNT).astype(np.int8)
    return pa.table({"ds": FIRST_DATE + np.arange(len(flags)), "holiday": flags})


def write_history(path: Path, batches: Iterator[pa.Table]) -> int:
    """Write batches as CSV or Parquet, by the suffix of path, and return the row count."""
    writers = {".csv": pyarrow.csv.CSVWriter, ".parquet": pyarrow.parquet.ParquetWriter}
    if path.suffix.lower() not in writers:
        raise InputError(f"{path} must end in .csv or .parquet")
    first_batch = next(batches)
    row_count = first_batch.num_rows
    path.parent.mkdir(parents=True, exist_ok=True)
    with writers[path.suffix.lower()](str(path), first_batch.schema) as writer:
        writer.write_table(first_batch)
        for batch in batches:
            writer.write_table(batch)
            row_count += batch.num_rows
    return row_count
