"""Covariate joins equal those of an independent model, or are refused."""

import logging
import random
from contextlib import nullcontext
from datetime import UTC, date, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from data.data_fixtures import (
    HEADER,
    build_rows,
    create_spec,
    forecast_table,
    get_date,
    open_task,
    prepare_table,
    read_csv,
    run_command,
    write_csv,
    write_table,
)
from data.test_covariate_tables import join_table, read_column

from gradcode.dataset.covariate_join import JoinedDataset
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import open_blob_reader
from gradcode.tasks.forecast_model import load_model
from gradcode.tasks.forecaster.covariates import create_join
from gradcode.tasks.prediction.inputs import open_prediction_inputs

HUBS = {"a": "north", "b": "south", "c": "north"}
KEYS = {"unique_id": ["a", "b", "z"], "hub": ["north", "south"], None: [None]}
HOUR, DAY = timedelta(hours=1), timedelta(1)
DEFAULTS = [None, -1, "previous"]
# By name: the model's unit of time, its count, data.frequency, and the time step of a unit.
CALENDARS = {
    "days": (DAY, 90, None, lambda time: time),
    "business_days": (DAY, 90, None, lambda time: time if time.weekday() < 5 else None),
    "weeks": (DAY, 140, "week", lambda time: time - time.weekday() * DAY),
    "months": (DAY, 366, "month", lambda time: time.replace(day=1)),
    "quarters": (DAY, 731, "quarter", lambda time: (time.year, (time.month - 1) // 3)),
    "days_of_hours": (HOUR, 480, "day", lambda time: time.date()),
    "weeks_of_hours": (HOUR, 840, "week", lambda time: time.isocalendar()[:2]),
    "hours": (HOUR, 480, None, lambda time: time),
    "opening_hours": (HOUR, 840, None, lambda time: time if 8 <= time.hour < 18 else None),
}


def join_dataset(directory, history, **data):
    dataset = prepare_table(history, directory / "dataset", **data)
    join = create_join(DataConfig(**data), dataset, 7, str(directory))
    return JoinedDataset(dataset, join, open_blob_reader(str(directory)))


def compute_expected_values(times, get_step, values, default):
    """Fill the values of one series, by time, and then average each time step."""
    steps, previous = {}, np.nan
    for time in times:
        fallback = previous if default == "previous" else np.nan if default is None else default
        previous = values.get(time, fallback)
        if (step := get_step(time)) is not None:
            steps.setdefault(step, []).extend([] if np.isnan(previous) else [previous])
    return [np.mean(known) if known else np.nan for known in steps.values()]


def write_random_table(generator, directory, times, values):
    """Write two files, of which the second revises the first, and apply them to values."""
    key_name, is_hourly = generator.choice(list(KEYS)), times[1] - times[0] == HOUR
    covers_days = is_hourly and generator.random() < 0.3
    # A midnight without further rows on its day would be a date.
    candidates = [time for time in times if not is_hourly or covers_days == (time.hour == 0)]
    candidates = generator.sample(candidates, 12)
    for file_name in ("1.csv", "2.parquet"):
        # Two adjacent rows show the resolution.
        pair = times[24:49:24] if covers_days else times[9:11]
        rows = [(time, 7, KEYS[key_name][0]) for time in pair]
        for time in generator.choices(candidates, k=12):
            value = generator.choice([None, *range(9)])
            rows.append((time, value, generator.choice(KEYS[key_name])))
        for time, value, key in rows:
            for name, hub in HUBS.items():
                if key in (None, name, hub) and value is not None:
                    values[name] |= {time + h * HOUR: value for h in range(1 + 23 * covers_days)}
        width = 3 if key_name else 2
        write_table(directory / file_name, [r[:width] for r in rows], ("ds", "x", key_name)[:width])
    return str(directory)


@pytest.mark.parametrize("default", DEFAULTS)
@pytest.mark.parametrize("calendar", CALENDARS)
@pytest.mark.parametrize("seed", range(3))
def test_join_fills_at_the_resolution_of_the_tables_and_then_averages(
    tmp_path, seed, calendar, default
):
    generator = random.Random(f"{seed} {calendar} {default}")
    unit, count, frequency, get_step = CALENDARS[calendar]
    times = [datetime(2024, 1, 1) + index * unit for index in range(count)]
    # A stored value describes its whole time step.
    stored_steps = {get_step(time) for time in generator.sample(times, 2 * (seed > 0))} - {None}
    values = {name: {t: 20 for t in times if get_step(t) in stored_steps} for name in HUBS}
    rows = [
        (name, time, 1, hub, values[name].get(time))
        for name, hub in HUBS.items()
        for time in times
        if get_step(time) is not None
    ]
    history = write_csv(tmp_path / "history.csv", rows, (*HEADER, "hub", "x"))
    paths = [
        write_random_table(generator, tmp_path / f"t{i}", times, values) for i in range(1 + seed)
    ]
    dataset = join_dataset(
        tmp_path,
        history,
        frequency=frequency,
        duplicates="sum" if frequency else "error",
        static_columns=("hub",),
        future_columns=("x",),
        future_defaults={} if default is None else {"x": default},
        covariate_paths=tuple(paths),
    )
    expected = np.array(
        [compute_expected_values(times, get_step, values[n], default) for n in HUBS]
    )
    whole = read_column(dataset, 0, expected.shape[1])
    np.testing.assert_allclose(whole, expected, rtol=1e-6)
    for _ in range(20):
        start, stop = sorted(generator.sample(range(expected.shape[1] + 1), 2))
        rows = generator.choice([slice(None), slice(1, 3), np.array([0, 2])])
        np.testing.assert_array_equal(
            read_column(dataset, start, stop, rows), whole[rows, start:stop]
        )


@pytest.mark.parametrize("table_zone", ["UTC", "America/New_York", "Europe/Berlin", "dates"])
@pytest.mark.parametrize("history_zone", ["UTC", "Europe/Berlin", "America/New_York"])
def test_hourly_join_follows_instants_and_local_dates(tmp_path, history_zone, table_zone):
    generator, zone = random.Random(history_zone + table_zone), ZoneInfo(history_zone)
    instants = [datetime(2024, 3, 1, tzinfo=UTC) + hour * HOUR for hour in range(24 * 45)]
    history_rows = [("a", instant.astimezone(zone).isoformat(), 1) for instant in instants]
    if table_zone == "dates":
        days = {date(2024, 3, 10), date(2024, 3, 31), date(2024, 4, 5), date(2024, 3, 3)}
        rows, marked = (
            [(day, 1) for day in days],
            {t for t in instants if t.astimezone(zone).date() in days},
        )
    else:
        marked = set(generator.sample(instants, 200))
        rows = [(time.astimezone(ZoneInfo(table_zone)).isoformat(), 1) for time in marked]
    dataset = join_table(tmp_path, rows, ("ds", "x"), history_rows)
    assert read_column(dataset, 0, len(instants)).tolist() == [[t in marked for t in instants]]


@pytest.mark.parametrize("zone", ["Europe/London", "Europe/Berlin", "America/New_York"])
def test_local_midnights_in_utc_join_their_own_day(tmp_path, zone):
    days = [datetime(2024, 1, 1, tzinfo=ZoneInfo(zone)) + day * DAY for day in range(400)]
    texts = [day.astimezone(UTC).isoformat() for day in days]
    rows = [(text, index) for index, text in enumerate(texts)]
    dataset = join_table(tmp_path, rows, ("ds", "x"), [("a", text, 1) for text in texts])
    assert read_column(dataset, 0, 400).tolist() == [list(range(400))]


def join_weeks(directory, rows, history_days=range(140), **data):
    data = {"frequency": "week", "duplicates": "sum"} | data
    return join_table(directory, rows, ("ds", "x"), build_rows("a", history_days), **data)


@pytest.mark.parametrize(("weekday", "history_days"), [(0, range(140)), (6, range(6, 140, 7))])
def test_label_of_a_week_covers_that_week(tmp_path, weekday, history_days):
    dataset = join_weeks(tmp_path, [(get_date(7 + weekday), 1)], history_days)
    assert read_column(dataset, 0, 3).tolist() == [[0, 1, 0]]


CLOSURES = {"open_column": "x", "future_defaults": {"x": 1}}


@pytest.mark.parametrize("history_days", [range(140), range(0, 140, 7), range(6, 140, 7)])
def test_one_closed_day_is_a_seventh_of_its_week(tmp_path, history_days):
    dataset = join_weeks(tmp_path, [(get_date(10), 0)], history_days, **CLOSURES)
    np.testing.assert_allclose(read_column(dataset, 0, 3), [[1, 6 / 7, 1]])


@pytest.mark.parametrize(
    ("times", "message"),
    [
        (["2024-01-08", "2024-02-05"], "may close one day or its whole period"),
        (["2024-01-09 08:00", "2024-01-09 13:07"], "unknown where its row ends"),
        (["2024-01-09 08:00", "2024-01-10 13:00"], "unknown where its row ends"),
    ],
)
def test_closures_of_an_unknown_length_are_refused(tmp_path, times, message):
    with pytest.raises(InputError, match=f"covariates.csv.*{message}"):
        join_weeks(tmp_path, [(time, 0) for time in times], **CLOSURES)


@pytest.mark.parametrize(
    "history_days", [[day for day in range(140) if day % 7 < 5 or day == 12], range(0, 140, 7)]
)
def test_week_whose_working_days_are_all_closed_is_closed(tmp_path, history_days):
    rows = [(get_date(day), 0) for day in (7, 8, 9, 10, 11, 15)]
    dataset = join_weeks(tmp_path, rows, history_days, **CLOSURES)
    np.testing.assert_allclose(read_column(dataset, 0, 3), [[1, 0, 4 / 5]])


@pytest.mark.parametrize(
    ("days", "expected"),
    [([7, 8, 9, 10, 11, 15, 27], [0, 4 / 5]), ([*range(7, 14), 15], [0, 6 / 7])],
)
def test_holiday_on_a_sunday_does_not_open_the_weekend_of_a_shutdown(tmp_path, days, expected):
    dataset = join_weeks(
        tmp_path, [(get_date(day), 0) for day in days], range(0, 140, 7), **CLOSURES
    )
    np.testing.assert_allclose(read_column(dataset, 1, 3), [expected])


@pytest.mark.parametrize(
    ("weekend_id_count", "target", "expected"), [(1, 1, 0), (12, 0, 0), (4, 1, 2 / 7)]
)
def test_weekend_counts_for_a_closed_week_by_its_nonzero_rows(
    tmp_path, weekend_id_count, target, expected
):
    history = [
        (f"lane-{index}", get_date(day), 1 if day % 7 < 5 else target)
        for day in range(70)
        for index in range(12 if day % 7 < 5 else weekend_id_count)
    ]
    rows, data = (
        [(get_date(day), 0) for day in range(7, 12)],
        {"frequency": "week", "duplicates": "sum"},
    )
    dataset = join_table(tmp_path, rows, ("ds", "x"), history, **CLOSURES | data)
    np.testing.assert_allclose(read_column(dataset, 0, 3), [[1, expected, 1]] * 12)


def test_day_whose_opening_hours_are_all_closed_is_closed(tmp_path):
    times = [datetime(2024, 1, 1) + d * DAY + h * HOUR for d in range(30) for h in range(8, 18)]
    rows, data = (
        [(t, 0) for t in times[10:25]],
        CLOSURES | {"frequency": "day", "duplicates": "sum"},
    )
    dataset = join_table(tmp_path, rows, ("ds", "x"), [("a", time, 1) for time in times], **data)
    assert read_column(dataset, 0, 3).tolist() == [[1, 0, 0.5]]


def test_date_covers_its_day_in_a_table_that_also_lists_hours(tmp_path):
    rows = [("2024-01-02", 0), ("2024-01-03 13:00", 0), ("2024-01-03 14:00", 0)]
    dataset = join_table(tmp_path, rows, ("ds", "x"), build_rows("a"), **CLOSURES)
    np.testing.assert_allclose(read_column(dataset, 0, 3), [[1, 0, 22 / 24]])


@pytest.mark.parametrize("default", [0, "previous"])
def test_month_ends_label_their_months(tmp_path, default):
    months = [date(2022 + index // 12, 1 + index % 12, 1) for index in range(25)]
    rows = [(month - DAY, index) for index, month in enumerate(months[1:], 1)]
    history = [("a", month, 1) for month in months[:-1]]
    dataset = join_table(tmp_path, rows, ("ds", "x"), history, future_defaults={"x": default})
    assert read_column(dataset, 0, 3).tolist() == [[1, 2, 3]]


def test_evenly_spaced_instants_may_cross_a_change_of_the_clock(tmp_path):
    days = [datetime(2024, 3, 1, tzinfo=ZoneInfo("Europe/Berlin")) + d * DAY for d in range(60)]
    instants = [datetime(2024, 2, 28, tzinfo=UTC) + 6 * index * HOUR for index in range(280)]
    rows, history = [(t.isoformat(), 3) for t in instants], [("a", d.isoformat(), 1) for d in days]
    assert (read_column(join_table(tmp_path, rows, ("ds", "x"), history), 0, 60) == 3).all()


@pytest.mark.parametrize(("trained_day", "day", "expected"), [(9, 7, 1 / 7), (7, 9, 1)])
def test_forecast_reads_a_table_at_the_resolution_of_the_training(
    tmp_path, trained_day, day, expected
):
    history = write_csv(tmp_path / "history.csv", build_rows("a", range(140)))
    path = write_csv(tmp_path / "x.csv", [(get_date(trained_day), 1)], ("ds", "x"))
    data = {"future_columns": ("x",), "future_defaults": {"x": 0}, "covariate_paths": (path,)}
    spec = create_spec(tmp_path, history, frequency="week", duplicates="sum", horizon=2, **data)
    (task := open_task(spec)).export(task.create_weights(), tmp_path / "model")
    write_csv(path, [(get_date(day), 1)], ("ds", "x"))
    model, location = load_model(str(tmp_path / "model")), str(tmp_path / "forecast")
    inputs = open_prediction_inputs(model, history, spec.config.data, frozenset(), (), location)
    np.testing.assert_allclose(read_column(inputs.dataset, 0, 3), [[0, expected, 0]])


@pytest.mark.parametrize("time_format", ["%d-%b-%y", "%d/%m/%y"])
def test_calendar_with_two_digit_years_may_reach_years_ahead(tmp_path, time_format):
    years = range(2024, date.today().year + 5)
    days = [date(year, *day) for year in years for day in [(1, 6), (5, 1), (12, 24), (12, 25)]]
    rows = [(day.strftime(time_format), 1) for day in days]
    try:
        dataset = join_table(tmp_path, rows, ("ds", "x"))
    except InputError as error:
        assert "%b" not in time_format and "ambiguous order" in str(error)
    else:
        assert np.flatnonzero(read_column(dataset, 0, 366)[0]).tolist() == [5, 121, 358, 359]


@pytest.mark.parametrize("is_partitioned", [True, False])
@pytest.mark.parametrize("second_days", [(3, 9), (4, 8), (20, 30)])
def test_files_that_an_unused_column_tells_apart_must_not_overlap(
    tmp_path, is_partitioned, second_days
):
    for depot, days in (("bremen", (3, 9)), ("munich", second_days)):
        name, width = (f"depot={depot}/0.parquet", 2) if is_partitioned else (f"{depot}.csv", 3)
        rows = [(get_date(day), 1, depot)[:width] for day in days]
        write_table(tmp_path / "closures" / name, rows, ("ds", "x", "depot")[:width])
    history, paths = write_csv(tmp_path / "h.csv", build_rows()), (str(tmp_path / "closures"),)
    data = {"future_columns": ("x",), "future_defaults": {"x": 0}, "covariate_paths": paths}
    if second_days[0] < 20 or is_partitioned:
        pattern = "'depot' = 'bremen' and 'munich'" if second_days[0] < 20 else "by 'depot'"
        with pytest.raises(InputError, match=pattern):
            join_dataset(tmp_path, history, **data)
    else:
        values = read_column(join_dataset(tmp_path, history, **data), 0, 40)
        assert np.flatnonzero(values[0]).tolist() == [3, 9, 20, 30]


def test_partitions_by_a_number_apply_to_all_series(tmp_path):
    for month, day in ((1, 3), (2, 35)):
        write_table(tmp_path / f"x/month={month}/0.parquet", [(get_date(day), 1)], ("ds", "x"))
    history, paths = write_csv(tmp_path / "h.csv", build_rows()), (str(tmp_path / "x"),)
    data = {"future_columns": ("x",), "future_defaults": {"x": 0}, "covariate_paths": paths}
    values = read_column(join_dataset(tmp_path, history, **data), 0, 40)
    assert [np.flatnonzero(row).tolist() for row in values] == [[3, 35]] * 2


def test_revision_with_a_comment_replaces_the_earlier_file(tmp_path):
    for name, value in (("1.csv", 1), ("2.csv", 2)):
        rows = [(get_date(day), value, f"{name} {day}") for day in (0, 1)]
        write_table(tmp_path / "table" / name, rows, ("ds", "x", "comment"))
    history, paths = write_csv(tmp_path / "h.csv", build_rows("a")), (str(tmp_path / "table"),)
    dataset = join_dataset(tmp_path, history, future_columns=("x",), covariate_paths=paths)
    assert read_column(dataset, 0, 2).tolist() == [[2, 2]]


@pytest.mark.parametrize(("stored_id", "listed_id"), [("1001", "1001.0"), ("1001.0", "1001")])
def test_integer_id_matches_its_spelling_as_a_float(tmp_path, stored_id, listed_id):
    rows, header = [(listed_id, get_date(1), 1)], ("unique_id", "ds", "x")
    dataset = join_table(tmp_path, rows, header, build_rows([stored_id, "1002"]))
    assert read_column(dataset, 0, 2).tolist() == [[0, 1], [0, 0]]


def test_forecast_warns_of_a_table_that_matches_no_series(tmp_path, caplog):
    history, header = write_csv(tmp_path / "history.csv", build_rows()), ("unique_id", "ds", "x")
    old, new = (write_csv(tmp_path / f"{i}.csv", [(i, get_date(1), 1)], header) for i in "az")
    data = {"future_columns": ("x",), "future_defaults": {"x": 0}, "covariate_paths": (old,)}
    forecast_table(tmp_path, history, "--set", f"data.covariate_paths=['{new}']", **data)
    assert any(r.levelno == logging.WARNING and "z.csv" in r.getMessage() for r in caplog.records)


@pytest.mark.parametrize("is_prepared", [False, True])
def test_totals_equal_the_sum_of_the_means_whatever_the_columns_of_a_table(tmp_path, is_prepared):
    rows = [(*row, {"a": "DE", "b": "AT"}[row[0]], "road") for row in build_rows()]
    table = history = write_csv(tmp_path / "history.csv", rows, (*HEADER, "country", "mode"))
    path = write_csv(tmp_path / "x.csv", [(get_date(61), 0, "DE")], ("ds", "x", "country"))
    if is_prepared:
        prepare_table(history, table := tmp_path / "dataset", static_columns=("country", "mode"))
    option = "--set", f"data.covariate_paths=['{path}']"
    data = CLOSURES | {"covariate_paths": (path,)}
    series = forecast_table(tmp_path, history, *option, predicted_table=table, **data)
    options = "--data", table, "--group-by", "country", "--output", tmp_path / "totals.csv"
    run_command("predict", tmp_path / "model", *options, *option)
    totals = [float(row["mean"]) for row in read_csv(tmp_path / "totals.csv")]
    assert totals == pytest.approx([float(row["mean"]) for name in "ba" for row in series[name]])
    assert totals[1] == 0 < totals[0]


def test_forecast_accepts_columns_that_are_empty_in_its_table(tmp_path):
    rows = [(*row, *((1, 5) if row[0] == "b" else ("", ""))) for row in build_rows()]
    header = (*HEADER, "x", "size")
    history = write_csv(tmp_path / "history.csv", rows, header)
    lane = write_csv(tmp_path / "lane.csv", rows[:60], header)
    data = {"future_columns": ("x",), "future_defaults": {"x": 0}, "static_columns": ("size",)}
    assert list(forecast_table(tmp_path, history, predicted_table=lane, **data)) == ["a"]


@pytest.mark.parametrize("file_names", [("1.csv", "1.csv"), ("1.csv", "2.parquet")])
def test_static_codes_that_are_equal_numbers_are_refused(tmp_path, file_names):
    rows = {}
    for name, series, depot in zip(file_names, "ab", ("4.1", "4.10"), strict=True):
        rows.setdefault(name, []).extend((*row, depot) for row in build_rows(series))
        write_table(tmp_path / "table" / name, rows[name], (*HEADER, "depot"))
    with pytest.raises(InputError, match=r"'depot' has both '4\.1' and '4\.10'"):
        prepare_table(tmp_path / "table", tmp_path / "dataset", static_columns=("depot",))


def test_keys_of_a_covariate_table_that_are_equal_numbers_are_refused(tmp_path):
    rows = [(*row, "4.1") for row in build_rows()]
    history = write_csv(tmp_path / "history.csv", rows, (*HEADER, "depot"))
    rows = [(get_date(1), 1, "4.1"), (get_date(2), 1, "4.10")]
    paths = (write_csv(tmp_path / "x.csv", rows, ("ds", "x", "depot")),)
    data = {"static_columns": ("depot",), "future_columns": ("x",), "covariate_paths": paths}
    with pytest.raises(InputError, match=r"x\.csv: 'depot' has both"):
        join_dataset(tmp_path, history, **data)


@pytest.mark.parametrize("is_append", [False, True])
@pytest.mark.parametrize("second_id", ["a", "b"])
def test_second_spelling_of_a_number_is_accepted_only_from_the_same_series(
    tmp_path, second_id, is_append
):
    def write_rows(name, series_id, days, depot):
        rows = [(*row, depot) for row in build_rows(series_id, days)]
        return write_table(tmp_path / "table" / name, rows, (*HEADER, "depot"))

    first, location = write_rows("1.csv", "a", range(30), "4.10"), tmp_path / "dataset"
    second = write_rows("2.csv", second_id, range(30, 60), "4.1")
    prepare_table(first, location, static_columns=("depot",))
    options = [second, location, "--append"]
    if not is_append:
        options = [tmp_path / "table", tmp_path / "other", "--set=data.static_columns=['depot']"]
    with nullcontext() if second_id == "a" else pytest.raises(InputError, match="has both"):
        run_command("prepare", *options)
