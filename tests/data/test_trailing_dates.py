"""A few rows after the end of all others do not turn the days between into zeros."""

import pytest
from data.data_fixtures import (
    build_rows,
    forecast_table,
    get_date,
    prepare_rows,
    run_command,
    write_csv,
)
from data.test_overlap import SummedDataset

from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError, UnsupportedTableError

IDS = [f"lane-{index}" for index in range(12)]
HISTORY = build_rows(IDS, range(60))
DATA = {"duplicates": "sum", "frequency": "day", "missing": "zero"}


@pytest.mark.parametrize("days", [[69], [64, 69], range(60, 70)], ids=["typo", "two", "bookings"])
@pytest.mark.parametrize(
    "data", [DATA, {"missing": "zero"}, {"duplicates": "sum", "frequency": "month"}]
)
def test_rows_after_the_end_of_the_others_are_refused(tmp_path, data, days):
    rows = HISTORY + build_rows(IDS[:1], days)
    pattern = r"table\.csv, line \d+.*2024-03-10.*10 days after 2024-02-29.*max_gap_days = 10"
    with pytest.raises(UnsupportedTableError, match=pattern):
        prepare_rows(tmp_path, rows, **data)
    assert prepare_rows(tmp_path, rows, max_gap_days=10, **data).manifest.series_count == len(IDS)


@pytest.mark.parametrize("today", [[], build_rows(IDS, [60])])
def test_appended_row_after_the_end_is_refused(tmp_path, today):
    dataset = SummedDataset(tmp_path, HISTORY, frequency="day", missing="zero")
    dataset.assert_refused(r"day\.csv.*2024-03-11", "day.csv", today + build_rows(IDS[:1], [70]))


@pytest.mark.parametrize(("ids", "day"), [(IDS, 62), (IDS[:1], 69)])
def test_last_complete_shows_a_nearer_row_and_one_of_a_small_table(tmp_path, ids, day):
    rows = build_rows(ids, range(60)) + build_rows(ids[:1], [day])
    prepare_rows(tmp_path, rows, **DATA)
    with pytest.raises(InputError, match="days after 2024-02-29"):
        prepare_rows(tmp_path, rows, last_complete="2024-02-29", **DATA)
    prepare_rows(tmp_path, build_rows(ids, range(70)), last_complete="2024-02-29", **DATA)


def test_shutdown_needs_no_declaration(tmp_path):
    """One lane works on some days of the first. The second recurs a year later."""
    dataset = SummedDataset(tmp_path, rows := HISTORY, frequency="day", missing="zero")
    for ids, day in [(IDS[:1], 64), (IDS[:1], 69), (IDS, 74), (IDS, 90)]:
        dataset.append_file("day.csv", new_rows := build_rows(ids, [day]))
        rows = rows + new_rows
    dataset.assert_rows(rows)
    rows += [*build_rows(IDS, range(91, 425)), (IDS[0], get_date(435), 1)]
    assert prepare_rows(tmp_path, rows, **DATA).manifest.series_count == len(IDS)


@pytest.mark.parametrize("today", [[], build_rows(IDS, [60])])
def test_several_bookings_after_weekly_sums_are_refused(tmp_path, today):
    dataset = SummedDataset(tmp_path, HISTORY, frequency="week", missing="zero")
    dataset.assert_refused("max_gap_days", "day.csv", today + build_rows(IDS[:1], [70, 76, 81]))


def test_series_on_a_later_day_of_the_same_month_is_appended(tmp_path):
    rows = [
        row
        for month in range(1, 11)
        for row in [
            *((name, f"2024-{month:02}-01", 5) for name in IDS),
            ("late", f"2024-{month:02}-25", 5),
        ]
    ]
    prepare_rows(tmp_path, rows[:-13], missing="zero")
    run_command(
        "prepare", write_csv(tmp_path / "month.csv", rows[-13:]), tmp_path / "out", "--append"
    )
    assert find_dataset(str(tmp_path / "out")).manifest.target_count == len(rows)


def test_missing_rule_of_a_model_does_not_zero_the_days_before_a_later_row(tmp_path):
    prepare_rows(tmp_path, HISTORY + build_rows(IDS[:1], [82]))
    table, options = (
        write_csv(tmp_path / "history.csv", HISTORY),
        {"predicted_table": tmp_path / "out"},
    )
    with pytest.raises(InputError, match="2024-03-23, is 23 days after 2024-02-29"):
        forecast_table(tmp_path, table, missing="zero", **options)
    assert len(
        forecast_table(tmp_path, table, "--set=data.max_gap_days=23", missing="zero", **options)
    ) == len(IDS)
