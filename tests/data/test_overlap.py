"""With data.duplicates = "sum", an append follows data.overlap, and never adds a file twice."""

import random
import shutil
from collections import Counter
from pathlib import Path

import msgspec
import pytest
from data.data_fixtures import (
    HEADER,
    build_rows,
    get_date,
    prepare_rows,
    prepare_table,
    read_series,
    run_command,
    write_table,
)
from data.test_append_sequences import SPLIT_STAGES
from data.test_appends import list_files, list_seeds, small_layout  # noqa: F401

from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError
from gradcode.ingest.prepare import prepare_dataset
from gradcode.ingest.prepare_options import PrepareOptions
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import write_blob

HISTORY = build_rows(days=range(30))
HISTORY_ROW_HASH_SUM = 10337970277073068868  # As releases 0.2.0 and 0.3.0 stored it.
LATE_ROW = ("a", get_date(28), 7)
ADD, REPLACE, REPLACE_PERIODS = (
    f"--set=data.overlap={rule}" for rule in ("add", "replace", "replace_periods")
)


class SummedDataset:
    def __init__(self, directory, rows=HISTORY, **data):
        self.directory, self.location, self.data = directory, directory / "dataset", data
        table = write_table(directory / "tables/history.csv", rows)
        prepare_dataset(table, str(self.location), DataConfig(duplicates="sum", **data))

    def append_table(self, name, *options):
        run_command("prepare", self.directory / name, self.location, "--append", *options)

    def append_file(self, name, rows, *options):
        write_table(self.directory / name, rows)
        self.append_table(name, *options)

    def assert_refused(self, pattern, name, rows, *options):
        pointer = (self.location / "dataset.json").read_bytes()
        with pytest.raises(InputError, match=pattern):
            self.append_file(name, rows, *options) if rows else self.append_table(name, *options)
        assert (self.location / "dataset.json").read_bytes() == pointer

    def assert_rows(self, rows):
        expected = prepare_rows(self.directory, rows, duplicates="sum", **self.data)
        assert find_dataset(str(self.location)).digest == expected.digest


@pytest.fixture
def dataset(tmp_path):
    return SummedDataset(tmp_path)


@pytest.mark.parametrize("name", ["tables/history.csv", "other.parquet"])
@pytest.mark.parametrize(
    "rows",
    [build_rows("a", [29, 30]), build_rows(days=range(31)), [LATE_ROW], HISTORY[::-1]],
    ids=["window", "grown", "late", "reordered"],
)
def test_undeclared_overlap_is_refused(dataset, name, rows):
    dataset.assert_refused(rf"series 'a'.*{name}.*2024-01-\d\d; set data\.overlap", name, rows)


def test_rows_without_a_stored_sum_need_no_rule(dataset):
    parts = [build_rows(days=[day]) for day in (30, 32, 31, -1)] + [build_rows("c", range(30))]
    for rows in parts:
        dataset.append_file("day.csv", rows)
    dataset.assert_rows(HISTORY + [row for rows in parts for row in rows])


@pytest.mark.parametrize("options", [[], [REPLACE], [REPLACE_PERIODS]])
@pytest.mark.parametrize("frequency", ["day", "week"])
def test_later_rows_are_added_to_the_last_period(tmp_path, frequency, options):
    dataset = SummedDataset(tmp_path, frequency=frequency)
    rows = [("a", f"{get_date(30)} 02:{minute}", 5) for minute in (17, 18, 19)]
    for row in rows:
        dataset.append_file("shipments.csv", [row], *options)
    dataset.assert_rows(HISTORY + rows)


def test_dataset_remembers_the_rule_until_an_append_changes_it(dataset):
    dataset.append_file("first.csv", [LATE_ROW], ADD)
    dataset.append_file("second.csv", [LATE_ROW] * 2)
    dataset.append_file("day.csv", rows := build_rows(days=[30]), "--set=data.overlap=error")
    dataset.assert_refused("data.overlap", "third.csv", [LATE_ROW] * 3)
    dataset.assert_rows(HISTORY + rows + [LATE_ROW] * 3)


@pytest.mark.parametrize("options", [[], ["--replace"]])
def test_remembered_rule_clears_no_sum(dataset, options):
    dataset.append_file("window.csv", build_rows(days=range(20, 31)), REPLACE_PERIODS)
    dataset.append_file("window.csv", build_rows(days=range(21, 32)), *options)
    for rows in (build_rows("a", range(25, 32)), build_rows(days=[25, 31])):
        dataset.assert_refused(r"no row in .*fix\.csv.*remembers", "fix.csv", rows, *options)
    dataset.assert_rows(build_rows(days=range(32)))


@pytest.mark.parametrize(
    "option", [ADD, REPLACE_PERIODS, "--set=data.overlap=error", "--identical-files=add"]
)
def test_rule_for_sums_is_refused_without_sums(tmp_path, option):
    digest = prepare_rows(tmp_path, HISTORY).digest
    table = write_table(tmp_path / "late.csv", [LATE_ROW])
    for options in (["--append"], []):
        with pytest.raises(InputError, match=r'needs a dataset .* data\.duplicates = "sum"'):
            run_command("prepare", table, tmp_path / "out", option, *options)
    assert find_dataset(str(tmp_path / "out")).digest == digest
    run_command("prepare", table, tmp_path / "out", "--append", REPLACE)
    assert read_series(find_dataset(str(tmp_path / "out")))["a"][str(LATE_ROW[1])] == 7


def test_rule_that_the_previous_release_stored_without_sums_overwrites_nothing(tmp_path):
    prepare_rows(tmp_path, HISTORY)
    pointer = msgspec.json.decode((path := tmp_path / "out/dataset.json").read_bytes())
    path.write_bytes(msgspec.json.encode(pointer | {"overlap": "add"}))
    table = write_table(tmp_path / "day.csv", build_rows(days=[29, 30]))
    run_command("prepare", table, path.parent, "--append")
    with pytest.raises(InputError, match=r"stored value for 2024-01-29; the dataset remembers"):
        run_command(
            "prepare", write_table(tmp_path / "late.csv", [LATE_ROW]), path.parent, "--append"
        )
    expected = prepare_table(
        write_table(tmp_path / "all.csv", build_rows(days=range(31))), tmp_path / "all"
    )
    assert find_dataset(str(path.parent)).digest == expected.digest


@pytest.mark.parametrize("duplicates", ["sum", "error"])
def test_commit_publishes_no_other_table_with_equal_file_names(tmp_path, duplicates):
    def run_stages(name, stages):
        for stage in stages:
            run_command("prepare", tmp_path / name, tmp_path / "out", "--append", stage)

    digest = prepare_rows(tmp_path, HISTORY, duplicates=duplicates).digest
    for name, series_id in {"east": "a", "copy": "a", "west": "b"}.items():
        write_table(tmp_path / name / "part-0.csv", [(series_id, get_date(30), 5)])
    for name in ("east", "west"):
        run_stages(name, SPLIT_STAGES[:-1])
    with pytest.raises(InputError, match="is of another table"):
        run_stages("east", SPLIT_STAGES[-1:])
    assert find_dataset(str(tmp_path / "out")).digest == digest
    run_stages("east", SPLIT_STAGES[:-1])
    run_stages("copy", SPLIT_STAGES[-1:])
    assert read_series(find_dataset(str(tmp_path / "out")))["a"][str(get_date(30))] == 5


def test_standing_orders_of_two_depots_are_added_to_one_week(tmp_path):
    rows = [(name, get_date(day), 9) for day in range(23) for name in "abcd"]
    dataset = SummedDataset(tmp_path, rows[:-4], frequency="week", overlap="add")
    dataset.append_file("north.csv", rows[-4:-2])
    dataset.append_file("south.csv", rows[-2:])
    dataset.assert_rows(rows)


@pytest.mark.parametrize("options", [[], [ADD], [REPLACE], [REPLACE_PERIODS]])
def test_identical_file_is_skipped_at_any_path(dataset, options):
    dataset.append_file("copy.csv", HISTORY, *options)
    write_table(dataset.directory / "tables/day.csv", rows := build_rows(days=[30]))
    (dataset.directory / "tables").rename(dataset.directory / "moved")
    for _ in range(2):
        dataset.append_table("moved", *options)
        dataset.assert_rows(HISTORY + rows)
    dataset.assert_refused("same bytes", "copy.csv", None, "--identical-files=error")


@pytest.mark.parametrize(("choice", "count"), [("skip", 1), ("add", 2)])
def test_identical_files_of_one_table_need_one_decision(dataset, choice, count):
    dataset.append_file("tables/north/day.csv", rows := build_rows(days=[30]), ADD)
    write_table(dataset.directory / "tables/south/day.csv", rows)
    dataset.assert_refused(r"south/day\.csv has the same bytes as .*north/day\.csv", "tables", None)
    for options in [[f"--identical-files={choice}"]] * 2 + [[]]:
        dataset.append_table("tables", *options)
        dataset.assert_rows(HISTORY + rows * count)


def test_copy_in_the_first_table_is_refused(tmp_path):
    for name in ("day.csv", "day (1).csv"):
        write_table(tmp_path / "tables" / name, HISTORY)
    with pytest.raises(InputError, match="--identical-files"):
        run_command("prepare", tmp_path / "tables", tmp_path / "out", "--set=data.duplicates=sum")


def test_equal_bytes_in_other_partitions_are_other_rows(dataset):
    rows = [(name, get_date(day), 5) for name in "ab" for day in (30, 31)]
    for name, date, target in rows * 2:
        path = f"unique_id={name}/ds={date}/part.csv"
        write_table(dataset.directory / path, [(target,)], ("y",))
        dataset.append_table(path)
    dataset.assert_rows(HISTORY + rows)


def test_file_without_targets_is_applied_again(tmp_path):
    header, data = (*HEADER, "region"), {"duplicates": "sum", "static_columns": ("region",)}
    prepare_rows(tmp_path, [(*row, "north") for row in HISTORY], header, **data)
    digests = []
    for region in ("south", "north", "south"):
        table = write_table(tmp_path / "regions.csv", [("a", get_date(30), None, region)], header)
        run_command("prepare", table, tmp_path / "out", "--append")
        digests.append(find_dataset(str(tmp_path / "out")).digest)
    assert digests[0] == digests[2] != digests[1]


@pytest.mark.parametrize("option", [REPLACE, REPLACE_PERIODS])
def test_window_that_starts_inside_a_period_replaces_nothing(tmp_path, option):
    dataset = SummedDataset(tmp_path, frequency="week")
    for days, monday in ((range(17, 32), "2024-01-15"), (range(14, 24), "2024-01-22")):
        rows = build_rows(days=days)
        dataset.assert_refused(f"part of the period of {monday}", "window.csv", rows, option)
    dataset.append_file("window.csv", build_rows(days=range(14, 32)), option)
    dataset.assert_rows(build_rows(days=range(32)))


def test_replace_option_declares_whole_periods(tmp_path):
    dataset = SummedDataset(tmp_path, frequency="week")
    dataset.append_file("correction.csv", [row := ("a", get_date(17), 5)], "--replace")
    dataset.assert_rows([row, *HISTORY[:14], *HISTORY[21:]])


def test_replacement_drops_no_row_of_an_unchanged_file_of_its_table(dataset):
    write_table(dataset.directory / "tables/late.csv", [LATE_ROW])
    dataset.assert_refused(r"late\.csv.*would drop rows of .*history\.csv", "tables", None, REPLACE)
    for options in (["--replace"], ["--replace"], [ADD]):
        dataset.append_table("tables", *options)
        dataset.assert_rows([*HISTORY, LATE_ROW])


@pytest.mark.parametrize(
    ("frequency", "time"),
    [("week", get_date(31)), ("week", get_date(0)), ("day", f"{get_date(30)} 08:20")],
)
def test_new_rows_beside_a_correction_do_not_replace_their_period(tmp_path, frequency, time):
    rows = [(name, f"{date} 08:10", y) for name, date, y in build_rows(days=range(1, 31))]
    dataset = SummedDataset(tmp_path, rows, frequency=frequency, overlap="replace")
    rows = [(name, t, y + (14 <= y < 21)) for name, t, y in rows]
    write_table(tmp_path / "tonight/correction.csv", rows[13:20])
    write_table(tmp_path / "tonight/new.csv", new_rows := [("a", time, 5)])
    dataset.assert_refused(r"series 'a'.*new\.csv.*without the corrections", "tonight", None)
    for name in ("tonight/new.csv", "tonight"):
        dataset.append_table(name)
    dataset.assert_rows(rows + new_rows)


@pytest.mark.parametrize("stages", [[[]], [[stage] for stage in SPLIT_STAGES]])
@pytest.mark.parametrize("has_empty_targets", [False, True])
def test_new_day_beside_a_correction_of_its_week_replaces_no_other_series(
    tmp_path, has_empty_targets, stages
):
    dataset = SummedDataset(tmp_path, frequency="week", overlap="replace")
    empty_rows = [("b", get_date(29), "")] * has_empty_targets
    write_table(tmp_path / "tonight/correction.csv", [*HISTORY[21:30], LATE_ROW, *empty_rows])
    write_table(tmp_path / "tonight/new.csv", new_rows := build_rows(days=[30]))
    dataset.assert_refused(r"series 'b'.*new\.csv", "tonight", None)
    write_table(tmp_path / "tonight/other.csv", HISTORY[-2:])
    for options in stages:
        dataset.append_table("tonight", *options)
    dataset.assert_rows([*HISTORY, LATE_ROW, *new_rows])


def test_new_series_beside_a_correction_is_stored(tmp_path):
    dataset = SummedDataset(tmp_path, frequency="week", overlap="replace")
    write_table(tmp_path / "tonight/correction.csv", HISTORY[14:21])
    write_table(tmp_path / "tonight/new.csv", new_rows := build_rows("c", [30]))
    dataset.append_table("tonight")
    dataset.assert_rows(HISTORY + new_rows)


def test_window_of_daily_files_replaces_the_last_period(tmp_path):
    dataset = SummedDataset(tmp_path, frequency="week", overlap="replace")
    for day in range(14, 37):
        write_table(tmp_path / f"window/{day}.csv", build_rows(days=[day]))
    dataset.append_table("window")
    dataset.assert_rows(build_rows(days=range(37)))


def test_directory_with_a_corrected_week_gains_a_day_of_its_last_week(tmp_path):
    dataset = SummedDataset(tmp_path, build_rows(days=range(14)), frequency="week")
    write_table(tmp_path / "tables/week.csv", build_rows(days=range(14, 21)))
    write_table(tmp_path / "tables/monday.csv", build_rows(days=[21]))
    dataset.append_table("tables")
    write_table(tmp_path / "tables/history.csv", build_rows(days=[*range(14), 3]))
    write_table(tmp_path / "tables/tuesday.csv", build_rows(days=[22]))
    dataset.append_table("tables", REPLACE)
    dataset.assert_rows(build_rows(days=[*range(23), 3]))


@pytest.mark.parametrize("option", [REPLACE, REPLACE_PERIODS])
@pytest.mark.parametrize("changed_index", [0, 1])
@pytest.mark.parametrize(
    ("frequency", "times", "day", "completeness"),
    [
        ("week", ["08:00", "16:00"], 13, "day"),
        ("week", ["08:00", "16:00"], 14, "day"),
        ("week", ["08:10", "08:20"], 13, None),
        ("day", ["08:10", "08:20"], 13, None),
    ],
)
def test_replacement_drops_no_row_of_an_unchanged_file_of_the_same_period(
    tmp_path, frequency, times, day, completeness, changed_index, option
):
    rows = [("a", f"{get_date(index)} {time}", 10) for index in range(28) for time in times]
    parts, names = [rows[: 2 * day + 1], rows[2 * day + 1 :]], ["history.csv", "rest.csv"]
    data = {"first_complete": completeness, "last_complete": completeness}
    dataset = SummedDataset(tmp_path, parts[0], frequency=frequency, **data)
    dataset.append_file(f"tables/{names[1]}", parts[1])
    parts[changed_index].append(parts[changed_index][5])
    write_table(tmp_path / "tables" / names[changed_index], parts[changed_index])
    dataset.assert_refused("would drop.*--replace", "tables", None, option)
    dataset.append_table("tables", "--replace")
    dataset.assert_rows(parts[0] + parts[1])


@pytest.mark.usefixtures("small_layout")
@pytest.mark.parametrize("seed", list_seeds(3, 12))
def test_random_appends_follow_their_rules(tmp_path, seed):
    generator, ids = random.Random(seed), [f"lane-{index}" for index in range(9)]

    def draw_rows(ids, days):
        cells = [(name, get_date(day)) for day in days for name in ids]
        return [
            (*cell, generator.randint(-9, 999)) for cell in cells * 2 if generator.random() < 0.5
        ]

    def sum_rows(rows):
        sums = Counter()
        for name, date, target in rows:
            sums[name, str(date)] += target
        return sums

    dataset = SummedDataset(tmp_path, rows := [*draw_rows(ids, range(60)), ("a", get_date(0), 0)])
    expected = sum_rows(rows)
    for rule in generator.sample(["add", "replace", "replace_periods"] * 2, 6):
        start = generator.randrange(-5, 55)
        rows = draw_rows(generator.sample(ids, generator.randint(1, 9)), range(start, start + 25))
        table, sums = write_table(tmp_path / "window.parquet", rows), sum_rows(rows)
        if seed % 3 == 2:
            for stage in SPLIT_STAGES:
                dataset.append_table("window.parquet", stage, f"--set=data.overlap={rule}")
        else:
            options = PrepareOptions(appends=True, memory_limit=seed % 3 * 200)
            prepare_dataset(table, str(dataset.location), DataConfig(overlap=rule), options)
        dates = [date for _, date in sums]
        for cell in expected:
            is_cleared = rule == "replace_periods" and min(dates) <= cell[1] <= max(dates)
            expected[cell] *= not (is_cleared or (rule == "replace" and cell in sums))
        expected.update(sums)
        series = read_series(find_dataset(str(dataset.location)))
        assert {(n, date): y for n in series for date, y in series[n].items()} == dict(expected)


@pytest.mark.parametrize("options", [[], [ADD], ["--identical-files=add"]])
@pytest.mark.parametrize("field_count", [3, 5], ids=["0.2.0", "0.3.0"])
def test_file_that_an_earlier_release_summed_is_skipped(dataset, field_count, options):
    path = f"{dataset.directory}/tables/history.csv#query-ca8f0b26"
    record = ["history.csv", len(HISTORY), HISTORY_ROW_HASH_SUM, path, [1704067200, 1706572800]]
    pointer = msgspec.json.decode((pointer_path := dataset.location / "dataset.json").read_bytes())
    del pointer["last_target_timestamp"]
    data = msgspec.msgpack.encode([record[:field_count]])
    pointer["file_lists"] = [write_blob(str(dataset.location), data)]
    pointer_path.write_bytes(msgspec.json.encode(pointer))
    dataset.assert_refused("data.overlap", "late.csv", [("a", get_date(29), 1)])
    dataset.append_file("tables/30.csv", build_rows(days=[30]), "--prune")
    assert b"#query" not in b"".join(list_files(dataset.location).values())
    for day in (31, 32):
        write_table(dataset.directory / f"tables/{day}.csv", build_rows(days=[day]))
        dataset.append_table("tables", *options)
    dataset.assert_rows(build_rows(days=range(33)))


@pytest.mark.parametrize("options", [[], [ADD], ["--replace"], ["--scan=1/1"]])
def test_append_to_sums_of_format_1_is_refused(tmp_path, options):
    """Release 0.1.0 summed build_rows("a", range(70)) by week."""
    location = shutil.copytree(Path(__file__).parent / "format_1_weeks", tmp_path / "out")
    old, table = find_dataset(str(location)), tmp_path / "table.csv"
    write_table(table, build_rows("a", range(77)))
    with pytest.raises(InputError, match=r"format 1.*without --append"):
        run_command("prepare", table, location, "--append", *options)
    assert find_dataset(str(location)).digest == old.digest
    run_command(
        "prepare", table, location, "--set=data.duplicates=sum", "--set=data.frequency=week"
    )
    states = (f"{location}@{old.digest}", str(location))
    assert [len(read_series(find_dataset(state))["a"]) for state in states] == [10, 11]
