"""Forecasts of tables with time zones, incomplete periods and new times of the week."""

from datetime import datetime, timedelta
from functools import partial

import pytest
from data.data_fixtures import (
    build_rows,
    create_spec,
    forecast_table,
    get_date,
    open_task,
    prepare_rows,
    read_series,
    train_weights,
    write_csv,
)
from data.test_append_conventions import append_rows, build_hourly_rows
from data.test_appends import resume_inputs

from gradcode.calendars import calendar_inference
from gradcode.errors import InputError
from gradcode.ingest import prepare_options

BUSINESS_DAYS = [day for day in range(138) if day % 7 < 5]


def test_daily_rows_of_two_zones_have_an_interval_of_one_day(tmp_path):
    clock_times = {"a": "17:00+08:00", "b": "16:00+04:00"}
    rows = [(name, f"{day}T{clock_times[name]}", y) for name, day, y in build_rows()]
    forecasts = forecast_table(tmp_path, write_csv(tmp_path / "table.csv", rows), horizon=2)
    assert [row["ds"] for row in forecasts["b"]] == [f"{get_date(d)}T16:00:00" for d in (60, 61)]


def build_berlin_and_kolkata_rows(hours):
    kolkata_rows = build_hourly_rows("kolkata", [hour + 0.5 for hour in hours], 5.5, 5.5)
    return build_hourly_rows("berlin", hours, 2, 1) + kolkata_rows


def test_zones_half_an_hour_apart_keep_the_repeated_hour(tmp_path):
    whole = prepare_rows(tmp_path, build_berlin_and_kolkata_rows(range(-100, 9)), duplicates="sum")
    assert list(read_series(whole)["berlin"].values()) == list(range(900, 1009))
    forecasts = forecast_table(tmp_path, tmp_path / "table.csv")
    assert forecasts["berlin"][0]["ds"] == "2025-10-26T11:00:00+01:00"
    assert forecasts["kolkata"][0]["ds"] == "2025-10-26T16:00:00+05:30"
    prepare_rows(tmp_path, build_berlin_and_kolkata_rows(range(-100, -3)), duplicates="sum")
    assert append_rows(tmp_path, build_berlin_and_kolkata_rows(range(-3, 9))).digest == whole.digest


def test_dataset_that_stored_such_zones_by_clock_time_accepts_appends(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(calendar_inference, "_add_utc_offset", lambda _, frequency: frequency)
        whole = prepare_rows(tmp_path, build_berlin_and_kolkata_rows(range(-100, -3)))
        prepare_rows(tmp_path, build_berlin_and_kolkata_rows(range(-100, -9)))
    assert (
        append_rows(tmp_path, build_berlin_and_kolkata_rows(range(-9, -3))).digest == whole.digest
    )


@pytest.mark.parametrize("step", [3, 10, 14, 28])
@pytest.mark.parametrize(
    ("days", "expected_times"),
    [((0, 731), ["2024-01-01", "2025-10-01"]), ((50, 680), ["2024-04-01", "2025-07-01"])],
)
def test_only_whole_quarters_of_sparse_rows_count(tmp_path, step, days, expected_times):
    rows = build_rows("a", range(*days, step))
    times = list(
        read_series(prepare_rows(tmp_path, rows, frequency="quarter", duplicates="sum"))["a"]
    )
    assert [times[0], times[-1]] == expected_times


def test_incomplete_quarter_of_series_that_report_on_consecutive_days_is_left_out(tmp_path):
    rows = [row for i, name in enumerate("abc") for row in build_rows(name, range(i, 745, 14))]
    series = read_series(prepare_rows(tmp_path, rows, frequency="quarter", duplicates="sum"))
    assert list(series["a"])[-1] == "2025-10-01"


def get_quarter_range(tmp_path, dates, **data):
    rows = [("a", date, 1) for date in dates]
    series = read_series(
        prepare_rows(tmp_path, rows, frequency="quarter", duplicates="sum", **data)
    )
    return min(series["a"]), max(series["a"])


THREE_YEARS = [get_date(day) for day in range(1096)]


@pytest.mark.parametrize("weekday_count", [5, 7])
@pytest.mark.parametrize(("first_day", "last_day"), [(15, 19), (1, 20), (1, 28), (5, 25)])
@pytest.mark.parametrize(
    ("first_date", "last_date", "expected_range"),
    [
        ("2024-01-01", "2026-12-31", ("2024-01-01", "2026-10-01")),
        ("2024-02-01", "2026-11-30", ("2024-04-01", "2026-07-01")),
        ("2024-01-18", "2026-12-15", ("2024-04-01", "2026-07-01")),
    ],
)
def test_only_whole_quarters_of_rows_on_some_days_of_the_month_count(
    tmp_path, weekday_count, first_day, last_day, first_date, last_date, expected_range
):
    dates = [
        date
        for date in THREE_YEARS
        if first_day <= date.day <= last_day
        and date.weekday() < weekday_count
        and first_date <= str(date) <= last_date
        and (date.year, date.month) != (2025, 9)
    ]
    assert get_quarter_range(tmp_path, dates)[1] == "2026-07-01"
    declared = {"first_complete": first_date, "last_complete": last_date}
    assert get_quarter_range(tmp_path, dates, **declared) == expected_range


def test_absent_fortnight_hides_no_incomplete_quarter(tmp_path):
    days = [day for day in range(1082) if day % 14 < 3 and day // 14 != 60]
    assert get_quarter_range(tmp_path, map(get_date, days))[1] == "2026-07-01"


def test_quarter_that_lacks_one_irregular_date_is_left_out(tmp_path):
    """The rows are on the 1st and 3rd Monday of each month."""
    dates = [date for date in THREE_YEARS if date.weekday() == 0 and (date.day - 1) // 7 in (0, 2)]
    dates = [date for date in dates if (date.year, date.month) != (2025, 9)]
    assert get_quarter_range(tmp_path, dates[:-1])[1] == "2026-07-01"


def build_shipments(days):
    """Each day has two shipments, at hours that no cycle of a week or less gives."""
    return [("a", f"{get_date(d)} {h + d * d % 11:02}:15", 1) for d in days for h in (1, 12)]


def test_declared_whole_days_count_in_appends_and_forecasts(tmp_path, capsys, caplog):
    data = {"frequency": "day", "duplicates": "sum"}
    prepare_rows(tmp_path, build_shipments(range(54)), **data)
    assert max(read_series(append_rows(tmp_path, build_shipments([54, 55])))["a"]) == "2024-02-24"
    message = "2024-02-25 is incomplete and left out (see data.last_complete)"
    assert message in capsys.readouterr().out
    table = write_csv(tmp_path / "all.csv", build_shipments(range(56)))
    assert forecast_table(tmp_path / "undeclared", table, **data)["a"][0]["ds"] == "2024-02-25"
    assert message in caplog.text
    data["last_complete"] = "day"
    assert forecast_table(tmp_path, table, **data)["a"][0]["ds"] == "2024-02-26"
    prepare_rows(tmp_path, build_shipments(range(54)), **data)
    assert max(read_series(append_rows(tmp_path, build_shipments([54, 55])))["a"]) == "2024-02-25"


@pytest.mark.parametrize("is_appended", [False, True])
@pytest.mark.parametrize(
    ("frequency", "minute_count", "last_time"),
    [("week", 60, "02:00"), ("week", 37, "02:00"), ("day", 7, "23:10"), ("hour", 1, "08:52")],
)
def test_period_is_left_out_if_its_last_day_ends_early(
    tmp_path, frequency, minute_count, last_time, is_appended
):
    """The rows end on Sunday, 21 January."""
    end = datetime.fromisoformat(f"2024-01-21 {last_time}")
    start = datetime(2024, 1, 20 if frequency == "hour" else 1)
    step = timedelta(minutes=minute_count)
    rows = [("a", start + step * index, 1) for index in range((end - start) // step + 1)]
    data = {"frequency": frequency, "duplicates": "sum"}
    dataset = prepare_rows(tmp_path, rows[: len(rows) - is_appended], **data)
    dataset = append_rows(tmp_path, rows[-1:]) if is_appended else dataset
    expected = {"week": "2024-01-08", "day": "2024-01-20", "hour": "2024-01-21T07:00:00"}
    assert max(read_series(dataset)["a"]) == expected[frequency]
    declared = prepare_rows(tmp_path, rows, last_complete="day", **data)
    assert declared.manifest.end == dataset.manifest.end + 1


def test_last_week_of_rows_at_regular_times_counts(tmp_path):
    """Saturday has shorter hours."""
    times = [(day, hour) for day in range(27) for hour in range(8, 14 if day % 7 == 5 else 18)]
    rows = [("a", f"{get_date(day)} {hour:02}:30", 1) for day, hour in times if day % 7 < 6]
    dataset = prepare_rows(tmp_path, rows, frequency="week", duplicates="sum")
    assert read_series(dataset)["a"]["2024-01-22"] == 56


def test_job_of_the_previous_release_resumes_on_its_last_period(tmp_path, monkeypatch):
    """Its table ends early on a Sunday and has a later row, and its uploads have been deleted."""
    rows = [
        (n, f"{get_date(d)} {h:02}:00", 1)
        for n in "ab"
        for d in range(280)
        for h in (1, 5, 9, 13, 17, 20)
    ]
    table = write_csv(tmp_path / "table.csv", [*rows, ("a", f"{get_date(286)} 02:00", 1)])
    with monkeypatch.context() as patch:
        patch.setattr(
            prepare_options,
            "PrepareOptions",
            partial(prepare_options.PrepareOptions, reads_as_release_4=True),
        )
        spec = create_spec(
            tmp_path / "run", table, revision=5, frequency="week", duplicates="sum", horizon=2
        )
    dataset = open_task(spec).dataset
    assert not dataset.manifest.incomplete_indices
    for digest in dataset.list_blobs()[1:]:
        (tmp_path / "run/blobs" / digest).unlink()
    assert resume_inputs(spec, table, tmp_path / "work").manifest == spec.inputs.manifest


def test_declared_date_does_not_cover_a_later_period(tmp_path):
    data = {"frequency": "month", "duplicates": "sum", "last_complete": "2024-02-29"}
    assert len(read_series(prepare_rows(tmp_path, build_rows("a", range(55)), **data))["a"]) == 2
    assert len(read_series(append_rows(tmp_path, build_rows("a", range(60, 90))))["a"]) == 2
    assert len(read_series(append_rows(tmp_path, build_rows("a", [90])))["a"]) == 3


def test_short_table_counts_only_its_whole_periods(tmp_path):
    data = {"frequency": "week", "duplicates": "sum"}
    assert read_series(prepare_rows(tmp_path, build_rows("a", range(9)), **data)) == {
        "a": {"2024-01-01": 21}
    }
    with pytest.raises(InputError, match=r"no whole week.*data\.first_complete"):
        prepare_rows(tmp_path, build_rows("a", range(2, 9)), **data)
    with pytest.raises(InputError, match="'2024-02-30' is neither a date"):
        prepare_rows(tmp_path, build_rows("a"), last_complete="2024-02-30", **data)


@pytest.mark.parametrize("missing", ["mask", "zero"])
def test_series_that_opens_in_the_incomplete_week_is_extrapolated(tmp_path, capsys, missing):
    rows = [("old", get_date(day), 10) for day in range(283)]
    rows += [("new", get_date(day), 100) for day in range(280, 283)]
    data = {"frequency": "week", "duplicates": "sum", "missing": missing, "season_length": 1}
    forecasts = forecast_table(tmp_path, write_csv(tmp_path / "table.csv", rows), **data)
    assert forecasts["new"][0]["ds"] == str(get_date(280))
    assert float(forecasts["new"][0]["forecast"]) == pytest.approx(700, rel=0.2)
    assert "1 series are forecast only from an incomplete period" in capsys.readouterr().err


@pytest.mark.parametrize("absent_day_count", [13, 14])
def test_series_is_reported_from_one_horizon_behind(tmp_path, capsys, absent_day_count):
    rows = build_rows("ab") + build_rows("c", range(60 - absent_day_count))
    forecast_table(tmp_path, write_csv(tmp_path / "table.csv", rows), horizon=14)
    assert ("1 series ended" in capsys.readouterr().err) == (absent_day_count == 14)


@pytest.mark.parametrize("name", ["table.csv", "out"])
def test_first_saturday_stops_neither_predict_nor_a_warm_start(tmp_path, caplog, name):
    rows = build_rows(days=BUSINESS_DAYS)
    table = write_csv(tmp_path / "old.csv", rows)
    expected = forecast_table(tmp_path / "expected", table)
    prepare_rows(tmp_path, rows + build_rows("a", [138]))
    assert forecast_table(tmp_path, table, predicted_table=tmp_path / name) == expected
    assert "trained without: 1 targets, and 0 series" in caplog.text
    model = {"warm_start": str(tmp_path / "model")}
    spec = create_spec(tmp_path / "next", tmp_path / name, model=model)
    assert open_task(spec).features.season_length == 6
    train_weights(spec, 1)


def test_model_refuses_a_table_with_many_new_times_of_the_week(tmp_path):
    table = write_csv(tmp_path / "old.csv", build_rows(days=BUSINESS_DAYS))
    daily_table = write_csv(tmp_path / "new.csv", build_rows())
    with pytest.raises(InputError, match="is not at a time step"):
        forecast_table(tmp_path, table, predicted_table=daily_table)


def test_warm_start_whose_context_is_below_the_new_season_starts_anew(tmp_path):
    rows = [
        ("a", f"{get_date(day)} {hour}:00", 1) for day in BUSINESS_DAYS for hour in range(9, 17)
    ]
    forecast_table(tmp_path, write_csv(tmp_path / "old.csv", rows))
    table = write_csv(tmp_path / "new.csv", [*rows, ("a", f"{get_date(138)} 9:00", 1)])
    spec = create_spec(tmp_path / "next", table, model={"warm_start": str(tmp_path / "model")})
    features = open_task(spec).features
    assert (features.season_length, features.context_length) == (41, 82)


def test_job_of_an_earlier_release_resumes_with_its_incomplete_quarter(tmp_path, monkeypatch):
    table = write_csv(tmp_path / "table.csv", build_rows("a", range(0, 1130, 14)))
    data = {"frequency": "quarter", "duplicates": "sum", "horizon": 2}
    with monkeypatch.context() as patch:
        patch.setattr(
            "gradcode.ingest.calendar_plan.find_incomplete_periods", lambda *_: (None, ())
        )
        spec = create_spec(tmp_path / "run", table, revision=3, **data)
    assert resume_inputs(spec, table, tmp_path / "work").manifest == spec.inputs.manifest


@pytest.mark.parametrize("missing", ["mask", "zero"])
def test_numbered_quarters_are_not_read_as_months(tmp_path, missing):
    rows = [("a", f"{2023 + index // 4}-{index % 4 + 1}", 1) for index in range(6)]
    with pytest.raises(InputError, match="2024Q1"):
        prepare_rows(tmp_path, rows, missing=missing)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="missing rows give the same dates")
def test_short_table_with_a_rule_of_absence_is_continued(tmp_path):
    days = [day for day in range(14) if day % 6 < 4]
    table = write_csv(tmp_path / "table.csv", build_rows("a", days[:8]))
    forecasts = forecast_table(tmp_path, table, horizon=2)
    assert [row["ds"] for row in forecasts["a"]] == [str(get_date(day)) for day in days[8:]]
