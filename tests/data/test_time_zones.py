"""Appends, cutoffs and other sources whose UTC offsets differ from those of the stored rows."""

from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from data.data_fixtures import convert_to_release_0_4_0, prepare_rows, read_series
from data.test_overlap import REPLACE, REPLACE_PERIODS, SummedDataset

from gradcode.backtest.cutoffs import choose_origins, format_cutoff, truncate_dataset
from gradcode.calendars.calendar_inference import TimestampError
from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError
from gradcode.ingest.dataset_times import load_time_converter
from gradcode.schema.config import DataConfig
from gradcode.tables.time_parsing import pack_time

BERLIN, LONDON, NEW_YORK = map(ZoneInfo, ["Europe/Berlin", "Europe/London", "America/New_York"])


def list_hours(first_date, day_count, zone):
    start = datetime.fromisoformat(first_date).replace(tzinfo=UTC)
    return [(start + timedelta(hours=hour)).astimezone(zone) for hour in range(24 * day_count)]


def list_midnights(first_date, day_count, zone):
    start = datetime.fromisoformat(first_date).replace(tzinfo=zone)
    return [start + timedelta(day) for day in range(day_count)]


def create_rows(times, target=10):
    return [(str(time.tzinfo), time.isoformat(), target) for time in times]


DEPOT_TIMES = [time for zone in (BERLIN, NEW_YORK) for time in list_hours("2025-02-01", 20, zone)]
WINDOW_START = datetime(2025, 2, 15, tzinfo=BERLIN)
INSTANT_WINDOW = create_rows(time for time in DEPOT_TIMES if time >= WINDOW_START)
DATE_WINDOW = create_rows(time for time in DEPOT_TIMES if time.date() >= WINDOW_START.date())


@pytest.mark.parametrize("option", [REPLACE, REPLACE_PERIODS])
def test_window_that_starts_inside_the_day_of_a_western_zone_is_refused(tmp_path, option):
    dataset = SummedDataset(tmp_path, rows := create_rows(DEPOT_TIMES), frequency="day")
    dataset.assert_refused("part of the period of 2025-02-14", "a.csv", INSTANT_WINDOW, option)
    dataset.append_file("b.csv", DATE_WINDOW, option)
    dataset.assert_rows(rows)


def test_window_of_local_dates_clears_no_hour_of_an_earlier_date(tmp_path):
    dataset = SummedDataset(tmp_path, rows := create_rows(DEPOT_TIMES), frequency="hour")
    dataset.assert_refused("2025-02-14T18:00.*same instants", "a.csv", DATE_WINDOW, REPLACE_PERIODS)
    dataset.append_file("a.csv", DATE_WINDOW, REPLACE)
    dataset.append_file("b.csv", INSTANT_WINDOW, REPLACE_PERIODS)
    dataset.assert_rows(rows)


@pytest.mark.parametrize("frequency", ["hour", "day", "week"])
def test_exports_of_two_zones_that_are_cut_at_an_instant_need_no_rule(tmp_path, frequency):
    cut = WINDOW_START + timedelta(hours=2)
    rows = create_rows(time for time in DEPOT_TIMES if time < cut)
    dataset = SummedDataset(tmp_path, rows, frequency=frequency)
    dataset.append_file("next.csv", create_rows(time for time in DEPOT_TIMES if time >= cut))
    dataset.assert_rows(create_rows(DEPOT_TIMES))


@pytest.mark.parametrize(
    ("stored_zone", "zone"), [(BERLIN, None), (None, NEW_YORK), (BERLIN, UTC), (LONDON, UTC)]
)
def test_correction_with_another_offset_is_not_added(tmp_path, stored_zone, zone):
    rows = [("a", time.isoformat(), 100) for time in list_midnights("2025-03-02", 30, stored_zone)]
    correction = [("a", datetime(2025, 3, 31, tzinfo=zone).isoformat(), 90)]
    dataset = SummedDataset(tmp_path, rows, frequency="day")
    dataset.assert_refused("data.overlap", "correction.csv", correction)
    if None in (stored_zone, zone):
        dataset.append_file("correction.csv", correction, REPLACE)
        dataset.assert_rows(rows[:-1] + correction)


def prepare_times(directory, times):
    """The target of a row is its position in times."""
    rows = [(str(time.tzinfo), time.isoformat(), index) for index, time in enumerate(times)]
    return prepare_rows(directory, rows)


def list_covered_rows(dataset, texts):
    """Return, for each of texts, the positions of the rows of prepare_times that it covers."""
    converter = load_time_converter(dataset)
    timestamps = np.array([pack_time(datetime.fromisoformat(text)) for text in texts])
    bounds = converter.compute_index_bounds(timestamps, converter.are_dates(timestamps))
    return [
        dataset.read_values(dataset.read_panel(0), slice(None), start, stop)[0, 0].tolist()
        for start, stop in zip(*bounds, strict=True)
    ]


@pytest.mark.parametrize("history_zone", [UTC, BERLIN, NEW_YORK])
@pytest.mark.parametrize("first_date", ["2025-01-01", "2025-03-01", "2025-10-15"])
def test_instant_covers_its_hour_in_any_zone(tmp_path, first_date, history_zone):
    dataset = prepare_times(tmp_path, list_hours(first_date, 35, history_zone))
    for zone in (UTC, LONDON, NEW_YORK):
        texts = [time.isoformat() for time in list_hours(first_date, 35, zone)]
        assert list_covered_rows(dataset, texts) == [[index] for index in range(len(texts))]


@pytest.mark.parametrize("first_date", ["2025-03-20", "2025-10-15"])
def test_date_covers_its_local_hours(tmp_path, first_date):
    dataset = prepare_times(tmp_path, times := list_hours(first_date, 20, BERLIN))
    dates = list_midnights(first_date, 19, BERLIN)[1:]
    expected = [[i for i, time in enumerate(times) if time.date() == d.date()] for d in dates]
    for written in (dates, [d.date() for d in dates], [d.astimezone(UTC) for d in dates]):
        assert list_covered_rows(dataset, [date.isoformat() for date in written]) == expected


@pytest.mark.parametrize("zone", [BERLIN, LONDON, NEW_YORK])
@pytest.mark.parametrize("is_stored_in_utc", [False, True])
def test_local_midnight_covers_its_day(tmp_path, zone, is_stored_in_utc):
    dates = list_midnights("2025-02-01", 100, zone)
    utc_times, expected = [date.astimezone(UTC) for date in dates], [[i] for i in range(100)]
    dataset = prepare_times(tmp_path, utc_times if is_stored_in_utc else dates)
    for written in (dates, utc_times):
        assert list_covered_rows(dataset, [time.isoformat() for time in written]) == expected
    texts = [date.date().isoformat() for date in dates]
    if is_stored_in_utc and zone == BERLIN:
        with pytest.raises(TimestampError, match="midnights of the next date"):
            list_covered_rows(dataset, texts)
    else:
        assert list_covered_rows(dataset, texts) == expected
        assert list_covered_rows(dataset, [f"{text}T00:00Z" for text in texts]) == expected


@pytest.mark.parametrize("first_date", ["2025-03-01", "2025-03-15"])
def test_cutoff_is_an_instant_or_a_local_time(tmp_path, first_date):
    dataset = prepare_times(tmp_path, times := list_hours(first_date, 45, NEW_YORK))
    noon = times.index(datetime(2025, 4, 10, 12, tzinfo=NEW_YORK))
    for text, position in {
        "2025-04-10T16:00Z": noon,
        "2025-04-10T12:00-04:00": noon,
        "2025-04-10T12:30": noon,
        "2025-04-10": noon + 11,
    }.items():
        [origin] = choose_origins(dataset, 24, [text], 0, None)
        assert origin == dataset.manifest.start + position + 1
        assert choose_origins(dataset, 24, [format_cutoff(dataset, origin)], 0, None) == [origin]
    truncated = truncate_dataset(dataset, origin, DataConfig(), str(tmp_path / "cutoff"))
    truncated = find_dataset(f"{tmp_path / 'cutoff'}@{truncated.digest}")
    assert list_covered_rows(truncated, ["2025-04-10T16:00Z"]) == [[noon]]


def test_cutoff_without_an_offset_is_refused_for_several_zones(tmp_path):
    with pytest.raises(InputError, match=r"--cutoff '2025-02-15' has no UTC offset"):
        choose_origins(prepare_times(tmp_path, DEPOT_TIMES), 24, ["2025-02-15"], 0, None)


@pytest.mark.parametrize(("cut_hour", "last_date"), [(0, 13), (2, 13), (6, 14)])
def test_day_that_a_western_zone_has_not_finished_is_left_out(tmp_path, cut_hour, last_date):
    rows = create_rows(t for t in DEPOT_TIMES if t < WINDOW_START + timedelta(hours=cut_hour))
    series = read_series(prepare_rows(tmp_path, rows, frequency="day", duplicates="sum"))
    assert [max(sums.items()) for sums in series.values()] == [(f"2025-02-{last_date}", 240)] * 2


def test_day_on_which_the_clock_changes_counts(tmp_path):
    rows = create_rows(list_hours("2025-03-01", 30, BERLIN)[:-2])
    [sums] = read_series(prepare_rows(tmp_path, rows, frequency="day", duplicates="sum")).values()
    assert max(sums.items()) == ("2025-03-30", 230)


def test_time_without_an_offset_is_refused_among_instants(tmp_path):
    dataset = SummedDataset(tmp_path, rows := create_rows(list_hours("2025-03-20", 20, BERLIN)))
    correction = [("Europe/Berlin", "2025-04-05T12:00", 7)]
    dataset.assert_refused(r"fix\.csv, line 2.*no UTC offset", "fix.csv", correction, REPLACE)
    with pytest.raises(InputError, match="no UTC offset"):
        prepare_rows(tmp_path, rows + correction, duplicates="sum")


def test_stored_rows_without_offsets_that_span_a_change_of_clock_get_none(tmp_path):
    """Release 0.1.0 stored such rows for a table with offsets."""
    rows = create_rows(list_hours("2025-03-20", 230, BERLIN))
    dataset = SummedDataset(tmp_path, [(name, time[:19], y) for name, time, y in rows[:480]])
    dataset.assert_refused("daylight saving.*without --append", "next.csv", rows[480:])


def test_export_in_which_a_western_zone_changes_its_clock_needs_no_rule(tmp_path):
    times = [time for zone in (BERLIN, NEW_YORK) for time in list_hours("2025-03-01", 10, zone)]
    cut = datetime(2025, 3, 9, 6, tzinfo=UTC)
    dataset = SummedDataset(tmp_path, create_rows(t for t in times if t < cut), frequency="day")
    dataset.append_file("next.csv", create_rows(time for time in times if time >= cut))
    dataset.assert_rows(create_rows(times))


def test_window_of_two_zones_replaces_no_row_of_an_unknown_zone_outside_it(tmp_path):
    dataset = SummedDataset(
        tmp_path, [(n, t[:19], y) for n, t, y in create_rows(DEPOT_TIMES)], frequency="day"
    )
    rows = create_rows(t for t in DEPOT_TIMES if t >= WINDOW_START.replace(tzinfo=NEW_YORK))
    dataset.assert_refused("part of the period of 2025-02-15", "a.csv", rows, REPLACE)
    dataset.append_file("b.csv", [row for row in DATE_WINDOW if row[1] < "2025-02-18"], REPLACE)


@pytest.mark.parametrize("zones", [[BERLIN], [BERLIN, NEW_YORK]])
def test_stored_rows_get_no_offset_if_a_later_table_has_several(tmp_path, zones):
    """The clock changes within the stored rows, or their zone is unknown."""
    rows = create_rows(time for zone in zones for time in list_hours("2025-10-20", 8, zone))
    dataset = SummedDataset(tmp_path, [(name, time[:19], y) for name, time, y in rows])
    dataset.assert_refused("without --append", "window.csv", rows[120:], REPLACE)


@pytest.mark.parametrize("zones", [[BERLIN, NEW_YORK], [NEW_YORK]])
def test_later_rows_of_a_zone_without_weekend_rows_are_added(tmp_path, zones):
    times = [time for zone in (BERLIN, NEW_YORK) for time in list_hours("2025-05-05", 40, zone)]
    times = [time for time in times if time.weekday() < 5 and 8 <= time.hour < 18]
    cut = datetime(2025, 6, 2, 12, tzinfo=UTC)
    history = create_rows(time for time in times if time < cut)
    later = create_rows(time for time in times if time >= cut and time.tzinfo in zones)
    dataset = SummedDataset(tmp_path, history, frequency="week", overlap="replace")
    dataset.append_file("later.csv", later)
    dataset.assert_rows(history + later)


def test_later_instants_with_a_new_offset_replace_no_sum(tmp_path):
    history = [("a", time.isoformat(), 10) for time in list_hours("2025-05-05", 15, BERLIN)[:-12]]
    later = [("a", time.isoformat(), 10) for time in list_hours("2025-05-19", 7, NEW_YORK)[12:]]
    dataset = SummedDataset(tmp_path, history, frequency="week", overlap="replace")
    dataset.assert_refused("as instants but not by the clock", "later.csv", later)
    dataset.append_file("later.csv", later, "--set=data.overlap=add")
    dataset.assert_rows(history + later)


@pytest.mark.parametrize(
    ("zone", "text"), [(UTC, "2025-06-13T00:00+02:00"), (NEW_YORK, "2025-06-13T00:00Z")]
)
def test_midnight_keeps_its_date_over_sums_of_a_day(tmp_path, zone, text):
    rows = create_rows(list_hours("2025-06-01", 10, zone))
    dataset = prepare_rows(tmp_path, rows, frequency="day", duplicates="sum")
    timestamps = np.array([pack_time(datetime.fromisoformat(text))])
    starts, _ = load_time_converter(dataset).compute_index_bounds(timestamps, are_dates=True)
    assert dataset.manifest.frequency.format_indices(starts) == ["2025-06-13"]


@pytest.mark.parametrize("step_count", [1, 24])
def test_midnights_in_utc_stay_dates_after_a_later_change_of_the_clock(tmp_path, step_count):
    times = (list_midnights if step_count == 1 else list_hours)("2025-03-01", 27, BERLIN)
    converter = load_time_converter(prepare_times(tmp_path, times))
    dates = list_midnights("2025-03-20", 20, BERLIN)
    timestamps = np.array([pack_time(date.astimezone(UTC)) for date in dates])
    assert converter.are_dates(timestamps)
    starts, stops = converter.compute_index_bounds(timestamps, are_dates=True)
    assert (stops - starts == step_count).all()
    middles = converter.frequency.format_indices((starts + stops) // 2)
    assert [text[:10] for text in middles] == [str(date.date()) for date in dates]


def test_date_covers_an_evening_that_is_stored_in_utc(tmp_path):
    times = [
        (date + timedelta(hours=18)).astimezone(UTC)
        for date in list_midnights("2025-03-01", 60, BERLIN)
    ]
    assert list_covered_rows(prepare_times(tmp_path, times), ["2025-03-02", "2025-04-01"]) == [
        [1],
        [31],
    ]


@pytest.mark.parametrize("option", [REPLACE, REPLACE_PERIODS])
@pytest.mark.parametrize("hours", [slice(14 * 24 + 12, None), slice(7 * 24, 21 * 24 - 12)])
def test_window_that_ends_inside_an_edge_day_of_a_week_drops_no_row(tmp_path, hours, option):
    rows = create_rows(list_hours("2025-05-05", 28, UTC))
    dataset = SummedDataset(tmp_path, rows[:240], frequency="week")
    dataset.append_file("later.csv", rows[240:], "--prune")
    dataset.assert_refused("only a part of the period.*whole days", "a.csv", rows[hours], option)
    dataset.append_file("b.csv", rows[7 * 24 : 21 * 24], option)
    dataset.assert_rows(rows)


@pytest.mark.parametrize("later_row_count", [0, 6])
@pytest.mark.parametrize("hours", [slice(14 * 24 + 12, 28 * 24), slice(7 * 24, 21 * 24 - 12)])
def test_window_inside_an_edge_day_drops_no_row_that_an_earlier_release_stored(
    tmp_path, hours, later_row_count
):
    rows = create_rows(list_hours("2025-05-05", 29, UTC))[: 28 * 24 + later_row_count]
    dataset = SummedDataset(tmp_path, rows[: 28 * 24], frequency="week")
    convert_to_release_0_4_0(dataset.location)
    if later_row_count:
        dataset.append_file("later.csv", rows[28 * 24 :], "--prune")
    dataset.assert_refused("only a part of the period.*whole days", "a.csv", rows[hours], REPLACE)
    dataset.append_file("b.csv", rows[7 * 24 : 21 * 24], REPLACE)
    dataset.assert_rows(rows)


def test_declared_start_suffices_to_replace_the_last_week_of_an_earlier_release(tmp_path):
    rows = [("a", f"2025-05-{day:02}T{hour}:30", 1) for day in range(5, 22) for hour in (10, 15)]
    dataset = SummedDataset(tmp_path, rows, frequency="week")
    convert_to_release_0_4_0(dataset.location)
    week, option = [(*row[:2], 2) for row in rows[28:]], "--set=data.first_complete=day"
    dataset.assert_refused("whole days", "a.csv", week, REPLACE)
    dataset.assert_refused("whole days", "a.csv", week[:-1], REPLACE, option)
    dataset.append_file("a.csv", week, REPLACE, option)
    dataset.assert_rows(rows[:28] + week)


def test_whole_days_replace_a_week_whose_first_and_last_rows_are_cancelled(tmp_path):
    rows = create_rows(list_hours("2025-05-05", 28, UTC))
    dataset, week = SummedDataset(tmp_path, rows, frequency="week"), rows[173:330]
    options = "--set=data.first_complete=day", "--set=data.last_complete=day"
    dataset.append_file("week.csv", week, REPLACE, *options)
    dataset.assert_rows(rows[:168] + week + rows[336:])


@pytest.mark.parametrize("history_has_dates", [False, True])
def test_date_stands_for_its_whole_day_in_a_weekly_sum(tmp_path, history_has_dates):
    days = [f"2025-05-{day:02}" for day in range(5, 26)]
    tables = [[("a", day + time, 1) for day in days] for time in ("T14:00", "")]
    history, correction = tables[:: -1 if history_has_dates else 1]
    dataset = SummedDataset(tmp_path, history, frequency="week")
    dataset.append_file("week.csv", week := [(*row[:2], 2) for row in correction[7:14]], REPLACE)
    dataset.assert_rows(history[:7] + week + history[14:])
