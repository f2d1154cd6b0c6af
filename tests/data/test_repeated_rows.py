"""With data.duplicates = "sum", an append adds no row twice and skips no new row."""

import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest
from data.data_fixtures import (
    build_rows,
    get_date,
    prepare_rows,
    read_series,
    run_command,
    write_table,
)
from data.test_appends import COLUMNS, FULL_HEADER, build_format_1_rows

from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError
from gradcode.stores.blobs import write_blob
from gradcode.tables import csv_files

HISTORY = build_rows(days=range(30))
LATE_ROW = ("a", get_date(31), 7)


class SummedDataset:
    def __init__(self, directory):
        self.directory, self.location = directory, directory / "dataset"
        table = write_table(directory / "tables/history.csv", HISTORY)
        run_command("prepare", table, self.location, "--set=data.duplicates=sum")

    def append_table(self, name, *options):
        run_command("prepare", self.directory / name, self.location, "--append", *options)

    def append_file(self, name, rows, *options):
        write_table(self.directory / name, rows)
        self.append_table(name, *options)

    def assert_appended_rows(self, rows):
        expected = prepare_rows(self.directory, HISTORY + rows, duplicates="sum")
        assert find_dataset(str(self.location)).digest == expected.digest

    def downgrade_file_lists(self, first_index=0):
        """Keep only what release 0.2.0 stored about each file."""
        pointer = msgspec.json.decode((self.location / "dataset.json").read_bytes())
        [digest] = pointer["file_lists"]
        files = msgspec.msgpack.decode((self.location / "blobs" / digest).read_bytes())[
            first_index:
        ]
        data = msgspec.msgpack.encode([[file[0].split("/")[-1], *file[1:3]] for file in files])
        pointer["file_lists"] = [write_blob(str(self.location), data)]
        (self.location / "dataset.json").write_bytes(msgspec.json.encode(pointer))


@pytest.fixture
def dataset(tmp_path):
    return SummedDataset(tmp_path)


@pytest.mark.parametrize("is_old_release", [False, True])
def test_month_to_date_file_counts_once(dataset, is_old_release):
    for stop in (31, 33, 33, 34):
        dataset.append_file("month.csv", rows := build_rows(days=range(30, stop)))
        dataset.assert_appended_rows(rows)
        if is_old_release:
            dataset.downgrade_file_lists()


def test_file_that_grows_by_late_rows_counts_once(dataset, monkeypatch):
    monkeypatch.setattr(csv_files, "SPLIT_SIZE", 300)
    rows = build_rows(days=range(30, 90))
    for _ in range(3):
        dataset.append_file("log.csv", rows := [*rows, LATE_ROW])
        dataset.assert_appended_rows(rows)


def test_grown_copy_of_a_prepared_file_counts_once(dataset):
    dataset.append_file("incoming/history.csv", build_rows(days=range(32)))
    dataset.assert_appended_rows(build_rows(days=[30, 31]))


@pytest.mark.parametrize("is_old_release", [False, True])
def test_one_name_may_bring_other_times(dataset, is_old_release):
    dataset.append_file("day.csv", build_rows(days=[30]))
    if is_old_release:
        dataset.downgrade_file_lists()
    for day in (32, 31):
        dataset.append_file("day.csv", build_rows(days=[day]))
    dataset.assert_appended_rows(build_rows(days=[30, 31, 32]))


@pytest.mark.parametrize("is_old_release", [False, True])
def test_corrected_file_is_refused_until_it_replaces_the_sums(dataset, is_old_release):
    for stop in (31, 33):
        dataset.append_file("month.csv", rows := build_rows(days=range(30, stop)))
    if is_old_release:
        dataset.downgrade_file_lists()
    corrected_rows = [rows[0], LATE_ROW, *rows[2:]]
    with pytest.raises(InputError, match=r"other rows for the times.*--replace"):
        dataset.append_file("month.csv", corrected_rows)
    dataset.assert_appended_rows(rows)
    dataset.append_table("month.csv", "--replace")
    dataset.append_file("month.csv", rows := sorted(corrected_rows + build_rows(days=[33])))
    dataset.assert_appended_rows(rows)


def test_grown_file_with_another_name_needs_a_decision(dataset):
    dataset.append_file("until-31.csv", build_rows(days=[30, 31]))
    with pytest.raises(InputError, match=r"contains the rows of until-31\.csv"):
        dataset.append_file("until-32.csv", rows := build_rows(days=[30, 31, 32]))
    dataset.append_table("until-32.csv", "--identical-files=skip")
    dataset.append_table("until-32.csv")
    dataset.assert_appended_rows(rows)


@pytest.mark.parametrize("name", ["window.csv", "next-window.csv"])
def test_sliding_window_is_refused(dataset, name):
    dataset.append_file("window.csv", rows := build_rows(days=[30, 31, 32]))
    with pytest.raises(InputError, match="--replace"):
        dataset.append_file(name, build_rows(days=[31, 32, 33]))
    dataset.assert_appended_rows(rows)


@pytest.mark.parametrize("is_old_release", [False, True])
def test_equal_file_of_another_directory_is_added_alone(dataset, is_old_release):
    write_table(dataset.directory / "tables/north/day.csv", [LATE_ROW])
    dataset.append_table("tables")
    if is_old_release:
        dataset.downgrade_file_lists()
    write_table(dataset.directory / "tables/south/day.csv", [LATE_ROW])
    with pytest.raises(InputError, match=r"south/day\.csv has the same rows as .*north/day\.csv"):
        dataset.append_table("tables")
    for options in (["--identical-files=add"], ["--identical-files=add"], []):
        dataset.append_table("tables", *options)
        dataset.assert_appended_rows([LATE_ROW] * 2)


def test_file_keeps_its_identity_only_if_it_has_moved(dataset):
    dataset.append_file("north/day.csv", [LATE_ROW])
    dataset.append_file("east/day.csv", other_rows := build_rows(days=[31]))
    with pytest.raises(InputError, match="--identical-files"):
        dataset.append_file("south/day.csv", [LATE_ROW])
    (dataset.directory / "north").rename(dataset.directory / "archive")
    dataset.append_table("archive/day.csv")
    dataset.assert_appended_rows([LATE_ROW, *other_rows])


def test_error_names_every_file_that_its_advice_applies_to(dataset):
    dataset.append_file("tables/late.csv", [LATE_ROW])
    write_table(dataset.directory / "tables/late-2.csv", [LATE_ROW])
    write_table(dataset.directory / "tables/old/copy.csv", HISTORY)
    with pytest.raises(InputError, match=r"late-2\.csv has the same.*copy\.csv has the same"):
        dataset.append_table("tables")


def test_base_name_of_an_old_record_refuses_only_a_likely_correction(dataset):
    for name, rows in (
        ("30", build_rows(days=[30, 31])),
        ("32", [*build_rows(days=[32]), LATE_ROW]),
    ):
        write_table(dataset.directory / name / "part.csv", rows)
        dataset.append_table(name)
        dataset.downgrade_file_lists()
    write_table(dataset.directory / "30/part.csv", rows := [("a", get_date(30), 5)])
    with pytest.raises(InputError, match="--identical-files add"):
        dataset.append_table("30")
    dataset.append_table("30", "--identical-files=add")
    dataset.assert_appended_rows([*build_rows(days=[30, 31, 32]), LATE_ROW, *rows])


def test_two_later_versions_of_a_file_are_appended_one_at_a_time(dataset):
    for stop in (40, 41, 42):
        rows = build_rows(days=range(30, stop))
        write_table(dataset.directory / f"tables/{stop}/month.csv", rows)
        if stop == 40:
            dataset.append_table("tables")
    with pytest.raises(InputError, match="one at a time"):
        dataset.append_table("tables")
    for name in ("tables/41/month.csv", "tables/42/month.csv", "tables"):
        dataset.append_table(name)
    dataset.assert_appended_rows(rows)


def test_renamed_file_that_grew_at_its_end_needs_a_decision(dataset):
    rows = build_rows(days=[30]) + build_rows(days=[31])
    dataset.append_file("first.csv", rows[:1])
    with pytest.raises(InputError, match=r"contains the rows of first\.csv"):
        dataset.append_file("second.csv", rows)
    dataset.append_table("second.csv", "--identical-files=skip")
    dataset.assert_appended_rows(rows)


@pytest.mark.parametrize("is_old_release", [False, True])
def test_skip_leaves_out_every_file_that_a_merged_file_contains(dataset, is_old_release):
    for days in ([30], [31, 32], [34]):
        dataset.append_file(f"{days[0]}.csv", build_rows(days=days))
    if is_old_release:
        dataset.downgrade_file_lists()
    dataset.append_file(
        "month.csv", rows := build_rows(days=range(30, 36)), "--identical-files=skip"
    )
    dataset.assert_appended_rows(rows)


@pytest.mark.parametrize("parts", [["abcd"], ["a", "bc", "d"]])
def test_export_in_other_part_files_is_refused(dataset, parts):
    def export_month(parts, stop):
        shutil.rmtree(directory := dataset.directory / "tables/month=2", ignore_errors=True)
        for ids in parts:
            rows = [row for row in build_rows("abcd", range(30, stop)) if row[0] in ids]
            write_table(directory / f"part-{ids}-{stop}.csv", rows)

    export_month(["ab", "cd"], 33)
    dataset.append_table("tables")
    write_table(dataset.directory / "tables/late.csv", [("a", get_date(d), 1) for d in (30, 32)])
    export_month(parts, 34)
    with pytest.raises(InputError, match=r"month=2 repeats some of the rows"):
        dataset.append_table("tables")


FORMAT_1_ROWS = [*build_format_1_rows("bd", range(281)), *build_format_1_rows("a", range(250, 281))]


@pytest.fixture
def format_1_sums(tmp_path):
    location = shutil.copytree(Path(__file__).parent / "format_1", tmp_path / "old")
    pointer = msgspec.json.decode((location / "dataset.json").read_bytes())
    manifest = msgspec.json.decode((location / "blobs" / pointer["manifest"]).read_bytes())
    manifest["config"]["duplicates"] = "sum"
    pointer["manifest"] = write_blob(str(location), msgspec.json.encode(manifest))
    (location / "dataset.json").write_bytes(msgspec.json.encode(pointer))
    table = write_table(tmp_path / "day.csv", build_format_1_rows("a", [281]), FULL_HEADER)
    run_command("prepare", table, location, "--append")
    return str(location)


def test_times_that_format_1_summed_need_a_decision(tmp_path, format_1_sums):
    table = write_table(tmp_path / "old.csv", FORMAT_1_ROWS[:1], FULL_HEADER)
    with pytest.raises(InputError, match="without a record"):
        run_command("prepare", table, format_1_sums, "--append")
    for options in (["--identical-files=add"], []):
        run_command("prepare", table, format_1_sums, "--append", *options)
        assert read_series(find_dataset(format_1_sums))["b"]["2024-01-01"] == 2 * ord("b")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format 1 stored no row counts")
def test_converted_sums_of_format_1_have_the_digest_of_one_prepare(tmp_path, format_1_sums):
    rows = [(name, day, y / 2, *covariates) for name, day, y, *covariates in FORMAT_1_ROWS] * 2
    rows += build_format_1_rows("a", [281])
    whole = prepare_rows(tmp_path, rows, FULL_HEADER, duplicates="sum", **COLUMNS)
    assert find_dataset(format_1_sums).digest == whole.digest


def test_renamed_window_with_a_corrected_last_day_is_refused(dataset):
    dataset.append_file("window.csv", rows := build_rows(days=range(30, 37)))
    next_rows = [*build_rows(days=range(31, 38)), ("a", get_date(36), 5)]
    with pytest.raises(InputError, match=r"next\.csv repeats sums"):
        dataset.append_file("next.csv", next_rows)
    dataset.assert_appended_rows(rows)
    dataset.append_table("next.csv", "--replace")
    dataset.assert_appended_rows(build_rows(days=[30]) + next_rows)


def test_renamed_window_over_weekly_sums_is_refused(tmp_path):
    table = write_table(tmp_path / "history.csv", build_rows("a", range(60)))
    options = ["--set=data.duplicates=sum", "--set=data.frequency=week"]
    run_command("prepare", table, location := tmp_path / "dataset", *options)
    window = write_table(tmp_path / "window.csv", build_rows("a", range(33, 61)))
    with pytest.raises(InputError, match=r"window\.csv repeats"):
        run_command("prepare", window, location, "--append")


def test_late_shipments_that_equal_constant_sums_are_added(dataset):
    rows = [("a", get_date(day), 1) for day in range(30, 40)]
    dataset.append_file("first.csv", rows)
    dataset.append_file("late.csv", rows[3:7])
    dataset.assert_appended_rows(rows + rows[3:7])


@pytest.mark.xfail(strict=True, reason="a second, equal shipment gives the same file")
def test_renamed_file_that_repeats_one_row_is_refused(dataset):
    dataset.append_file("window.csv", build_rows("a", [30, 31]))
    with pytest.raises(InputError):
        dataset.append_file("next-window.csv", build_rows("a", [31, 32]))


def test_renamed_file_that_repeats_only_some_rows_is_refused(dataset):
    dataset.append_file("window.csv", build_rows("a", [30, 31, 32]))
    with pytest.raises(InputError):
        dataset.append_file("next-window.csv", build_rows("a", [31, 32, 33]))


@pytest.mark.parametrize("is_old_release", [False, True])
def test_shipments_in_other_part_files_are_refused(dataset, is_old_release):
    rows = [("a", f"{get_date(day)} 10:{day}", 1) for day in range(30, 40)]
    for part in range(2):
        write_table(dataset.directory / f"first/{part}.csv", rows[part:8:2])
    options = "--set=data.duplicates=sum", "--set=data.frequency=day"
    run_command("prepare", dataset.directory / "first", dataset.location, *options)
    if is_old_release:
        dataset.downgrade_file_lists()
    else:
        rows.append(LATE_ROW)
    for part in range(3):
        write_table(dataset.directory / f"second/new-{part}.csv", rows[part::3])
    with pytest.raises(InputError, match="repeats some of the rows"):
        dataset.append_table("second")


def test_last_period_of_format_1_needs_one_decision(tmp_path):
    """Release 0.1.0 summed days 0 to 69 by week, and stored the last week as day 63."""
    location = shutil.copytree(Path(__file__).parent / "format_1_weeks", tmp_path / "out")

    def append_day(day, *options):
        table = write_table(tmp_path / f"{day}.csv", build_rows("a", [day]))
        run_command("prepare", table, location, "--append", *options)

    with pytest.raises(InputError, match="without a record"):
        append_day(66)
    append_day(66, "--identical-files=add")
    append_day(67)
    with pytest.raises(InputError, match="without a record"):
        append_day(65)


@pytest.mark.parametrize("offsets", [["+02:00"], ["-05:00"], ["+02:00", "-05:00"]])
def test_last_period_of_format_1_ends_by_clock_time(tmp_path, offsets):
    location = shutil.copytree(Path(__file__).parent / "format_1_weeks", tmp_path / "out")

    def append_time(day, time):
        rows = [("a", f"{get_date(day)}T{time}{offset}", 1) for offset in offsets]
        run_command("prepare", write_table(tmp_path / f"{day}.csv", rows), location, "--append")

    with pytest.raises(InputError, match="without a record"):
        append_time(69, "23:30:00")
    append_time(70, "00:30:00")


def test_late_row_keeps_the_last_period_of_format_1_protected(tmp_path):
    location = shutil.copytree(Path(__file__).parent / "format_1_weeks", tmp_path / "out")
    late_table = write_table(tmp_path / "late.csv", build_rows("a", [50]))
    run_command("prepare", late_table, location, "--append", "--identical-files=add")
    grown_table = write_table(tmp_path / "grown.csv", build_rows("a", range(64, 77)))
    with pytest.raises(InputError, match="without a record"):
        run_command("prepare", grown_table, location, "--append")


@pytest.mark.parametrize(("copy_count", "message"), [(1, "without a record"), (40, "repeats sums")])
def test_history_without_a_record_is_not_added_again(dataset, copy_count, message):
    """Release 0.2.0 recorded only its own files when it converted a dataset of format 1."""
    dataset.append_file("tables/day.csv", rows := build_rows(days=[30]) * copy_count)
    dataset.downgrade_file_lists(first_index=1)
    with pytest.raises(InputError, match=message):
        dataset.append_table("tables")
    dataset.append_file("next.csv", next_rows := build_rows(days=[31]))
    with pytest.raises(InputError, match=message):
        dataset.append_table("tables")
    dataset.assert_appended_rows(rows + next_rows)


@pytest.mark.parametrize("first_day", [30, 32], ids=["whole_files", "stored_sums"])
@pytest.mark.parametrize(
    ("name", "options"), [("history.csv", []), ("merged.csv", ["--identical-files=skip"])]
)
def test_file_that_grew_by_the_rows_of_other_files_is_refused(dataset, name, options, first_day):
    rows = build_rows(days=range(30, 40))
    for series in "ab":
        dataset.append_file(f"{series}.csv", [row for row in rows if row[0] == series])
    copied_rows = build_rows(days=range(first_day, 70 - first_day))
    with pytest.raises(InputError, match="repeats"):
        dataset.append_file(f"tables/{name}", HISTORY + copied_rows, *options)
    dataset.assert_appended_rows(rows)
    dataset.append_table(f"tables/{name}", "--replace")
    dataset.append_table(f"tables/{name}")
    dataset.assert_appended_rows(rows)


def build_depot_rows(depot, ids, days, mean=50):
    """Return rows whose random target is a function of depot, the series and the day."""
    targets = np.random.default_rng(depot).poisson(mean, (len(ids), 100)).tolist()
    return [(name, get_date(d), targets[i][d]) for i, name in enumerate(ids) for d in days]


@pytest.mark.parametrize("ids", ["a", "abcdefghijklmnopqrstuvwxyz"])
@pytest.mark.parametrize("part_count", [1, 3])
def test_window_over_the_sums_of_several_files_is_refused(dataset, monkeypatch, ids, part_count):
    monkeypatch.setattr(csv_files, "SPLIT_SIZE", 300)
    rows = []
    for depot in range(3):
        rows += (depot_rows := build_depot_rows(depot, ids, range(30, 44)))
        dataset.append_file(f"depot-{depot}.csv", depot_rows)
    window = [*build_depot_rows(1, ids, range(31, 45)), ("a", get_date(43), 5)]
    for part in range(part_count):
        write_table(dataset.directory / f"next/{part}.csv", window[part::part_count])
    with pytest.raises(InputError, match=r"repeats some of the rows of .*depot-1\.csv"):
        dataset.append_table("next")
    dataset.assert_appended_rows(rows)
    dataset.append_table("next", "--identical-files=add")
    dataset.assert_appended_rows(rows + window)


def test_small_counts_of_other_depots_are_added(dataset):
    rows = []
    for depot in range(8):
        rows += (depot_rows := build_depot_rows(depot, "abcdefghijklmnop", range(30, 44), 1))
        dataset.append_file(f"depot-{depot}.csv", depot_rows)
    dataset.assert_appended_rows(rows)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="they can agree by chance")
def test_few_repeated_rows_among_the_sums_of_several_files_are_refused(dataset):
    for depot in range(2):
        dataset.append_file(f"depot-{depot}.csv", build_depot_rows(depot, "a", range(30, 34)))
    with pytest.raises(InputError):
        dataset.append_file("next.csv", build_depot_rows(1, "a", range(31, 35)))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no record has its rows")
def test_history_without_a_record_is_refused_after_other_files_added_to_it(dataset):
    dataset.append_file("tables/depot.csv", build_depot_rows(0, "ab", range(30)))
    dataset.downgrade_file_lists(first_index=1)
    with pytest.raises(InputError):
        dataset.append_table("tables")


def append_weekly_sums(tmp_path, name, ids, days):
    """Each series has a standing order of its own volume. Day 21 is a Monday."""
    rows = [(series, get_date(day), ord(series)) for day in days for series in ids]
    options = ["--append"] * (tmp_path / "out").exists()
    options += ["--set=data.duplicates=sum", "--set=data.frequency=week"]
    run_command("prepare", write_table(tmp_path / name, rows), tmp_path / "out", *options)


@pytest.mark.parametrize("first_day", [0, 21])
def test_files_may_grow_by_the_volumes_of_the_first_day_of_the_week(tmp_path, first_day):
    append_weekly_sums(tmp_path, "history.csv", "abcdef", range(-21, first_day))
    for stop in (22, 23, 28):
        for ids in ("abc", "def"):
            append_weekly_sums(tmp_path, f"{ids}.csv", ids, range(first_day, stop))
    series = read_series(find_dataset(str(tmp_path / "out")))
    assert {name: sums[str(get_date(21))] for name, sums in series.items()} == {
        name: 7 * ord(name) for name in "abcdef"
    }


def test_file_may_grow_by_later_rows_that_equal_the_sums_of_another_file(tmp_path):
    append_weekly_sums(tmp_path, "abc.csv", "abc", range(22))
    append_weekly_sums(tmp_path, "month.csv", "def", [21])
    rows = [(name, get_date(21 + (name < "d")), ord(name)) for name in "defabc"]
    run_command("prepare", write_table(tmp_path / "month.csv", rows), tmp_path / "out", "--append")
    append_weekly_sums(tmp_path, "rest.csv", "abc", range(23, 28))
    assert read_series(find_dataset(str(tmp_path / "out")))["a"][str(get_date(21))] == 7 * ord("a")


@pytest.mark.xfail(strict=True, raises=InputError, reason="the sums do not show their days")
def test_second_file_of_a_day_may_have_the_volumes_of_the_day_before(tmp_path):
    append_weekly_sums(tmp_path, "history.csv", "abcdef", range(22))
    for ids in ("abc", "def"):
        append_weekly_sums(tmp_path, f"{ids}.csv", ids, [22])


def test_files_may_grow_by_a_day_of_zeros(tmp_path):
    append_weekly_sums(tmp_path, "history.csv", "abcdef", range(21))
    for stop in (27, 28):
        for ids in ("abc", "def"):
            rows = [(s, get_date(d), ord(s) * (d < 27)) for s in ids for d in range(21, stop)]
            table = write_table(tmp_path / f"{ids}.csv", rows)
            run_command("prepare", table, tmp_path / "out", "--append")
    assert read_series(find_dataset(str(tmp_path / "out")))["f"][str(get_date(21))] == 6 * ord("f")


def test_two_late_rows_that_equal_their_sums_refuse_no_new_day(tmp_path):
    append_weekly_sums(tmp_path, "history.csv", "abcdef", range(22))
    rows = [(name, get_date(21), ord(name)) for name in "ab"]
    rows += [(name, get_date(27), 1) for name in "abcdef"]
    run_command("prepare", write_table(tmp_path / "day.csv", rows), tmp_path / "out", "--append")
    series = read_series(find_dataset(str(tmp_path / "out")))
    assert series["a"][str(get_date(21))] == 2 * ord("a") + 1
