"""Tables that a night stores wrongly or rejects. journal/README.md lists the causes."""

import pytest
from data.data_fixtures import build_rows, get_date, write_csv
from night import test_night_appends
from night.test_night_appends import index_rows, read_targets

nights = test_night_appends.nights
pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="an open bug of appends")


def test_week_of_a_small_depot_is_appended_before_that_of_a_large_one(nights):
    nights.job_file.write_text('data.missing = "zero"')
    ids = [f"lane-{index}" for index in range(12)]
    tables = build_rows(ids, range(60)), *(build_rows(p, range(60, 67)) for p in (ids[:1], ids[1:]))
    for name, rows in zip(["0-history", "aachen", "berlin"], tables, strict=True):
        write_csv(nights.incoming / f"{name}.csv", rows)
    nights.run_night(1)
    assert read_targets(nights.state / "dataset") == index_rows(*tables)


def test_older_waiting_table_does_not_overwrite_the_corrected_first_table(nights):
    write_csv(nights.incoming / "history.csv", build_rows(days=[*range(50), 0]))
    write_csv(nights.incoming / "june.csv", [("a", get_date(55), 999)])
    nights.run_night(1)
    write_csv(nights.incoming / "history.csv", rows := build_rows(days=range(60)))
    nights.run_night(2)
    assert read_targets(nights.state / "dataset") == index_rows(rows)


def test_first_table_that_a_setting_refuses_is_not_replaced_by_the_next_day(nights):
    nights.job_file.write_text('data.frequency = "day"')
    tables = build_rows(days=[day for day in range(1, 90) if day % 5 < 3]), build_rows(days=[90])
    for day, rows in enumerate(tables, 1):
        write_csv(nights.incoming / "export.csv", rows)
        nights.run_night(day)
    nights.run_night(3, "--set=data.missing=mask")
    assert read_targets(nights.state / "dataset") == index_rows(*tables)


def test_changed_sums_are_followed_by_the_unchanged_later_table(nights, tmp_path):
    nights.job_file.write_text('[data]\nfrequency = "day"\nduplicates = "sum"\noverlap = "replace"')
    correction = [("a", get_date(5), 777)]
    tables = tmp_path / "history.csv", write_csv(tmp_path / "c.csv", correction)
    for day in (1, 2):
        write_csv(tables[0], rows := build_rows(days=range(60 + day)))
        assert nights.run_night(day, *(f"--data={table}" for table in tables)) == 0
    assert read_targets(nights.state / "dataset") == index_rows(rows, correction)


def test_sums_are_read_again_if_a_new_format_changes_their_rows(nights, tmp_path):
    nights.job_file.write_text('[data]\nfrequency = "day"\nduplicates = "sum"')
    rows = [(name, time, "1,105") for name, time, _ in build_rows()]
    option = f"--data={write_csv(tmp_path / 'history.csv', rows)}"
    assert nights.run_night(1, option, "--set=data.decimal_mark=,") == 0
    status = nights.run_night(2, option, "--set=data.decimal_mark=.")
    assert status == 2 or set(read_targets(nights.state / "dataset").values()) == {1105}


def test_new_file_does_not_replace_a_row_of_an_unchanged_file_of_its_table(nights, tmp_path):
    (directory := tmp_path / "tables").mkdir()
    write_csv(directory / "history.csv", build_rows())
    assert nights.run_night(1, f"--data={directory}") == 0
    write_csv(directory / "late.csv", [("a", get_date(59), 2)])
    assert nights.run_night(2, f"--data={directory}") == 2
    assert read_targets(nights.state / "dataset") == index_rows(build_rows())


def test_new_file_takes_the_decimal_mark_of_the_unchanged_files(nights, tmp_path):
    (directory := tmp_path / "tables").mkdir()
    write_csv(directory / "history.csv", [(name, time, "1,5") for name, time, _ in build_rows()])
    write_csv(nights.incoming / "correction.csv", [("a", get_date(5), "2.5")])
    assert nights.run_night(1, f"--data={directory}") == 0
    write_csv(directory / "day.csv", [("a", get_date(60), "1,125")])
    assert nights.run_night(2, f"--data={directory}") == 0
    assert read_targets(nights.state / "dataset")["a", str(get_date(60))] == 1.125
