"""The tables of data.covariate_paths are joined by time, and by series or a static column."""

import random
from contextlib import nullcontext
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow.parquet as pq
import pytest
from data.data_fixtures import (
    HEADER,
    build_rows,
    create_spec,
    export_model,
    get_date,
    open_task,
    read_csv,
    run_command,
    write_csv,
    write_table,
)
from msgspec.structs import replace

from gradcode.errors import InputError
from gradcode.ingest import covariate_tables
from gradcode.ingest.sources import resolve_dataset
from gradcode.job_file import load_job_config
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.forecast_model import load_model
from gradcode.tasks.forecast_predict import predict_table
from gradcode.tasks.forecaster.inputs import list_forecast_blobs
from gradcode.tasks.registry import create_task
from gradcode.tasks.resume import prepare_resumed_inputs


def read_column(dataset, start, stop, rows=slice(None)):
    """Return [series, time] of the first future column. Time 0 has the first target."""
    offset = dataset.manifest.start
    return dataset.read_values(dataset.read_panel(0), rows, offset + start, offset + stop)[1]


def join_table(directory, rows, header, history_rows=None, **data):
    history = write_csv(directory / "history.csv", history_rows or build_rows())
    paths = (write_csv(directory / "covariates.csv", rows, header),)
    data = {"future_columns": ("x",), "future_defaults": {"x": 0}, "horizon": 2} | data
    return open_task(create_spec(directory, history, covariate_paths=paths, **data)).dataset


@pytest.mark.parametrize("default", [-1, "previous"])
@pytest.mark.parametrize("seed", range(4))
def test_any_range_of_random_tables_has_the_latest_value(tmp_path, monkeypatch, seed, default):
    monkeypatch.setattr(covariate_tables, "PART_CELL_COUNT", 8)
    generator, hubs = random.Random(seed), {"a": "north", "b": "south", "c": "north", "d": "east"}
    cells = {(generator.choice("abc"), generator.randrange(700)): x for x in range(6)}
    rows = [(i, get_date(day), 5, cells.get((i, day)), hubs[i]) for i in hubs for day in range(700)]
    history, paths = write_csv(tmp_path / "history.csv", rows, (*HEADER, "x", "hub")), []
    keys = {"unique_id": ["a", "b", "d", "z"], "hub": ["north", "south", "west"], None: [None]}
    for key_name in generator.sample(list(keys), 3):
        paths.append(str(directory := tmp_path / str(key_name)))
        days = generator.sample(range(-50, 750), generator.choice([2, 30]))
        for file_name in ("1.csv", "2.parquet"):
            rows = []
            for day in generator.choices(days, k=40):
                key, value = generator.choice(keys[key_name]), generator.choice([None, *range(9)])
                rows.append((get_date(day), value, key)[: 3 if key_name else 2])
                names = [i for i in hubs if key in (None, i, hubs[i]) and value is not None]
                cells |= {(name, day): value for name in names}
            write_table(directory / file_name, rows, ("ds", "x", key_name)[: len(rows[0])])
    data = {"future_columns": ("x",), "static_columns": ("hub",), "future_defaults": {"x": default}}
    dataset = open_task(
        create_spec(tmp_path, history, covariate_paths=tuple(paths), **data)
    ).dataset
    expected = np.full((4, 900), np.nan)
    for row, index in np.ndindex(expected.shape):
        fallback = expected[row, index - 1] if default == "previous" else default
        expected[row, index] = cells.get(("abcd"[row], index - 100), fallback)
    for _ in range(40):
        start, stop = sorted(generator.sample(range(900), 2))
        rows = generator.choice([slice(None), slice(1, 3), np.array([0, 3])])
        actual = read_column(dataset, start - 100, stop - 100, rows)
        np.testing.assert_array_equal(actual, expected[rows, start:stop])


def test_date_covers_every_hour_of_its_day(tmp_path):
    history = [("a", datetime(2024, 1, 1) + timedelta(hours=hour), 1) for hour in range(96)]
    dataset = join_table(tmp_path, [("2024-01-02", 1)], ("ds", "x"), history)
    assert read_column(dataset, 0, 96).tolist() == [[0] * 24 + [1] * 24 + [0] * 48]


def test_date_matches_a_daily_history_with_a_time_of_day(tmp_path):
    history = [("a", datetime(2024, 1, 1, 18) + timedelta(day), 1) for day in range(30)]
    dataset = join_table(tmp_path, [("2024-01-02", 1)], ("ds", "x"), history)
    assert read_column(dataset, 0, 3).tolist() == [[0, 1, 0]]


def test_holiday_on_a_weekend_does_not_move_to_a_business_day(tmp_path):
    history = build_rows("a", [day for day in range(60) if day % 7 < 5])
    dataset = join_table(tmp_path, [(get_date(5), 1), (get_date(8), 2)], ("ds", "x"), history)
    assert read_column(dataset, 4, 7).tolist() == [[0, 0, 2]]


def list_weekly_rows(weekday, shifted_weekday):
    """The third week has its row on shifted_weekday. Day 0 is a Monday."""
    days = [7 * week + (shifted_weekday if week == 2 else weekday) for week in range(30)]
    return build_rows("a", days)


def test_date_between_shifted_weekly_rows_needs_a_frequency(tmp_path):
    history, rows = list_weekly_rows(4, 3), [(get_date(7 * week), week) for week in range(30)]
    with pytest.raises(InputError, match=r"2024-01-01 lies between.*data\.frequency"):
        join_table(tmp_path, rows, ("ds", "x"), history)
    dataset = join_table(tmp_path, rows, ("ds", "x"), history, frequency="week")
    assert read_column(dataset, 0, 4).tolist() == [[0, 1, 2, 3]]


@pytest.mark.parametrize(
    ("weekdays", "table_weekdays"), [((4, 3), [4]), ((4, 3), [3]), ((0, 1), range(7))]
)
def test_shifted_weekly_rows_accept_their_weekdays_or_calendar_weeks(
    tmp_path, weekdays, table_weekdays
):
    rows = [(get_date(7 * week + day), week) for week in range(30) for day in table_weekdays]
    dataset = join_table(tmp_path, rows, ("ds", "x"), list_weekly_rows(*weekdays))
    assert read_column(dataset, 0, 4).tolist() == [[0, 1, 2, 3]]


def test_start_of_a_quarter_is_refused_for_its_last_business_days(tmp_path):
    starts = np.arange("2015-01", "2025-04", 3, "datetime64[M]").astype("datetime64[D]")
    days = np.busday_offset(starts[1:] - 1, 0, "backward")
    history = [("a", day, 1) for day in days]
    with pytest.raises(InputError, match="2015-01-01 lies between"):
        join_table(tmp_path, [(day, 1) for day in starts], ("ds", "x"), history)
    rows = [(day, index) for index, day in enumerate(days)]
    assert read_column(join_table(tmp_path, rows, ("ds", "x"), history), 0, 3).tolist() == [
        [0, 1, 2]
    ]


@pytest.mark.parametrize("day", [1, 20])
def test_date_is_refused_if_utc_moves_monthly_rows_to_the_previous_month(tmp_path, day):
    zone = ZoneInfo("Europe/Berlin")
    times = [datetime(2020 + i // 12, i % 12 + 1, day, tzinfo=zone) for i in range(40)]
    history = [("a", time.astimezone(UTC).isoformat(), 1) for time in times]
    rows = [(time.date(), index) for index, time in enumerate(times)]
    with pytest.raises(InputError, match="local times in UTC") if day == 1 else nullcontext():
        dataset = join_table(tmp_path, rows, ("ds", "x"), history)
        assert read_column(dataset, 0, 3).tolist() == [[0, 1, 2]]


def test_days_are_averaged_over_a_declared_week(tmp_path):
    history = build_rows("a", range(0, 140, 7))
    rows = [(get_date(day), day) for day in range(140)]
    with pytest.raises(InputError, match=r"2024-01-02 lies between.*data\.frequency"):
        join_table(tmp_path, rows, ("ds", "x"), history)
    dataset = join_table(tmp_path, rows, ("ds", "x"), history, frequency="week")
    assert read_column(dataset, 0, 2).tolist() == [[3, 10]]


def test_table_without_rows_gives_the_default(tmp_path):
    assert read_column(join_table(tmp_path, [], ("ds", "x")), 0, 1).tolist() == [[0], [0]]


@pytest.mark.parametrize(
    ("header", "rows", "data", "message"),
    [
        (("ds", "x"), [("2024-01-01", 1), ("2024-01-02", "?")], {}, "covariates.csv, line 3"),
        (("ds", "other"), [("2024-01-01", 1)], {}, "has no column of data.future_columns"),
        (("date", "x"), [("2024-01-01", 1)], {}, "no column named 'ds'"),
        (("ds", "x", "lane"), [("2024-01-01", 1, i) for i in "ab"], {}, "'lane'.*data.id_column"),
        (("ds", "x", "unique_id"), [("2024-01-01", 1, "A")], {}, "no series has any"),
        (("ds", "x"), [("2024-01-01", 1)], {"future_defaults": {"z": 0}}, "defaults has 'z'"),
        (("ds", "x"), [("2024-01-01", 1)], {"future_defaults": {"x": np.nan}}, "not finite"),
        (("ds", "x"), [("2024-01-01", 1)], {"future_defaults": {}}, "data.future_defaults"),
        (("ds", "x"), [("2024-01-01", 1)], {"open_column": "z"}, "no column named 'z'"),
    ],
)
def test_bad_table_or_declaration_is_refused(tmp_path, header, rows, data, message):
    with pytest.raises(InputError, match=message):
        join_table(tmp_path, rows, header, **data)


def test_job_keeps_its_table_and_predict_reads_the_current_one(tmp_path):
    def write_promotions(days):
        rows = [(get_date(day), 1) for day in days]
        return write_csv(tmp_path / "promotions.csv", rows, ("ds", "x"))

    def predict_first_day(*options):
        output = tmp_path / "forecast.csv"
        run_command("predict", tmp_path / "model", "--data", dataset, "--output", output, *options)
        return float(read_csv(output)[0]["forecast"])

    (job := tmp_path / "job.toml").write_text(
        '[data]\nfuture_columns = ["x"]\ncovariate_paths = ["promotions.csv"]\n'
        "future_defaults = { x = 0 }"
    )
    path, dataset = write_promotions(range(0, 301, 10)), tmp_path / "dataset"
    assert load_job_config(job).data.covariate_paths == (path,)
    rows = [(name, get_date(day), 100 if day % 10 else 300) for day in range(300) for name in "ab"]
    run_command("prepare", write_csv(tmp_path / "old.csv", rows[:500]), dataset)
    new_table = write_csv(tmp_path / "new.csv", rows[500:])
    run_command("prepare", new_table, dataset, "--append", "--job", job)
    data = {"future_columns": ("x",), "future_defaults": {"x": 0}}
    spec = create_spec(tmp_path / "run", dataset, covariate_paths=(path,), **data)
    export_model(spec, tmp_path / "model", 10)
    assert predict_first_day("--job", job) == pytest.approx(300, rel=0.05)
    with pytest.raises(InputError, match=r"data\.covariate_paths.*--job"):
        predict_first_day()

    write_promotions(range(0, 300, 10))
    assert predict_first_day("--job", job) == pytest.approx(100, rel=0.05)
    read_blob = open_input_reader(spec.inputs)
    job_blobs, dataset_blobs = list_forecast_blobs(spec.inputs, read_blob)
    uploaded = {digest: read_blob(digest) for digest in job_blobs + dataset_blobs}
    assert read_column(create_task(spec, uploaded.__getitem__).dataset, 300, 301).all()


def test_holidays_of_shipment_rows_are_forecast_from_a_calendar(tmp_path):
    """The withheld horizon has the holidays 2025-11-01 and 2025-11-11."""
    path, output = tmp_path / "shipments.parquet", tmp_path / "forecast.csv"
    run_command("generate", path, "--shipments", "--series=100", "--days=744")
    shipments = pq.read_table(path)
    dates = shipments["ds"].to_numpy().astype("datetime64[D]")
    pq.write_table(shipments.filter(dates < np.datetime64("2025-11-01")), path)
    data = {"frequency": "day", "duplicates": "sum", "missing": "zero"}
    paths = (str(tmp_path / "shipments-calendar.csv"),)
    spec = create_spec(tmp_path, path, future_columns=("holiday",), covariate_paths=paths, **data)
    export_model(spec, tmp_path / "model", 60)
    predict_table(load_model(str(tmp_path / "model")), str(path), output, spec.config.data)
    for date in ("2025-11-01", "2025-11-10", "2025-11-11"):
        total = sum(float(row["forecast"]) for row in read_csv(output) if row["ds"] == date)
        assert total == pytest.approx(np.sum(dates == np.datetime64(date)), rel=0.3)


def test_resume_needs_no_covariate_table(tmp_path):
    path = write_csv(tmp_path / "closures.csv", [(get_date(3), 0)], ("ds", "x"))
    data = {"open_column": "x", "future_defaults": {"x": 1}, "covariate_paths": (path,)}
    spec = create_spec(tmp_path / "run", write_csv(tmp_path / "table.csv", build_rows()), **data)
    (tmp_path / "closures.csv").unlink()
    read_blob = open_input_reader(spec.inputs)
    inputs = prepare_resumed_inputs(spec, spec.config, tmp_path / "resumed", read_blob)
    dataset = open_task(replace(spec, inputs=inputs)).dataset
    assert read_column(dataset, 2, 5).tolist() == [[1, 0, 1]] * 2


SUM_HEADER = (*HEADER, "x")
SUM_ROWS = [("a", get_date(day), 5, 0) for day in range(30)]
SUM_OPTIONS = {"duplicates": "sum", "future_columns": ("x",)}


def test_planned_values_of_one_table_are_not_averaged(tmp_path):
    def read_table(rows):
        config = DataConfig(write_csv(tmp_path / "table.csv", rows, SUM_HEADER), **SUM_OPTIONS)
        return resolve_dataset(config, tmp_path / "out")[0]

    rows = [*SUM_ROWS, ("a", get_date(30), "", 3), ("a", get_date(30), "", 0)]
    with pytest.raises(InputError, match="2024-01-31 in which 'x' is both 0 and 3"):
        read_table(rows)
    assert read_column(read_table([*rows, ("a", get_date(30), 5, 1)]), 30, 31).tolist() == [[1]]
