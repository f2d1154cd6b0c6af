"""The geometry of SVG charts. templates/chart.html draws it."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode.common.formatting import format_number
from gradcode.monitoring.history import History

WIDTH, HEIGHT = 520, 220
MIN_LEFT, RIGHT, TOP, BOTTOM = 56, 486, 10, 194
LABEL_CHARACTER_WIDTH = 12  # An upper bound, for the larger font of a narrow screen.
MAX_POINT_COUNT = 220

Column = NDArray[np.float64]
Tick = tuple[float, str]


class Series(NamedTuple):
    """A line through values or, if lower is given, the area between lower and values."""

    label: str
    x: Column
    values: Column
    lower: Column | None = None
    style: Literal["line", "limit", "area", "band"] = "line"


class Chart(NamedTuple):
    title: str
    paths: Sequence[tuple[str, str, str]]  # Label, style and SVG path data.
    x_ticks: list[Tick]
    y_ticks: list[Tick]
    left: int  # The width of the labels of the y axis.


def format_tick(value: float) -> str:
    for factor, suffix in (1e12, "T"), (1e9, "G"), (1e6, "M"):
        if factor <= abs(value) < 1000 * factor:
            return f"{value / factor:.5g}{suffix}"
    return format_number(value)


def compute_ticks(low: float, high: float, min_step: float = 1e-12) -> list[float]:
    """Return about five evenly spaced round values that enclose low and high."""
    raw_step = max((high - low or abs(high) or 1) / 5, min_step, abs(high) * 1e-3)
    unit = 10.0 ** math.floor(math.log10(raw_step))
    step = next(factor * unit for factor in (1, 2, 5, 10, 20) if factor * unit >= raw_step)
    first = math.floor(low / step)
    return [index * step for index in range(first, max(math.ceil(high / step), first + 1) + 1)]


def downsample_column(
    column: Column, reduce: Callable[[Column, Any], Column] | None = None
) -> Column:
    """Return the mean, or reduce(column, starts), of at most MAX_POINT_COUNT equal buckets."""
    bounds = np.linspace(0, len(column), min(len(column), MAX_POINT_COUNT) + 1).astype(int)
    if reduce:
        return reduce(column, bounds[:-1])
    return np.add.reduceat(column, bounds[:-1]) / np.diff(bounds)


def _trace_path(x: Column, y: Column, lower: Column | None) -> str:
    """Return SVG path data with a gap at each value that is not finite."""
    indices = np.flatnonzero(np.isfinite(y if lower is None else y + lower))
    subpaths = []
    for run in np.split(indices, np.flatnonzero(np.diff(indices) > 1) + 1):
        points = list(zip(x[run].tolist(), y[run].tolist(), strict=True))
        if lower is not None:
            points += zip(x[run[::-1]].tolist(), lower[run[::-1]].tolist(), strict=True)
        if points:
            # The final "h0" makes a single point visible as a round line cap.
            subpaths.append("M" + " ".join(f"{a:.1f},{b:.1f}" for a, b in points) + "h0")
    return "".join(subpaths)


def create_chart(
    title: str, series: Sequence[Series], x_ticks: Sequence[Tick], *, include_zero: bool = True
) -> Chart:
    columns = [column for item in series for column in (item.values, item.lower)]
    values = np.concatenate([column for column in columns if column is not None])
    values = values[np.isfinite(values)]
    if include_zero or not len(values):
        values = np.append(values, 0)
    y_ticks = compute_ticks(values.min(), values.max())
    left = max(MIN_LEFT, LABEL_CHARACTER_WIDTH * max(len(format_tick(y)) for y in y_ticks) + 8)
    x_range = x_ticks[0][0], x_ticks[-1][0]

    def scale_x(x: Any) -> Any:
        return np.interp(x, x_range, (left, RIGHT))

    def scale_y(y: Any) -> Any:
        return BOTTOM + (y - y_ticks[0]) / (y_ticks[-1] - y_ticks[0]) * (TOP - BOTTOM)

    paths = []
    for label, x, upper, lower, style in series:
        scaled_lower = None if lower is None else scale_y(lower)
        paths.append((label, style, _trace_path(scale_x(x), scale_y(upper), scaled_lower)))
    return Chart(
        title,
        paths,
        [(round(float(scale_x(x)), 1), label) for x, label in x_ticks],
        [(round(float(scale_y(y)), 1), format_tick(y)) for y in y_ticks],
        left,
    )


def create_history_charts(history: History, bit_budget: float | None) -> list[Chart]:
    """Return charts by version. Series named "maximum" keep single outliers visible."""
    if history.last is None:
        return []
    x = downsample_column(history.get_column("version"))
    x_ticks = [(v, format_tick(v)) for v in compute_ticks(0, history.last.version, min_step=1)]
    maximum, minimum = np.fmax.reduceat, np.fmin.reduceat

    def create_line(label: str, column_name: str, reduce: Any = None) -> Series:
        return Series(label, x, downsample_column(history.get_column(column_name), reduce))

    intervals = [create_line("mean", "interval")]
    if history.version_count > MAX_POINT_COUNT:
        intervals.append(create_line("maximum", "interval", maximum))
    bits = [create_line("mean", "bits_mean"), create_line("maximum", "bits_max", maximum)]
    if bit_budget is not None:
        ends = np.array([x_ticks[0][0], x_ticks[-1][0]])
        bits.append(Series("budget", ends, np.full(2, bit_budget), style="limit"))
    phases, lower = [], np.zeros(len(x))
    for name in history.phase_names:
        upper = lower + downsample_column(history.get_column(f"phase:{name}"))
        phases.append(Series(name, x, upper, lower, "area"))
        lower = upper
    series_by_title = {
        "Training loss": [create_line("loss", "loss")],
        "Seconds between saved versions": intervals,
        "Seconds per phase": phases,
        "Bits per parameter per worker": bits,
        "Workers": [create_line("workers", "worker_count", minimum)],
    }
    return [
        create_chart(title, series, x_ticks, include_zero=title != "Training loss")
        for title, series in series_by_title.items()
        if series
    ]


def create_forecast_chart(example: Mapping[str, Any]) -> Chart:
    """Return the chart of one item of tasks.forecast_plot.get_validation_examples."""
    dates = example["dates"]
    actual, median, lower, upper = (
        np.array(example[key], dtype=np.float64) for key in ("actual", "median", "lower", "upper")
    )
    x = np.arange(len(dates), dtype=np.float64)
    forecast_x = example["forecast_start"] + np.arange(len(median), dtype=np.float64)
    series = [
        Series("actual", x, actual),
        Series("forecast", forecast_x, median),
        Series("forecast interval", forecast_x, upper, lower, "band"),
    ]
    tick_indices = np.linspace(0, len(dates) - 1, 4).astype(int)
    return create_chart(example["series"], series, [(i, dates[i][:10]) for i in tick_indices])
