"""The geometry of SVG charts. templates/chart.html draws it."""

import math
from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode.common.formatting import format_number
from gradcode.monitoring.history import History, Statistic
from gradcode.monitoring.profile import get_phase_index
from gradcode.schema.profile import PathTotals

WIDTH, HEIGHT = 520, 220
MIN_LEFT, RIGHT, TOP, BOTTOM = 56, 486, 10, 194
LABEL_CHARACTER_WIDTH = 12  # An upper bound, for the larger font of a narrow screen.
COLOR_COUNT = 15
LABEL_LINE_HEIGHT = 18
MARKER_OFFSETS = (-2, 0), (0, -2), (2, 0), (0, 2), (-2, 0)  # Around a point without neighbors.
MIN_PHASE_FRACTION = 0.005  # Of the critical path, for a phase to be drawn.
# Values beyond OUTLIER_FACTOR times the BULK_FRACTION quantile are cut off near CLIPPED_FACTOR.
BULK_FRACTION, OUTLIER_FACTOR, CLIPPED_FACTOR = 0.9, 4, 1.5

Column = NDArray[np.float64]
Tick = tuple[float, str]


class Series(NamedTuple):
    """A line through values or, if lower is given, the area between lower and values."""

    label: str
    x: Column
    values: Column
    lower: Column | None = None
    style: Literal["line", "limit", "area", "band"] = "line"
    color: int | None = None  # By default, its position in the chart.


class Chart(NamedTuple):
    title: str
    paths: Sequence[tuple[str, str, str]]  # Label, CSS classes and SVG path data.
    x_ticks: list[Tick]
    y_ticks: list[Tick]
    left: int  # The width of the labels of the y axis.
    note: str = ""


def format_tick(value: float) -> str:
    for factor, suffix in (1e12, "T"), (1e9, "G"), (1e6, "M"):
        if factor <= abs(value) < 1000 * factor:
            return f"{value / factor:.5g}{suffix}"
    return format_number(value)


def format_time_label(text: str) -> str:
    """Return the label of an ISO 8601 time. A time of day gets a second line."""
    date, separator, time = text.partition("T")
    return f"{date}\n{time.removesuffix(':00') if len(time) > 5 else time}" if separator else text


def compute_ticks(low: float, high: float, min_step: float = 1e-12) -> list[float]:
    """Return about five evenly spaced round values that enclose low and high."""
    raw_step = max((high - low or abs(high) or 1) / 5, min_step, abs(high) * 1e-3)
    unit = 10.0 ** math.floor(math.log10(raw_step))
    step = next(factor * unit for factor in (1, 2, 5, 10, 20) if factor * unit >= raw_step)
    first = math.floor(low / step)
    return [index * step for index in range(first, max(math.ceil(high / step), first + 1) + 1)]


def find_outlier_limit(series: Sequence[Series]) -> float:
    """Return the top of the y axis if a few values would flatten the others, else infinity."""
    columns = [c for item in series if len(c := item.values[np.isfinite(item.values)])]
    bulk = max((np.quantile(c, BULK_FRACTION, method="lower") for c in columns), default=0)
    is_flattened = bulk > 0 and max(column.max() for column in columns) > OUTLIER_FACTOR * bulk
    return compute_ticks(0, CLIPPED_FACTOR * bulk)[-1] if is_flattened else math.inf


def clip_outliers(series: Sequence[Series]) -> tuple[list[Series], str]:
    """Return series without values above find_outlier_limit, and a note that states the loss."""
    if math.isinf(limit := find_outlier_limit(series)):
        return list(series), ""
    maximum = max(item.values[np.isfinite(item.values)].max(initial=0) for item in series)
    clipped = [
        item._replace(
            values=np.minimum(item.values, limit),
            lower=None if item.lower is None else np.minimum(item.lower, limit),
        )
        for item in series
    ]
    return clipped, f"cut off at {format_number(limit)}; the maximum is {format_number(maximum)}"


def _trace_path(x: Column, y: Column, lower: Column | None) -> str:
    """Return SVG path data with a gap at each value that is not finite."""
    indices = np.flatnonzero(np.isfinite(y if lower is None else y + lower))
    subpaths = []
    for run in np.split(indices, np.flatnonzero(np.diff(indices) > 1) + 1):
        points = list(zip(x[run].tolist(), y[run].tolist(), strict=True))
        if lower is not None:
            points += zip(x[run[::-1]].tolist(), lower[run[::-1]].tolist(), strict=True)
        if len(points) == 1:
            points = [(points[0][0] + a, points[0][1] + b) for a, b in MARKER_OFFSETS]
        if points:
            subpaths.append("M" + " ".join(f"{a:.1f},{b:.1f}" for a, b in points))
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
    if x_range[0] == x_range[1]:
        x_range = x_range[0] - 1, x_range[1] + 1

    def scale_x(x: Any) -> Any:
        return np.interp(x, x_range, (left, RIGHT))

    def scale_y(y: Any) -> Any:
        return BOTTOM + (y - y_ticks[0]) / (y_ticks[-1] - y_ticks[0]) * (TOP - BOTTOM)

    paths = []
    for index, (label, x, upper, lower, style, color) in enumerate(series):
        scaled_lower = None if lower is None else scale_y(lower)
        data = _trace_path(scale_x(x), scale_y(upper), scaled_lower)
        paths.append(
            (label, f"{style} color-{(index if color is None else color) % COLOR_COUNT}", data)
        )
    return Chart(
        title,
        paths,
        [(round(float(scale_x(x)), 1), label) for x, label in x_ticks],
        [(round(float(scale_y(y)), 1), format_tick(y)) for y in y_ticks],
        left,
    )


def _stack_areas(x: Column, columns: Mapping[str, Column]) -> list[Series]:
    areas, lower = [], np.zeros(len(x))
    for name, column in columns.items():
        areas.append(Series(name, x, lower + column, lower, "area"))
        lower = lower + column
    return areas


def _create_path_areas(path_history: Sequence[PathTotals]) -> list[Series]:
    """Return the mean critical path between consecutive totals, without the shortest phases."""
    pairs = pairwise([PathTotals(0, 0, {}), *path_history])
    ranges = [(first, last) for first, last in pairs if last.step_count > first.step_count]
    totals = path_history[-1].phase_seconds
    columns = {
        phase: np.repeat(
            [
                max(last.phase_seconds.get(phase, 0) - first.phase_seconds.get(phase, 0), 0)
                / (last.step_count - first.step_count)
                for first, last in ranges
            ],
            2,
        )
        for phase in sorted(totals, key=get_phase_index)
        if totals[phase] >= MIN_PHASE_FRACTION * sum(totals.values())
    }
    x = np.array([item.version for pair in ranges for item in pair], dtype=np.float64)
    return [area._replace(color=get_phase_index(area.label)) for area in _stack_areas(x, columns)]


def create_history_charts(
    history: History, bit_budget: float | None, path_history: Sequence[PathTotals] = ()
) -> list[Chart]:
    """Return charts by version. Series named "maximum" keep single outliers visible."""
    if history.last is None:
        return []
    x = history.get_column("version")
    x_ticks = [(v, format_tick(v)) for v in compute_ticks(0, history.last.version, min_step=1)]

    def create_line(label: str, column_name: str, statistic: Statistic = "mean") -> Series:
        return Series(label, x, history.get_column(column_name, statistic))

    intervals = [create_line("mean", "interval")]
    if history.versions_per_bucket > 1:
        intervals.append(create_line("maximum", "interval", "max"))
    bits = [create_line("mean", "bits_mean"), create_line("maximum", "bits_max", "max")]
    if history.get_maximum("machine_bits_max") is not None:
        bits.append(create_line("maximum with the relay", "machine_bits_max", "max"))
    if bit_budget is not None:
        ends = np.array([x_ticks[0][0], x_ticks[-1][0]])
        bits.append(Series("budget", ends, np.full(2, bit_budget), style="limit"))
    if path_history:
        phases = {"Seconds on the critical path": _create_path_areas(path_history)}
    else:
        columns = {name: history.get_phase_column(name) for name in history.phase_names}
        phases = {"Seconds between the leader's milestones": _stack_areas(x, columns)}
    series_by_title = {
        "Training loss": [create_line("loss", "loss")],
        "Seconds between saved versions": intervals,
        **phases,
        "Bits per parameter per worker": bits,
        "Workers": [create_line("workers", "worker_count", "min")],
    }
    charts = []
    for title, series in series_by_title.items():
        if series:
            clipped, note = clip_outliers(series)
            chart = create_chart(title, clipped, x_ticks, include_zero=title != "Training loss")
            charts.append(chart._replace(note=note))
    return charts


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
    ticks = [(i, format_time_label(dates[i])) for i in tick_indices]
    return create_chart(example["series"], series, ticks)
