"""An append, and predict, read a table as the earlier tables were read, or refuse it."""

import json
from datetime import UTC, date, datetime, timedelta, timezone

import pytest
from data.data_fixtures import (
    build_rows,
    forecast_table,
    get_date,
    prepare_rows,
    prepare_table,
    read_series,
    run_command,
    write_csv,
    write_table,
)

from gradcode.cli.main import main
from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError

TRANSITION_TIME = datetime(2025, 10, 26, 1, tzinfo=UTC)
LAST_DATE = date(2025, 10, 31)
SPLIT_STAGES = ["--scan=1/2", "--scan=2/2", "--write=1/2", "--write=2/2", "--commit=2"]


def append_rows(tmp_path, rows, *options, **dialect):
    table = write_csv(tmp_path / "new.csv", rows, **dialect)
    run_command("prepare", table, tmp_path / "out", "--append", *options)
    return find_dataset(str(tmp_path / "out"))


def build_hourly_rows(name, hours, offset_before, offset_after):
    def format_time(hour):
        zone = timezone(timedelta(hours=offset_before if hour < 0 else offset_after))
        return (TRANSITION_TIME + timedelta(hours=hour)).astimezone(zone).isoformat()

    return [(name, format_time(hour), 1000 + hour) for hour in hours]


def build_history(time_format, step=1):
    return [("a", f"{LAST_DATE - timedelta(step * age):{time_format}}", 1) for age in range(320)]


@pytest.mark.parametrize("offsets", [(2, 1), (1, 2), (2, 0)])
@pytest.mark.parametrize("data", [{}, {"frequency": "hour", "duplicates": "sum"}])
def test_new_utc_offset_moves_no_stored_row(tmp_path, offsets, data):
    rows = build_hourly_rows("a", range(-100, 20), *offsets)
    expected_digest = prepare_rows(tmp_path, rows, **data).digest
    prepare_rows(tmp_path, rows[:97], **data)
    dataset = append_rows(tmp_path, rows[97:])
    assert list(read_series(dataset)["a"].values()) == list(range(900, 1020))
    assert dataset.digest == expected_digest


def test_stored_rows_without_offsets_continue_into_the_first_offset(tmp_path):
    rows = build_hourly_rows("a", range(-100, 20), 2, 1)
    prepare_rows(tmp_path, [(name, time[:19], target) for name, time, target in rows[:97]])
    targets = read_series(append_rows(tmp_path, rows[97:]))["a"]
    assert list(targets.values()) == list(range(900, 1020))


@pytest.mark.parametrize(
    ("time_format", "step", "text", "expected_time"),
    [
        ("%m.%d.%Y", 1, "11.01.2025", "2025-11-01"),
        ("%m.%d.%Y", 1, "2025-11-01", "2025-11-01"),
        ("%Y-%d-%m", 1, "2025-01-11", "2025-11-01"),
        ("%Y-%W", 7, "2025-02", "2025-01-13"),
    ],
)
def test_append_inherits_the_time_format(tmp_path, time_format, step, text, expected_time):
    prepare_rows(tmp_path, build_history(time_format, step), time_format=time_format)
    for target in (7, 8):
        targets = read_series(append_rows(tmp_path, [("a", text, target)]))["a"]
        assert {time: y for time, y in targets.items() if y != 1} == {expected_time: target}


def test_append_inherits_integer_times(tmp_path):
    prepare_rows(tmp_path, [("a", step, 1) for step in range(1990, 2000)], time_format="integer")
    assert read_series(append_rows(tmp_path, [("a", 2000, 7)]))["a"]["2000"] == 7


def test_append_inherits_max_gap_days(tmp_path):
    prepare_rows(tmp_path, build_rows("a", [-900, *range(60)]), max_gap_days=1000)
    assert len(read_series(append_rows(tmp_path, build_rows("a", [60])))["a"]) == 62


def test_dotted_date_is_ambiguous_if_month_first_continues_the_dataset(tmp_path):
    prepare_rows(tmp_path, build_history("%Y-%m-%d"))
    with pytest.raises(InputError, match="ambiguous"):
        append_rows(tmp_path, [("a", "11.01.2025", 7)])
    assert read_series(append_rows(tmp_path, [("a", "01.11.2025", 7)]))["a"]["2025-11-01"] == 7


def test_file_in_another_date_order_changes_no_later_reading(tmp_path):
    prepare_rows(tmp_path, build_history("%d/%m/%Y"))
    append_rows(tmp_path, [("a", "10/25/2025", 5)])
    with pytest.raises(InputError, match="ambiguous"):
        append_rows(tmp_path, [("a", "11/01/2025", 6)])
    targets = read_series(append_rows(tmp_path, [("a", "01/11/2025", 7)]))["a"]
    assert {time: y for time, y in targets.items() if y != 1} == {"2025-10-25": 5, "2025-11-01": 7}


def test_file_with_another_decimal_mark_changes_no_later_reading(tmp_path):
    prepare_rows(tmp_path, [("a", get_date(0), "1200,5")])
    append_rows(tmp_path, [("a", get_date(1), "1200.5")])
    with pytest.raises(InputError, match="ambiguous"):
        append_rows(tmp_path, [("a", get_date(2), "1.200")], delimiter=";")


def test_scan_part_uses_the_evidence_of_other_parts(tmp_path):
    prepare_rows(tmp_path, [(name, get_date(0), 1200.5) for name in "ab"])
    (table := tmp_path / "day").mkdir()
    for name, text in (("a", "1.250,5"), ("b", "1.234")):
        write_csv(table / f"{name}.csv", [(name, get_date(1), text)], delimiter=";")
    for stage in SPLIT_STAGES:
        run_command("prepare", table, tmp_path / "out", "--append", stage)
    assert read_series(find_dataset(str(tmp_path / "out")))["b"]["2024-01-02"] == 1234


def test_integers_of_another_file_make_three_decimals_ambiguous(tmp_path):
    for name, text in (("a", "1.200"), ("b", "995")):
        write_table(tmp_path / f"table/{name}.csv", [(name, get_date(0), text)])
    with pytest.raises(InputError, match="ambiguous"):
        prepare_table(tmp_path / "table", tmp_path / "out")


@pytest.mark.parametrize("year_count", [2, 5])
def test_shifted_date_does_not_change_the_field_order(tmp_path, year_count):
    dates = [date(2021 + month // 12, month % 12 + 1, 1) for month in range(12 * year_count)]
    rows = [(name, f"{day:%d-%b-%y}", 1) for name in "ab" for day in dates]
    rows[12] = ("a", "02-Jan-22", 1)
    assert list(read_series(prepare_rows(tmp_path, rows))["b"]) == list(map(str, dates))


def test_append_refuses_a_file_without_the_id_column(tmp_path):
    prepare_rows(tmp_path, build_rows())
    with pytest.raises(InputError, match="has no id column"):
        append_rows(tmp_path, [(get_date(60), 1)], header=("ds", "y"))


def test_append_refuses_a_default_that_contradicts_the_dataset(tmp_path):
    prepare_rows(tmp_path, build_rows(), duplicates="sum")
    with pytest.raises(InputError, match="was prepared with 'sum'"):
        append_rows(tmp_path, [("a", get_date(5), 1)], "--set=data.duplicates=error")


def test_train_refuses_a_default_that_contradicts_the_dataset(tmp_path, capsys):
    prepare_rows(tmp_path, build_rows(days=range(9)), missing="zero")
    options = [f"--data={tmp_path / 'out'}", f"--output-dir={tmp_path / 'run'}"]
    assert main(["train", *options, "--set=data.missing=mask"]) == 2
    assert "was prepared with 'zero'; use that value, or prepare" in capsys.readouterr().err


def test_predict_applies_an_override_to_the_default(tmp_path):
    rows = [("a", get_date(day), 10_000, 20) for day in range(60)]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "tonnes", "y"))
    forecasts = forecast_table(
        tmp_path, table, "--set=data.target_column=y", target_column="tonnes"
    )
    assert float(forecasts["a"][0]["forecast"]) == pytest.approx(20, rel=0.5)


def test_predict_refuses_an_override_that_a_dataset_cannot_follow(tmp_path):
    prepare_rows(tmp_path, build_rows(), missing="zero")
    with pytest.raises(InputError, match="was prepared with 'zero'"):
        forecast_table(tmp_path, tmp_path / "out", "--set=data.missing=mask")


def test_predict_reads_the_training_table_with_its_decimal_mark(tmp_path):
    table = write_csv(tmp_path / "table.csv", [("a", get_date(day), "1.200") for day in range(60)])
    forecasts = forecast_table(tmp_path, table, decimal_mark=",")
    assert float(forecasts["a"][0]["forecast"]) == pytest.approx(1200, rel=0.5)


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16", "utf-16-le"])
def test_append_inherits_the_encoding_for_a_file_that_is_not_utf8(tmp_path, encoding):
    options = f"--set=data.encoding={encoding}"
    for day, file_encoding in enumerate([encoding, "utf-8", encoding]):
        (tmp_path / "day.csv").write_text(f"unique_id,ds,y\nKöln,{get_date(day)},1", file_encoding)
        run_command("prepare", tmp_path / "day.csv", tmp_path / "out", options)
        options = "--append"
    assert len(read_series(find_dataset(str(tmp_path / "out")))["Köln"]) == 3


@pytest.mark.parametrize("text", ["10.01.2025", "01.10.2025"])
def test_restated_dotted_date_is_ambiguous_without_a_stored_format(tmp_path, text):
    """Release 0.2.0 did not store data.time_format."""
    prepare_rows(tmp_path, build_history("%m.%d.%Y"), time_format="%m.%d.%Y")
    pointer = json.loads((path := tmp_path / "out/dataset.json").read_text())
    keys = "format_version", "manifest", "time_summary"
    path.write_text(json.dumps({key: pointer[key] for key in keys}))
    for next_date in ("2025-11-01", "2025-11-02"):
        with pytest.raises(InputError, match="ambiguous"):
            append_rows(tmp_path, [("a", text, 7)])
        append_rows(tmp_path, [("a", next_date, 1)])
    append_rows(tmp_path, [("a", text, 7)], "--set=data.time_format=%m.%d.%Y")
    targets = read_series(append_rows(tmp_path, [("a", text, 8)]))["a"]
    assert {t: y for t, y in targets.items() if y != 1} == {f"2025-{text[:2]}-{text[3:5]}": 8}


def test_day_first_date_continues_a_dataset_without_a_stored_format(tmp_path):
    prepare_rows(tmp_path, build_history("%Y-%m-%d"))
    pointer = json.loads((path := tmp_path / "out/dataset.json").read_text())
    path.write_text(json.dumps(pointer | {"records_time_format": False}))
    assert read_series(append_rows(tmp_path, [("a", "01.11.2025", 7)]))["a"]["2025-11-01"] == 7


def test_predict_reads_the_training_table_with_its_week_format(tmp_path):
    mondays = [date(2025, 1, 6) + timedelta(weeks=week) for week in range(41)]
    rows = [("a", f"{monday:%Y-W%W}", 1) for monday in mondays[:-1]]
    forecasts = forecast_table(tmp_path, write_csv(tmp_path / "t.csv", rows), time_format="%Y-W%W")
    assert forecasts["a"][0]["ds"] == str(mondays[-1])


def test_row_in_the_stored_time_format_is_no_title_line(tmp_path):
    prepare_rows(tmp_path, build_history("%d%m%Y"), time_format="%d%m%Y")
    (table := tmp_path / "day.csv").write_text("a,01112025,1\nunique_id,ds,y\nz,01112025,1\n")
    with pytest.raises(InputError, match="precedes the header"):
        run_command("prepare", table, tmp_path / "out", "--append")


@pytest.mark.parametrize(("trained", "stored"), [("zero", "mask"), ("mask", "zero")])
def test_predict_reads_a_dataset_with_the_missing_rule_of_the_model(tmp_path, trained, stored):
    prepare_rows(tmp_path, build_rows("a") + build_rows("b", range(55)), missing=stored)
    table, location = tmp_path / "table.csv", tmp_path / "out"
    expected = forecast_table(tmp_path, table, missing=trained)
    assert forecast_table(tmp_path, table, predicted_table=location, missing=trained) == expected
