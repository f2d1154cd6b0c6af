"""Appends, tiles and parts give the dataset of one prepare, and a job keeps its state of it."""

import hashlib
import random
import shutil
from collections import Counter
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data.data_fixtures import (
    HEADER,
    build_rows,
    create_spec,
    get_date,
    prepare_rows,
    read_series,
    run_command,
    train_weights,
    write_csv,
    write_table,
)
from msgspec.structs import replace

from gradcode.dataset import block_schedule, groups
from gradcode.dataset.reader import find_dataset
from gradcode.dataset.windows import WindowReader
from gradcode.errors import InputError
from gradcode.ingest import dataset_writer, group_writer, worker_pool
from gradcode.ingest.prepare import prepare_dataset
from gradcode.ingest.prepare_options import PrepareOptions
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import open_input_reader
from gradcode.tables import parquet_files
from gradcode.tasks.resume import prepare_resumed_inputs

FULL_HEADER = (*HEADER, "price", "hub")
COLUMNS = {"future_columns": ("price",), "static_columns": ("hub",)}
SUM_OPTIONS = ("--set", "data.duplicates=sum")


def list_seeds(quick_count, count):
    long_seeds = range(quick_count, count)
    return [*range(quick_count), *(pytest.param(n, marks=pytest.mark.long) for n in long_seeds)]


def list_files(location):
    return {path.name: path.read_bytes() for path in location.rglob("*") if path.is_file()}


@pytest.fixture
def small_layout(monkeypatch):
    """Several groups, block spans, pages, slabs and splits in a table of a few series."""
    monkeypatch.setattr(groups, "GROUP_VALUE_COUNT", 4)
    monkeypatch.setattr(block_schedule, "MIN_GROUP_COUNTS", {64: 1, 256: 2})
    monkeypatch.setattr(dataset_writer, "PAGE_GROUP_COUNT", 2)
    monkeypatch.setattr(group_writer, "MAX_SLAB_CELL_COUNT", 100)
    monkeypatch.setattr(parquet_files, "MIN_SPLIT_ROW_COUNT", 100)


def create_random_rows(generator, has_duplicates):
    """Return rows on a daily, business-day or weekly calendar. Each has a target."""
    kind, rows = generator.choice(["daily", "business", "weekly"]), []
    length = generator.choice([40, 320])
    for _ in range(generator.randint(2, 9)):
        name, hub = f"{generator.randrange(10**6):05}", generator.choice(["north", "south"])
        scale, first = generator.choice([1, 1000, 0.25, -0.1]), generator.randrange(length // 4)
        days = [day for day in range(first, length) if kind != "business" or day % 7 < 5]
        if kind == "weekly":
            anchor = generator.choice([0, 6])
            days = [7 * day + anchor for day in days]
        for day in days:
            for _ in range(generator.choice([0, *[1] * 8, 1 + 2 * has_duplicates])):
                price = generator.choice([None, 0.5, 2.25, 7.0])
                static = hub if generator.random() < 0.9 else None
                rows.append((name, get_date(day), generator.randrange(90) * scale, price, static))
    return rows


def order_rows(generator, rows):
    rows = generator.sample(rows, len(rows))
    column = generator.choice([0, 1, None])
    return rows if column is None else sorted(rows, key=lambda row: row[column])


def split_rows(generator, rows, count):
    bounds = [
        0,
        *sorted(generator.sample(range(1, len(rows)), min(count, len(rows)) - 1)),
        len(rows),
    ]
    return [rows[start:stop] for start, stop in pairwise(bounds)]


def write_random_files(generator, directory, rows):
    for index, part in enumerate(split_rows(generator, rows, generator.randint(1, 4))):
        suffix = generator.choice([".csv", ".parquet"])
        write_table(directory / f"{directory.name}-{index}{suffix}", part, FULL_HEADER)
    return str(directory)


@pytest.mark.parametrize("seed", list_seeds(2, 150))
def test_random_files_and_appends_equal_the_whole_table(tmp_path, small_layout, seed):
    generator, duplicates = random.Random(seed), ("error", "sum")[seed % 2]
    rows = create_random_rows(generator, duplicates == "sum")
    whole = prepare_rows(tmp_path, rows, FULL_HEADER, duplicates=duplicates, **COLUMNS)
    totals = Counter()
    for name, _, target, _, _ in rows:
        totals[name] += target
    series = read_series(whole)
    assert {name: sum(v.values()) for name, v in series.items()} == pytest.approx(totals, rel=1e-5)
    assert sum(map(len, series.values())) == len({row[:2] for row in rows})

    overlap = "add" if duplicates == "sum" else None
    config, location = (
        DataConfig(duplicates=duplicates, overlap=overlap, missing="mask", **COLUMNS),
        tmp_path / "appended",
    )
    tables = []
    first_row = rows.pop([None in row for row in rows].index(False))  # It has each covariate.
    for index, part in enumerate(
        split_rows(generator, [first_row, *order_rows(generator, rows)], 4)
    ):
        tables.append(write_random_files(generator, tmp_path / f"part{index}", part))
        options = PrepareOptions(appends=index > 0, memory_limit=generator.choice([None, 4000]))
        digest = prepare_dataset(tables[-1], str(location), config, options).dataset.digest
    assert digest == whole.digest
    assert read_series(find_dataset(str(location))) == series
    files = list_files(location)
    prepare_dataset(generator.choice(tables), str(location), config, PrepareOptions(appends=True))
    assert list_files(location) == files


@pytest.mark.parametrize("seed", list_seeds(2, 30))
def test_parts_tiles_and_processes_equal_one_prepare(tmp_path, monkeypatch, small_layout, seed):
    generator = random.Random(seed)
    rows = create_random_rows(generator, False)
    expected_digest = prepare_rows(tmp_path, rows, FULL_HEADER, **COLUMNS).digest
    table = write_random_files(generator, tmp_path / "tables", order_rows(generator, rows))
    if seed % 2:
        monkeypatch.setattr(worker_pool, "MIN_PROCESS_CPU_SECONDS", 0)
    options = PrepareOptions(memory_limit=3 * len(rows))
    prepare_dataset(table, str(tmp_path / "tiled"), DataConfig(**COLUMNS), options)
    assert list_files(tmp_path / "tiled/blobs") == list_files(tmp_path / "out/blobs")
    arguments = ["prepare", table, tmp_path / "parts"]
    arguments += [f"--set=data.{key}={list(names)}" for key, names in COLUMNS.items()]
    for stage in ("--scan", "--write"):
        for number in generator.sample([1, 2, 3], 3):
            with pytest.raises(InputError, match="has not finished"):
                run_command(*arguments, "--commit", 3)
            run_command(*arguments, stage, f"{number}/3")
    run_command(*arguments, "--commit", 3)
    assert list_files(tmp_path / "parts/blobs") == list_files(tmp_path / "out/blobs")
    assert find_dataset(str(tmp_path / "parts")).digest == expected_digest


def test_late_shipment_is_added_once(tmp_path):
    location = tmp_path / "dataset"

    def append_shipment(name, target, *options):
        table = write_table(tmp_path / name, [("a", get_date(5), target)])
        run_command("prepare", table, location, "--append", *options)
        return read_series(find_dataset(str(location)))["a"][str(get_date(5))]

    rows = [("a", get_date(day), target) for day in range(20) for target in (60, 40)]
    run_command("prepare", write_csv(tmp_path / "old.csv", rows), location, *SUM_OPTIONS)
    with pytest.raises(InputError, match=r"data\.overlap"):
        append_shipment("late.csv", 1)
    assert append_shipment("late.csv", 1, "--prune", "--set=data.overlap=add") == 101
    assert append_shipment("late.csv", 1) == 101
    assert append_shipment("later.csv", 2) == 103
    assert append_shipment("copy.csv", 1, "--identical-files", "skip") == 103
    assert append_shipment("copy.csv", 1, "--identical-files", "add") == 104
    assert append_shipment("correction.csv", 90, "--replace") == 90


def test_grown_directory_adds_only_its_new_files(tmp_path):
    for index, options in enumerate([SUM_OPTIONS, ["--append", "--set=data.overlap=add"]]):
        write_table(tmp_path / "tables" / f"{index}.csv", [("a", get_date(0), 10 + index)])
        run_command("prepare", tmp_path / "tables", tmp_path / "dataset", *options)
    assert read_series(find_dataset(str(tmp_path / "dataset"))) == {"a": {"2024-01-01": 21}}


def test_append_inherits_the_order_of_day_and_month(tmp_path):
    rows = [("a", get_date(day).strftime("%m/%d/%Y"), day) for day in range(33)]
    prepare_rows(tmp_path, rows[:-1])
    run_command("prepare", write_csv(tmp_path / "day.csv", rows[-1:]), tmp_path / "out", "--append")
    assert read_series(find_dataset(str(tmp_path / "out")))["a"]["2024-02-02"] == 32


@pytest.mark.long
def test_each_new_day_writes_at_most_five_times_its_size(tmp_path):
    location, generator = tmp_path / "dataset", np.random.default_rng(0)

    def prepare_days(days, lane_count, *options):
        ids = pa.array([f"lane-{7919 * lane % 10**6:06}" for lane in range(lane_count)])
        columns = {
            "unique_id": ids.take(np.tile(np.arange(lane_count), len(days))),
            "ds": pa.array(np.repeat(days, lane_count).astype(np.int32), pa.date32()),
            "y": generator.poisson(400, lane_count * len(days)),
        }
        pq.write_table(pa.table(columns), tmp_path / "table.parquet")
        run_command("prepare", tmp_path / "table.parquet", location, *options)
        return sum(path.stat().st_size for path in (location / "blobs").iterdir())

    size = prepare_days(range(20_000, 20_260), 50_000)
    for day in range(12):
        previous_size, size = size, prepare_days([20_260 + day], 50_020 + 20 * day, "--append")
        assert size - previous_size <= 5 * (tmp_path / "table.parquet").stat().st_size


@pytest.mark.long
def test_each_append_is_bounded_while_a_small_dataset_grows(tmp_path, monkeypatch):
    monkeypatch.setattr(groups, "GROUP_VALUE_COUNT", 64)
    ids = [f"lane-{index:04}" for index in range(2500)]

    def prepare_table(name, rows, *options):
        run_command("prepare", write_csv(tmp_path / "table.csv", rows), tmp_path / name, *options)
        return sum(path.stat().st_size for path in (tmp_path / name / "blobs").iterdir())

    rows = build_rows(ids[:100], range(260))
    size = prepare_table("appended", rows)
    for day in range(260, 328):
        new_rows = build_rows(ids[:100] if day < 324 else ids, [day])
        previous_size, size = size, prepare_table("appended", new_rows, "--append")
        assert size - previous_size <= 5 * (tmp_path / "table.csv").stat().st_size
        rows += new_rows
    prepare_table("whole", rows)
    appended, whole = (find_dataset(str(tmp_path / name)) for name in ("appended", "whole"))
    assert len(appended.manifest.group_starts) >= block_schedule.MIN_GROUP_COUNTS[64]
    assert appended.digest == whole.digest


def test_blocks_are_long_from_the_time_at_which_enough_groups_begin(tmp_path, monkeypatch):
    monkeypatch.setattr(groups, "GROUP_VALUE_COUNT", 1)  # Each series is a group.
    monkeypatch.setattr(block_schedule, "MIN_GROUP_COUNTS", {64: 2, 256: 3})
    first_days = {"a": 0, "b": 300, "c": 600}
    rows = [row for name, day in first_days.items() for row in build_rows(name, range(day, 900))]
    dataset = prepare_rows(tmp_path, rows)
    bounds = np.array(dataset.store.list_time_ranges(dataset.read_panel(0)))
    starts, stops = (bounds - dataset.manifest.start).T
    assert [(stops - starts)[stops <= day].max() for day in (300, 600, 900)] == [16, 64, 256]


def test_append_converts_a_dataset_without_group_starts(tmp_path):
    old_rows, new_rows = build_rows("ab", range(150)), build_rows("a", [150])
    table, location = write_csv(tmp_path / "old.csv", old_rows), str(tmp_path / "old")
    prepare_dataset(str(table), location, DataConfig(), PrepareOptions(expects_appends=False))
    run_command("prepare", write_csv(tmp_path / "day.csv", new_rows), location, "--append")
    assert find_dataset(location).digest == prepare_rows(tmp_path, old_rows + new_rows).digest


def build_format_1_rows(ids, days):
    return [(n, get_date(d), ord(n) + d % 11 / 4, d % 3, n < "c") for n in ids for d in days]


@pytest.fixture
def format_1_location(tmp_path):
    """Release 0.1.0 prepared b and d for 280 days, and then appended day 280 and the series a."""
    return shutil.copytree(Path(__file__).parent / "format_1", tmp_path / "old")


def test_format_1_gives_the_batches_of_its_release(format_1_location):
    reader = WindowReader(find_dataset(str(format_1_location)), 56, 14)
    windows = reader.sample_windows(range(3), 300, 7)
    arrays = windows.series, windows.origins, windows.history, windows.targets, windows.covariates
    digest = hashlib.sha256(b"".join(array.tobytes() for array in arrays)).hexdigest()
    assert digest == "150b6ddb908eb6539135250419fae5b8c7cfa780096dbd02255bc750a22a05af"


def test_append_converts_format_1(tmp_path, format_1_location):
    old = find_dataset(str(format_1_location))
    expected_series, new_rows = read_series(old), build_format_1_rows("abcd", [281])
    table = write_csv(tmp_path / "day.csv", new_rows, FULL_HEADER)
    run_command("prepare", table, format_1_location, "--append")
    rows = [*build_format_1_rows("bd", range(281)), *build_format_1_rows("a", range(250, 281))]
    whole = prepare_rows(tmp_path, rows + new_rows, FULL_HEADER, **COLUMNS)
    assert find_dataset(str(format_1_location)).digest == whole.digest
    assert read_series(find_dataset(f"{format_1_location}@{old.digest}")) == expected_series


def resume_inputs(spec, path, work_directory):
    config = replace(spec.config, data=replace(spec.config.data, path=str(path)))
    read_blob = open_input_reader(spec.inputs)
    return prepare_resumed_inputs(spec, config, work_directory, read_blob)


def test_job_resumes_on_its_state_until_that_is_pruned(tmp_path):
    prepare_rows(tmp_path, build_rows())
    spec, location = create_spec(tmp_path / "run", tmp_path / "out"), tmp_path / "out"
    table = write_csv(tmp_path / "day.csv", build_rows("abc", [60]))
    run_command("prepare", table, location, "--append")
    assert resume_inputs(spec, location, tmp_path / "run") == spec.inputs
    run_command("prepare", table, location, "--append", "--prune")
    with pytest.raises(InputError, match="was pruned"):
        resume_inputs(spec, location, tmp_path / "run")


@pytest.mark.parametrize("names", [("table.csv", "dataset"), ("dataset", "table.csv")])
def test_job_resumes_on_either_a_table_or_its_prepared_dataset(tmp_path, names):
    for directory, day_count in ((tmp_path, 60), (tmp_path / "other", 61)):
        table = write_table(directory / "table.csv", build_rows("ab", range(day_count)))
        run_command("prepare", table, directory / "dataset")
    spec = create_spec(tmp_path / "run", tmp_path / names[0])
    inputs = resume_inputs(spec, tmp_path / names[1], tmp_path / "work")
    assert inputs.manifest == spec.inputs.manifest
    assert np.array_equal(train_weights(replace(spec, inputs=inputs), 1), train_weights(spec, 1))
    other_spec = create_spec(tmp_path / "other_run", tmp_path / names[1])
    assert np.array_equal(train_weights(other_spec, 1), train_weights(spec, 1))
    other_path = tmp_path / "other" / names[1]
    with pytest.raises(InputError, match="the content of its inputs has changed"):
        resume_inputs(spec, other_path, tmp_path / "work")


def test_job_on_a_table_of_format_1_resumes_on_its_own_copy(tmp_path, format_1_location):
    spec = create_spec(format_1_location, format_1_location)
    spec = replace(spec, inputs=replace(spec.inputs, dataset_location=None))
    table = write_csv(tmp_path / "table.csv", build_format_1_rows("bd", range(281)), FULL_HEADER)
    inputs = resume_inputs(spec, table, tmp_path / "work")
    assert inputs == replace(spec.inputs, location=str(tmp_path / "work"))


@pytest.mark.parametrize("step", [10, 30])
def test_job_of_an_earlier_release_resumes_on_a_table_that_it_misread(tmp_path, monkeypatch, step):
    """The 1st, 11th and 21st were read as daily, and every 30 days as monthly."""
    days = [day for day in range(900) if get_date(day).day in (1, 11, 21)]
    table = write_csv(
        tmp_path / "table.csv", build_rows(days=days if step == 10 else range(20, 900, 30))
    )
    with monkeypatch.context() as patch:
        patch.setattr("gradcode.calendars.calendar_check.find_irregular_series", lambda *_: None)
        patch.setattr(
            "gradcode.calendars.calendar_inference.find_irregular_series", lambda *_: None
        )
        patch.setattr("gradcode.ingest.calendar_plan.check_absent_dates", lambda *_: None)
        spec = create_spec(tmp_path / "run", table, revision=3, horizon=2)
    assert str(find_dataset(str(tmp_path / "run")).manifest.frequency) in ("1 day", "1 month")
    assert resume_inputs(spec, table, tmp_path / "work").manifest == spec.inputs.manifest
