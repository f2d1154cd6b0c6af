"""`gradcode backtest`, with its models trained in this process."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from data.data_fixtures import HEADER, build_rows, get_date, read_csv, write_csv

import gradcode
from gradcode.cli.main import main

SETTINGS = ["model.parameters=10000", "training.batch_size=64", "training.steps=4"]
COVARIATE_SETTING = "data.future_columns=['promotion']"
COLUMNS = (*HEADER, "region", "promotion", "fuel")
CUTOFF_DAY = 120  # A Tuesday.


def draw_rows(seed, ids, days, weekday_count, scale=1):
    """promotion, which is known in advance, does not depend on seed."""
    generator = np.random.default_rng(seed)
    return [
        (name, get_date(day), scale * target, name[0], int(day % 5 == 0), generator.uniform(1, 2))
        for name in ids
        for day in days
        if day % 7 < weekday_count and (target := 1 + generator.poisson(20 + 20 * (day % 5 == 0)))
    ]


def run_backtest(directory, rows, *options, header=COLUMNS):
    directory.mkdir(exist_ok=True)
    table = write_csv(directory / "table.csv", rows, header)
    options = [f"--data={table}", f"--output-dir={directory / 'out'}", *options]
    return main(["backtest", *(f"--set={setting}" for setting in SETTINGS), *options])


@pytest.mark.parametrize("rule", ["data.missing=mask", "data.duplicates=sum"])
def test_rows_after_a_cutoff_change_no_bit_of_its_forecast(tmp_path, rule):
    """The other rows are negative, go on for longer, and add a series, a region and Saturdays."""
    ids, known_days = ["north-1", "north-2", "south-1"], range(CUTOFF_DAY + 1, CUTOFF_DAY + 25)
    earlier_rows = draw_rows(0, ids, range(CUTOFF_DAY + 1), 5)
    other_rows = draw_rows(2, ids, known_days, 5, -1000)
    other_rows += draw_rows(3, [*ids, "east-1"], range(known_days.stop, 300), 6, 1000)
    other_rows += draw_rows(4, ["east-2"], known_days, 5)
    settings = [rule, COVARIATE_SETTING, "data.past_columns=['fuel']"]
    settings += ["data.static_columns=['region']", "data.weight_column=y", "data.missing=mask"]
    options = [f"--cutoff={get_date(CUTOFF_DAY)}", *(f"--set={item}" for item in settings)]
    tables = []
    for name, later_rows in {
        "first": draw_rows(1, ids, known_days, 5),
        "other": other_rows,
    }.items():
        assert run_backtest(tmp_path / name, earlier_rows + later_rows, *options) == 0
        tables.append(pq.read_table(tmp_path / name / "out/forecasts.parquet"))
    first, other = tables
    assert len(first) == 3 * 14 and first["ds"][0].as_py() == get_date(CUTOFF_DAY + 1)
    assert first.drop_columns("actual").equals(other.drop_columns("actual"))
    assert pc.all(pc.not_equal(first["actual"], other["actual"]), skip_nulls=False).as_py()


def compute_expected_metrics(rows):
    actual, median, mean, lower, upper, naive = (
        np.array([row[name] for row in rows], float)
        for name in ("actual", "forecast", "mean", "q10", "q90", "seasonal_naive")
    )
    times = np.unique([str(row["ds"]) for row in rows], return_inverse=True)[1]
    return {
        "target_count": len(rows),
        "wape": abs(median - actual).sum() / actual.sum(),
        "bias": mean.sum() / actual.sum() - 1,
        "coverage": np.mean((lower <= actual) & (actual <= upper)),
        "seasonal_naive_wape": abs(naive - actual).sum() / actual.sum(),
        "total_wape": abs(np.bincount(times, mean - actual)).sum() / actual.sum(),
    }


def test_metrics_are_those_of_the_forecasts_and_the_table(tmp_path, capsys):
    rows = draw_rows(0, ["north-1", "north-2", "<south>"], range(100), 7)
    del rows[90]
    options = "--cutoff-count=2", "--group-by=region", f"--set={COVARIATE_SETTING}"
    assert run_backtest(tmp_path, rows, *options) == 0
    assert f"cutoff {get_date(71)}" in capsys.readouterr().out
    forecasts = pq.read_table(tmp_path / "out/forecasts.parquet").to_pylist()
    targets = {(name, time): target for name, time, target, *_ in rows}
    for index, row in enumerate(forecasts):
        assert row["actual"] == targets.get((row["unique_id"], row["ds"]))
        last_week = get_date((71 if index < 42 else 85) - 6 + index % 7)
        assert row["seasonal_naive"] == targets[row["unique_id"], last_week]
        row |= {"all": "", "horizon": str(index % 14 + 1)}
        row |= {"series": row["unique_id"], "group": row["unique_id"][0]}
    metrics = read_csv(tmp_path / "out/metrics.csv")
    assert len(metrics) == 1 + 2 + 14 + 2 + 3
    for metric in metrics:
        selected = [row for row in forecasts if row[metric["level"]] == metric["key"]]
        expected = compute_expected_metrics([row for row in selected if row["actual"]])
        if metric["level"] in ("horizon", "series"):
            del expected["total_wape"]
        assert {key: float(metric[key]) for key in expected} == pytest.approx(expected, abs=1e-6)
    page = (tmp_path / "out/backtest.html").read_text()
    assert page.count("<svg") == 6 + 3 and "&lt;south&gt;" in page and "<south>" not in page

    table = pa.table(dict(zip(COLUMNS, map(list, zip(*rows, strict=True)), strict=True)))
    cutoffs = [get_date(71), get_date(85)]
    settings = [*SETTINGS, COVARIATE_SETTING]
    result = gradcode.run_backtest(None, table, settings=settings, cutoffs=cutoffs)
    assert result["wape"][0].as_py() == float(metrics[0]["wape"])


def test_shipment_rows_have_the_errors_of_their_dense_table(tmp_path):
    generator = np.random.default_rng(0)
    rows = [
        (i, get_date(day), generator.poisson(2) + (day == 0)) for i in "ab" for day in range(80)
    ]
    shipments = [(name, time, 1) for name, time, count in rows for _ in range(count)]
    options = ["--cutoff-count=1", "--set=model.quantiles=[0.5]"]
    assert run_backtest(tmp_path / "dense", rows, *options, header=HEADER) == 0
    options += ["--set=data.duplicates=sum", "--set=data.missing=zero"]
    assert run_backtest(tmp_path / "shipments", shipments, *options, header=HEADER) == 0
    dense, summed = (
        read_csv(tmp_path / name / "out/metrics.csv") for name in ("dense", "shipments")
    )
    assert dense == summed and dense[0]["coverage"] == ""


@pytest.mark.parametrize(
    ("option", "message"),
    [
        ("--cutoff=yesterday", "is not an ISO 8601 date"),
        ("--cutoff=2024-02-29", "the data is from 2024-01-01 to 2024-02-29"),
        ("--cutoff-count=3", "the cutoff 2024-01-18 needs 28 time steps"),
        ("--group-by=depot", "'depot'"),
    ],
)
def test_bad_option_writes_nothing(tmp_path, capsys, option, message):
    assert run_backtest(tmp_path, build_rows(), option, header=HEADER) == 2
    assert message in capsys.readouterr().err and not (tmp_path / "out").exists()


def test_omitted_zeros_before_a_cutoff_give_the_forecast_of_stored_zeros(tmp_path):
    rows = build_rows(days=[day for day in range(1, 140) if not 118 <= day <= CUTOFF_DAY])
    zeros = [(name, get_date(day), 0) for name in "ab" for day in range(118, CUTOFF_DAY + 1)]
    options, tables = (f"--cutoff={get_date(CUTOFF_DAY)}", "--set=data.missing=zero"), []
    for name, table_rows in {"omitted": rows, "stored": rows + zeros}.items():
        assert run_backtest(tmp_path / name, table_rows, *options, header=HEADER) == 0
        tables.append(pq.read_table(tmp_path / name / "out/forecasts.parquet"))
    assert min(tables[0]["ds"].to_pylist()) == get_date(CUTOFF_DAY + 1)
    assert tables[0].equals(tables[1])


def test_seasonal_naive_is_zero_on_closed_days(tmp_path):
    rows = [("a", get_date(day), 100 * (day % 7 < 5), int(day % 7 < 5)) for day in range(150)]
    options = f"--cutoff={get_date(CUTOFF_DAY)}", "--set=data.open_column=is_open"
    assert run_backtest(tmp_path, rows, *options, header=(*HEADER, "is_open")) == 0
    table = pq.read_table(tmp_path / "out/forecasts.parquet")
    assert table["seasonal_naive"].to_pylist() == table["actual"].to_pylist()
