"""Every row of a directory or an archive is read once, or the command fails."""

import lzma
import os
import zipfile

import pytest
from data.data_fixtures import (
    build_rows,
    get_date,
    prepare_table,
    read_series,
    run_command,
    write_table,
)

from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError

TEXTS = ["unique_id,ds,y\n", "a,2024-01-01,1\n", "b,2024-01-01,2\n"]
EXPECTED_SERIES = {"a": {"2024-01-01": 1}, "b": {"2024-01-01": 2}}


def read_table(tmp_path, table, **data):
    return read_series(prepare_table(table, tmp_path / "out", **data))


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
def test_partition_column_precedes_its_alias(tmp_path, suffix):
    for name, target in (("a", 1), ("b", 2)):
        path = tmp_path / f"table/y=2024/unique_id={name}/ds=2024-01-01/part{suffix}"
        write_table(
            path, [(f"item {name}", get_date(9), target)], ("item_id", "timestamp", "target")
        )
    with pytest.raises(InputError, match="both a ds= directory and a column 'timestamp'"):
        read_table(tmp_path, tmp_path / "table")
    assert read_table(tmp_path, tmp_path / "table", time_column="ds=") == EXPECTED_SERIES


@pytest.mark.parametrize(("time_column", "first_day"), [("timestamp", 3), ("ds=", 4)])
def test_append_selects_an_ambiguous_time_column_once(tmp_path, time_column, first_day):
    location, header = tmp_path / "out", ("item_id", "timestamp", "target")
    rows = [("a", get_date(day), 1) for day in range(3)]
    prepare_table(write_table(tmp_path / "old.csv", rows, header), location)

    def append_day(day, *options):
        path = tmp_path / f"ds={get_date(day + 1)}/part.csv"
        write_table(path, [("a", get_date(day), 1)], header)
        run_command("prepare", path, location, "--append", *options)

    with pytest.raises(InputError, match=r"set data\.time_column"):
        append_day(3)
    append_day(3, f"--set=data.time_column={time_column}")
    append_day(4)
    expected = {str(get_date(day)): 1 for day in (0, 1, 2, first_day, first_day + 1)}
    assert read_series(find_dataset(str(location))) == {"a": expected}
    (other_column,) = {"timestamp", "ds="} - {time_column}
    with pytest.raises(InputError, match="was prepared with"):
        append_day(5, f"--set=data.time_column={other_column}")


def test_linked_file_is_read_once_for_each_partition(tmp_path):
    content = write_table(tmp_path / "content.csv", [("a", 1)], ("unique_id", "y"))
    for day in range(3):
        (directory := tmp_path / f"table/version=1/ds={get_date(day)}").mkdir(parents=True)
        (directory / "part.csv").symlink_to(content)
    (tmp_path / "table/version=latest").symlink_to("version=1")
    (tmp_path / "table/latest").symlink_to(directory)
    series = read_table(tmp_path, tmp_path / "table", duplicates="sum")
    assert series == {"a": {str(get_date(day)): 1 for day in range(3)}}


def write_archive(path, names):
    with zipfile.ZipFile(path, "w") as archive:
        for name, text in zip(names, TEXTS[1:] * 2, strict=False):
            archive.writestr(name, TEXTS[0] + text)
    return path


def test_relative_zip_members_are_not_hidden(tmp_path):
    table = write_archive(tmp_path / "table.zip", ["../a.csv", "./b.csv", "../_old/a.csv"])
    assert read_table(tmp_path, table) == EXPECTED_SERIES


@pytest.mark.filterwarnings("ignore:Duplicate name")
def test_zip_members_of_one_name_are_an_error(tmp_path):
    with pytest.raises(InputError, match=r"2 members named 'a\.csv'"):
        read_table(tmp_path, write_archive(tmp_path / "t.zip", ["a.csv"] * 2), duplicates="sum")


def test_data_row_above_the_header_is_an_error(tmp_path):
    title = "Report of,2024-01-02,\nRows,,2\n"
    (table := tmp_path / "table.csv").write_text(title + "".join(TEXTS))
    assert read_table(tmp_path, table) == EXPECTED_SERIES
    table.write_text(title + TEXTS[1] + TEXTS[0] + TEXTS[2])
    with pytest.raises(InputError, match="line 3: a data row precedes the header on line 4"):
        read_table(tmp_path, table)


def test_future_row_above_the_header_is_an_error(tmp_path):
    (table := tmp_path / "table.csv").write_text(
        "a,2024-01-03,,1\nunique_id,ds,y,promotion\na,2024-01-01,1,0\na,2024-01-02,1,0\n"
    )
    with pytest.raises(InputError, match="line 1: a data row precedes the header on line 2"):
        read_table(tmp_path, table, future_columns=("promotion",))


@pytest.mark.parametrize("corrupt_index", [0, 30, -1])
def test_corrupt_later_xz_stream_is_an_error(tmp_path, corrupt_index):
    streams = [bytearray(lzma.compress(text.encode())) for text in TEXTS]
    (table := tmp_path / "table.csv.xz").write_bytes(bytes(4).join(streams))
    assert read_table(tmp_path, table) == EXPECTED_SERIES
    truncated_data = b"".join(streams)[:-1]
    streams[-1][corrupt_index] ^= 4
    for data in (b"".join(streams), truncated_data):
        table.write_bytes(data)
        with pytest.raises(InputError, match=r"cannot (read|decompress)"):
            read_table(tmp_path, table)


def test_static_column_may_be_na_in_every_series(tmp_path):
    rows = [(*row, "NA") for row in build_rows()]
    table = write_table(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "region"))
    dataset = prepare_table(table, tmp_path / "out", static_columns=("region",))
    assert dataset.manifest.static_covariates[0].categories == ("NA",)


def test_overwritten_hive_table_is_refused(tmp_path):
    for number in (1, 2):
        write_table(tmp_path / f"table/base_000000{number}/000000_0", build_rows())
    with pytest.raises(InputError, match="Hive ACID"):
        read_table(tmp_path, tmp_path / "table", duplicates="sum")


@pytest.mark.parametrize("prefix", ["", "export/"])
@pytest.mark.parametrize("marker", ["_committed_2", "_started_1"])
def test_stale_file_of_a_zipped_databricks_export_is_refused(tmp_path, prefix, marker):
    names = [f"{prefix}part-0-tid-{number}-a.csv" for number in (1, 2)]
    with zipfile.ZipFile(table := write_archive(tmp_path / "table.zip", names), "a") as archive:
        archive.writestr(prefix + marker, '{"removed": ["part-0-tid-1-a.csv"]}')
    with pytest.raises(InputError, match="removed or uncommitted"):
        read_table(tmp_path, table)


def test_zip_member_may_have_backslashes(tmp_path):
    with zipfile.ZipFile(table := tmp_path / "table.zip", "w") as archive:
        for name, target in (("unique_id=a", 1), ("unique_id=b", 2), ("_temporary", 3)):
            archive.writestr(f"table\\{name}\\part.csv", f"ds,y\n2024-01-01,{target}\n")
    assert read_table(tmp_path, table, duplicates="sum") == EXPECTED_SERIES


def test_hard_link_is_read_once(tmp_path):
    (table := tmp_path / "table").mkdir()
    (table / "day.csv").write_text("".join(TEXTS))
    os.link(table / "day.csv", table / "latest.csv")
    assert read_table(tmp_path, table, duplicates="sum") == EXPECTED_SERIES


def test_tables_beside_the_files_of_their_dataset_are_read(tmp_path):
    for name in ("blobs", "parts", "tools"):
        write_table(tmp_path / name / "table.csv", build_rows([name]))
    for _ in range(2):
        assert prepare_table(tmp_path, tmp_path).list_series_ids() == ["blobs", "parts", "tools"]
