"""The page of a backtest."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from gradcode.backtest.scores import Scoreboard
from gradcode.calendars.frequency import Frequency
from gradcode.monitoring.charts import Chart, Series, create_chart, format_time_label
from gradcode.monitoring.report import load_template

MAX_ROW_COUNT = 50  # Of the groups, and of the series.
MAX_GROUP_CHART_COUNT = 8
TICK_COUNT = 4


def select_rows(metrics: pa.Table, level: str, count: int | None = None) -> list[dict[str, Any]]:
    """Return the rows of level; with count, those with the largest volume."""
    rows = metrics.filter(pc.field("level") == level)
    return (rows.sort_by([("volume", "descending")])[:count] if count else rows).to_pylist()


def _list_tick_positions(count: int) -> list[int]:
    # Among slightly more points than ticks, two dates would be adjacent and overlap.
    tick_count = TICK_COUNT - (TICK_COUNT < count < 2 * TICK_COUNT - 1)
    return np.unique(np.linspace(0, count - 1, tick_count).round().astype(int)).tolist()


def _create_metric_chart(
    title: str, rows: Sequence[dict[str, Any]], metric: str, nominal: float | None = None
) -> Chart:
    x = np.arange(len(rows), dtype=np.float64)
    names = {"model": metric, "seasonal naive": f"seasonal_naive_{metric}"}
    series = [
        Series(label, x, np.array([row[name] for row in rows], np.float64))
        for label, name in names.items()
        if name in rows[0]
    ]
    if nominal is not None:
        series.append(Series("nominal", x, np.full(len(x), nominal), style="limit"))
    ticks = [(float(i), format_time_label(rows[i]["key"])) for i in _list_tick_positions(len(rows))]
    return create_chart(title, series, ticks)


def _create_total_chart(
    title: str, totals: dict[str, dict[int, np.ndarray]], frequency: Frequency
) -> Chart:
    """A NaN after each cutoff separates its line from the next one's."""
    rows = [
        row
        for by_index in totals.values()
        for row in [*([i, *sums] for i, sums in sorted(by_index.items())), [np.nan] * 4]
    ]
    x, *columns = np.array(rows, np.float64).T
    labels = "actual", "sum of the means", "seasonal naive"
    series = [Series(label, x, column) for label, column in zip(labels, columns, strict=True)]
    indices = np.unique(x[~np.isnan(x)]).astype(np.int64)
    indices = indices[_list_tick_positions(len(indices))]
    texts = map(format_time_label, frequency.format_indices(indices))
    return create_chart(title, series, list(zip(indices.tolist(), texts, strict=True)))


def render_report(
    metrics: pa.Table, scoreboard: Scoreboard, frequency: Frequency, nominal_coverage: float
) -> str:
    tables = {f"By {level}": select_rows(metrics, level) for level in ("cutoff", "horizon")}
    charts = [
        _create_metric_chart(f"{name} {title.lower()}", rows, name.lower(), nominal)
        for title, rows in tables.items()
        for name, nominal in (("WAPE", None), ("Bias", None), ("Coverage", nominal_coverage))
    ]
    groups = select_rows(metrics, "group", MAX_ROW_COUNT)
    labels = [row["key"] for row in groups[:MAX_GROUP_CHART_COUNT]]
    total_charts = [
        _create_total_chart(title, scoreboard.list_totals(label), frequency)
        for title, label in [("All series", None), *zip(labels, labels, strict=True)]
    ]
    tables |= {"Largest groups": groups} if groups else {}
    tables["Largest series"] = select_rows(metrics, "series", MAX_ROW_COUNT)
    return load_template("backtest.html").render(
        overall=select_rows(metrics, "all")[0],
        nominal_coverage=nominal_coverage,
        charts=charts,
        total_charts=total_charts,
        tables=tables,
    )
