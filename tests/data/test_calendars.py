"""Each kind of calendar is recognized, and its forecast has the dates that continue it."""

import calendar
import random
from datetime import UTC, date, datetime, timedelta
from functools import partial
from itertools import count, islice, pairwise
from zoneinfo import ZoneInfo

import pytest
from data.data_fixtures import (
    HEADER,
    build_rows,
    forecast_table,
    get_date,
    prepare_rows,
    read_series,
    run_command,
    write_csv,
    write_table,
)

from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError

HORIZON = 6
DAY = timedelta(1)


def iterate_steps(start, step, is_open=lambda time: True):
    return filter(is_open, (start + index * step for index in count()))


def iterate_months(start, step, pick_day):
    for month in count(12 * start.year + start.month - 1, step):
        year, month = month // 12, month % 12 + 1
        days = range(1, calendar.monthrange(year, month)[1] + 1)
        yield pick_day([date(year, month, day) for day in days])


def is_weekday(time):
    return time.weekday() < 5


MONTH_RULES = {
    "start": lambda days: days[0],
    "end": lambda days: days[-1],
    "day 30": lambda days: days[:30][-1],
    "last business day": lambda days: list(filter(is_weekday, days))[-1],
    "first business day": lambda days: next(filter(is_weekday, days)),
    "third Friday": lambda days: [day for day in days if day.weekday() == 4][2],
}


def create_calendars(kind, generator):
    """Return the interval, and an endless iterator of times for each series."""
    start = date(2015, 1, 1) + generator.randrange(3000) * DAY
    midnight = datetime(start.year, start.month, start.day)
    if kind == "daily":
        return "1 day", [iterate_steps(start + shift * DAY, DAY) for shift in (0, 3)]
    if kind == "business days":
        closed = generator.choice([(5, 6), (6,), (4, 5)])
        return "1 day", [iterate_steps(start, DAY, lambda day: day.weekday() not in closed)]
    if kind == "opening hours":
        hours = range(generator.randrange(6, 10), generator.randrange(14, 20))
        day_count = generator.choice([5, 7])
        times = iterate_steps(
            midnight, DAY / 24, lambda t: t.hour in hours and t.weekday() < day_count
        )
        return "1 hour", [times]
    if kind == "weekly anchors":
        shifts = generator.sample(range(7), generator.randint(2, 7))
        return "1 week", [iterate_steps(start + shift * DAY, 7 * DAY) for shift in shifts]
    if kind == "hourly anchors":
        return "1 hour", [iterate_steps(midnight + n * DAY / 144, DAY / 24) for n in (0, 1, 3)]
    step = {"monthly": 1, "monthly anchors": 1, "quarterly anchors": 3}[kind]
    rules = generator.sample(list(MONTH_RULES.values()), 1 if kind == "monthly" else 3)
    interval = "1 month" if step == 1 else "3 months"
    return interval, [iterate_months(start, step, rule) for rule in rules]


def list_forecast_dates(forecasts):
    return {name: [row["ds"] for row in rows] for name, rows in forecasts.items()}


@pytest.mark.parametrize(
    "seed", [0, *(pytest.param(n, marks=pytest.mark.long) for n in range(1, 40))]
)
@pytest.mark.parametrize(
    "kind",
    [
        *("daily", "business days", "opening hours", "weekly anchors", "hourly anchors"),
        *("monthly", "monthly anchors", "quarterly anchors"),
    ],
)
def test_random_calendar_is_continued(tmp_path, kind, seed):
    generator = random.Random(f"{kind} {seed}")
    interval, calendars = create_calendars(kind, generator)
    length, rows, expected = generator.randint(30, 60) * (7 if "hour" in kind else 1), [], {}
    for name, times in zip("abcdefg", calendars, strict=False):
        history = list(islice(times, length))
        expected[name] = [time.isoformat() for time in islice(times, HORIZON)]
        history.pop(generator.randrange(1, length - 1))
        if interval in ("1 week", "1 month") and len(calendars) < 4:  # A holiday shifts one date.
            history[generator.randrange(length - 2)] += generator.choice([-1, 1]) * DAY
        rows += [(name, time, generator.randrange(100)) for time in history]
    table = write_table(tmp_path / generator.choice(["table.csv", "table.parquet"]), rows)
    assert list_forecast_dates(forecast_table(tmp_path, table, horizon=HORIZON)) == expected
    dataset = find_dataset(str(tmp_path / "run"))
    assert (str(dataset.manifest.frequency), dataset.manifest.target_count) == (interval, len(rows))


def test_closed_days_need_no_covariates(tmp_path):
    days = list(islice(iterate_steps(get_date(0), DAY, is_weekday), 60 + HORIZON))
    rows = [("a", day, index if index < 60 else "", index % 2) for index, day in enumerate(days)]
    table = write_csv(tmp_path / "table.csv", rows, (*HEADER, "price"))
    forecasts = forecast_table(tmp_path, table, horizon=HORIZON, future_columns=("price",))
    assert list_forecast_dates(forecasts) == {"a": list(map(str, days[60:]))}
    assert find_dataset(str(tmp_path / "run")).manifest.frequency.season_length == 5


def test_series_skips_its_own_closed_days(tmp_path):
    rows = [row for row in build_rows(days=range(61)) if row[0] == "a" or is_weekday(row[1])]
    dates = list_forecast_dates(forecast_table(tmp_path, write_csv(tmp_path / "table.csv", rows)))
    days = [get_date(day) for day in range(61, 75)]
    assert dates == {"a": list(map(str, days)), "b": list(map(str, filter(is_weekday, days)))}


def test_dataset_of_business_days_is_forecast_by_a_model_of_all_days(tmp_path):
    rows = [row for row in build_rows(days=range(61)) if is_weekday(row[1])]
    prepare_rows(tmp_path, rows)
    training_table = write_csv(tmp_path / "all.csv", build_rows())
    from_table, from_dataset = (
        forecast_table(tmp_path, training_table, predicted_table=tmp_path / name)
        for name in ("table.csv", "out")
    )
    assert from_table == from_dataset
    assert len(from_table["a"]) == 10


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
@pytest.mark.parametrize(("month", "day", "step"), [(10, 22, 1), (3, 26, 1), (10, 22, 6)])
def test_hours_continue_across_daylight_saving(tmp_path, suffix, month, day, step):
    instants = iterate_steps(datetime(2024, month, day, tzinfo=UTC), step * DAY / 24)
    times = [time.astimezone(ZoneInfo("Europe/Berlin")) for time in islice(instants, 240)]
    rows = [("a", time, index) for index, time in enumerate(times[:-HORIZON])]
    forecasts = forecast_table(
        tmp_path, write_table(tmp_path / f"t{suffix}", rows), horizon=HORIZON
    )
    assert list_forecast_dates(forecasts) == {"a": [time.isoformat() for time in times[-HORIZON:]]}
    values = read_series(find_dataset(str(tmp_path / "run")))["a"].values()
    assert list(values) == list(range(len(rows)))


def test_local_midnights_written_in_utc_are_daily(tmp_path):
    midnights = iterate_steps(datetime(2024, 10, 1, tzinfo=ZoneInfo("Europe/Berlin")), DAY)
    rows = [("a", time.astimezone(UTC), 1) for time in islice(midnights, 40)]
    forecasts = forecast_table(tmp_path, write_csv(tmp_path / "table.csv", rows), horizon=2)
    assert list_forecast_dates(forecasts) == {"a": ["2024-11-09T23:00:00", "2024-11-10T23:00:00"]}


def test_extra_row_within_a_week_is_named(tmp_path):
    rows = [*build_rows(days=range(0, 700, 7)), ("b", get_date(72), 1)]
    with pytest.raises(InputError, match=r"line 202 .series 'b'.*same period as 2024-03-11"):
        prepare_rows(tmp_path, rows)


@pytest.mark.parametrize("text", ["2204-03-01", "2042-03-01", "2025-06-01", "1970-01-01"])
def test_date_far_from_all_others_is_named(tmp_path, text):
    rows = [*build_rows(days=range(366)), ("b", text, 1)]
    with pytest.raises(InputError, match=rf"line 734 .series 'b', time '{text}'.*max_gap_days"):
        prepare_rows(tmp_path, rows, missing="zero")
    assert text in read_series(prepare_rows(tmp_path, rows, max_gap_days=70_000))["b"]


def test_incomplete_months_are_left_out_until_they_are_complete(tmp_path, capsys):
    options = ["--set", "data.frequency=month", "--set", "data.duplicates=sum"]
    location = tmp_path / "dataset"

    def prepare_days(days, *more_options):
        table = write_csv(tmp_path / "table.csv", [("a", get_date(day), 1) for day in days])
        run_command("prepare", table, location, *options, *more_options)
        return list(read_series(find_dataset(str(location)))["a"].values())

    assert prepare_days(range(19, 155)) == [29, 31, 30, 31]  # January 20 to June 3.
    assert "2024-06-01 is incomplete" in capsys.readouterr().out
    assert list_forecast_dates(forecast_table(tmp_path, location, horizon=1)) == {
        "a": ["2024-06-01"]
    }
    assert prepare_days(range(155, 181), "--append") == [29, 31, 30, 31]
    assert prepare_days(range(19), "--append") == [31, 29, 31, 30, 31]
    assert prepare_days([181], "--append") == [31, 29, 31, 30, 31, 30]


def test_month_that_ends_on_a_weekend_is_complete_on_friday(tmp_path):
    rows = [("a", day, 1) for day in map(get_date, range(180)) if is_weekday(day)]
    dataset = prepare_rows(tmp_path, rows, frequency="month", duplicates="sum")
    assert read_series(dataset)["a"]["2024-06-01"] == 20


def test_negative_value_makes_only_its_own_series_signed(tmp_path):
    rows = [(name, get_date(day), 50 * (day % 9 == 0)) for name in "ab" for day in range(200)]
    rows[0] = ("a", get_date(0), -1)
    forecasts = forecast_table(tmp_path, write_csv(tmp_path / "table.csv", rows))
    lowest = {name: min(float(row["q10"]) for row in rows) for name, rows in forecasts.items()}
    assert lowest["a"] < 0 == lowest["b"]


def test_ended_series_is_reported_and_not_forecast(tmp_path, capsys):
    rows = [*build_rows(), *build_rows(["closed"], range(-1800, -1700))]
    table = write_csv(tmp_path / "table.csv", rows)
    assert list(forecast_table(tmp_path, table)) == ["a", "b"]
    assert "'closed' on 2019-05-06" in capsys.readouterr().err
    assert list(forecast_table(tmp_path, table, "--include-ended")) == ["a", "b", "closed"]


def list_days_of_month(*numbers, month_count=36):
    months = (iterate_months(date(2021, 1, 1), 1, lambda days, n=n: days[n]) for n in numbers)
    return sorted(day for days in months for day in islice(days, month_count))


IRREGULAR_CALENDARS = {
    "1st and 15th": list_days_of_month(0, 14),
    "1st and 15th, briefly": list_days_of_month(0, 14, month_count=5),
    "1st and 16th": list_days_of_month(0, 15),
    "15th and last": list_days_of_month(14, -1),
    "paydays": [day - max(day.weekday() - 4, 0) * DAY for day in list_days_of_month(14, -1)],
    "1st, 11th and 21st": list_days_of_month(0, 10, 20),
    "1st, 8th, 15th and 22nd": list_days_of_month(0, 7, 14, 21),
    "1st and 5th": list_days_of_month(0, 4),
    "first five days": list_days_of_month(*range(5)),
    "two days a fortnight": [get_date(day) for day in range(700) if day % 14 < 2],
    "4-4-5 weeks": [get_date(day) for day in range(1400) if day % 91 in (10, 38, 66)],
    "1st and 20th, briefly": list_days_of_month(0, 19, month_count=4),
    "15th and last, briefly": list_days_of_month(14, -1, month_count=4),
    "1st and 3rd Monday": [
        day for day in map(get_date, range(0, 700, 7)) if (day.day - 1) // 7 in (0, 2)
    ],
    "odd days": [day for day in map(get_date, range(200)) if day.day % 2],
    "first 20 days": list_days_of_month(*range(20), month_count=6),
    "four days of six": [get_date(day) for day in range(200) if day % 6 < 4],
    "the same with gaps": [get_date(day) for day in range(400) if day % 6 < 4 and day % 41],
    "every other business day": list(filter(is_weekday, map(get_date, range(200))))[::2],
    "three quarters a year": [
        date(year, month, 1) for year in range(2015, 2025) for month in (1, 4, 7)
    ],
    "two days of three, briefly": [get_date(day) for day in range(20) if day % 3 < 2],
    "three hours of five": [
        datetime(2024, 1, 1) + hour * DAY / 24 for hour in range(80) if hour % 5 < 3
    ],
    "weeks counted from January 1": [
        date(year, 1, 1) + day * DAY for year in (2022, 2023) for day in range(0, 364, 7)
    ],
    "weeks counted from January 4": [
        date(year, 1, 4) + day * DAY for year in (2021, 2022, 2023) for day in range(0, 360, 7)
    ],
    "alternating time of day": [datetime(2024, 1, 1, 9 + day % 2) + day * DAY for day in range(30)],
    "three terms a year": [
        date(year, month, 1) for year in range(2005, 2025) for month in (1, 4, 9)
    ],
}


@pytest.mark.parametrize("name", IRREGULAR_CALENDARS)
def test_calendar_that_no_forecast_would_continue_is_refused(tmp_path, name):
    rows = [(series, day, 1) for series in "ab" for day in IRREGULAR_CALENDARS[name]]
    with pytest.raises(InputError, match=r"[Ss]et data\.frequency"):
        prepare_rows(tmp_path, rows)
    frequency = "hour" if "hours" in name else "day"
    dataset = prepare_rows(tmp_path, rows, frequency=frequency, missing="mask")
    assert dataset.manifest.target_count == len(rows)


@pytest.mark.parametrize(
    "create_times",
    [
        *(
            partial(iterate_steps, get_date(20), count * DAY)
            for count in (10, 14, 28, 30, 31, 90, 365)
        ),
        *(
            partial(iterate_months, date(2021, 1, 1), 1, lambda d, n=n: [*filter(is_weekday, d)][n])
            for n in (1, 9, -3)
        ),
        partial(iterate_months, date(2021, 1, 1), 1, lambda days: days[-2]),
        partial(
            iterate_months,
            date(2021, 1, 1),
            1,
            lambda days: next(filter(is_weekday, (days[14], days[13], days[15]))),
        ),
    ],
)
def test_calendar_that_resembles_another_is_continued(tmp_path, create_times):
    times = list(islice(create_times(), 30 + HORIZON))
    table = write_csv(tmp_path / "table.csv", [("a", time, 1) for time in times[:30]])
    forecasts = forecast_table(tmp_path, table, horizon=HORIZON)
    assert list_forecast_dates(forecasts) == {"a": list(map(str, times[30:]))}


@pytest.mark.parametrize("day_count", [30, 33, 34])
@pytest.mark.parametrize("hours", [(9, 9, 9, 9, 9, 10, 10), (16, 16, 16, 16, 15)])
def test_time_of_day_that_depends_on_the_weekday_is_continued(tmp_path, hours, day_count):
    days = iterate_steps(datetime(2024, 1, 1), DAY, lambda day: day.weekday() < len(hours))
    days = list(islice(days, day_count + 10))
    times = {
        "a": [day.replace(hour=hours[day.weekday()]) for day in days],
        "b": [
            day.replace(hour=hours[0 if index < day_count - 3 else -1])
            for index, day in enumerate(days)
        ],
    }
    rows = [(name, time, 1) for name in times for time in times[name][:day_count]]
    del rows[day_count - 2]
    forecasts = forecast_table(tmp_path, write_csv(tmp_path / "table.csv", rows), horizon=10)
    assert list_forecast_dates(forecasts) == {
        name: [time.isoformat() for time in times[name][day_count:]] for name in times
    }


@pytest.mark.parametrize("step", [1, 3, 12])
def test_center_of_each_period_is_continued(tmp_path, step):
    days = islice(iterate_months(date(1990, 1, 1), step, MONTH_RULES["start"]), 31 + HORIZON)
    starts = [datetime(day.year, day.month, 1) for day in days]
    times = [start + (stop - start) / 2 for start, stop in pairwise(starts)]
    table = write_csv(tmp_path / "table.csv", [("a", time, 1) for time in times[:30]])
    forecasts = forecast_table(tmp_path, table, horizon=HORIZON)
    assert list_forecast_dates(forecasts) == {"a": [time.isoformat() for time in times[30:]]}


def test_random_time_of_day_is_accepted(tmp_path):
    generator = random.Random(0)
    times = [datetime(2024, 1, 1, 9, generator.randrange(2)) + day * DAY for day in range(60)]
    dataset = prepare_rows(tmp_path, [("a", time, 1) for time in times])
    assert str(dataset.manifest.frequency) == "1 day"


@pytest.mark.parametrize(("start", "stop"), [(-363, 200), (-365, 1)])
def test_move_to_another_weekday_in_january_is_accepted(tmp_path, start, stop):
    days = [get_date(day + (day >= -1)) for day in range(start, stop, 7)]
    dataset = prepare_rows(tmp_path, [("a", day, 1) for day in days])
    assert str(dataset.manifest.frequency) == "1 week"


def test_brief_rule_of_one_series_among_others_is_accepted(tmp_path):
    rows = build_rows("a", [day for day in range(20) if day % 3 < 2]) + build_rows("b", range(20))
    assert str(prepare_rows(tmp_path, rows).manifest.frequency) == "1 day"


def test_interval_of_23_hours_is_not_daily(tmp_path):
    times = islice(iterate_steps(datetime(2024, 1, 1, 22), 23 * DAY / 24), 20)
    dataset = prepare_rows(tmp_path, [("a", time, 1) for time in times])
    assert str(dataset.manifest.frequency) == "23 hours"


@pytest.mark.parametrize(
    "has_row",
    [
        lambda day: day % 7 < 5 and day not in (0, 14, 42, 147, 185),
        lambda day: day % 7 in ((0, 3) if day < 90 else (1, 2, 4)),
        lambda day: not (20 <= day < 45 or 100 <= day < 180),
        lambda day: day > 100 or day % 2,
    ],
    ids=["holidays", "changed_weekdays", "outages", "ended_rule"],
)
def test_absent_dates_without_a_rule_are_accepted(tmp_path, has_row):
    rows = build_rows("a", range(200)) + build_rows("bc", list(filter(has_row, range(200))))
    assert str(prepare_rows(tmp_path, rows).manifest.frequency) == "1 day"


@pytest.mark.parametrize("density", [0.05, 0.2, 0.5])
def test_intermittent_series_is_daily(tmp_path, density):
    generator = random.Random(0)
    days = [day for day in range(600) if generator.random() < density]
    dataset = prepare_rows(tmp_path, build_rows("a", days), missing="mask")
    assert str(dataset.manifest.frequency) == "1 day"


@pytest.mark.parametrize(
    ("frequent", "rare"),
    [
        ([get_date(day) for day in range(-1095, 0)], list_days_of_month(0)),
        (list_days_of_month(0), list_days_of_month(0)[::3]),
        ([get_date(day) for day in range(-1095, 0, 14)], list_days_of_month(0, 14)),
    ],
)
def test_series_of_two_intervals_are_refused(tmp_path, frequent, rare):
    rows = [(name, day, 1) for name in "abc" for day in frequent] + [("d", day, 1) for day in rare]
    with pytest.raises(InputError, match=r"[Ss]et data\.frequency"):
        prepare_rows(tmp_path, rows)
