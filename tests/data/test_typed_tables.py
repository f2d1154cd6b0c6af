"""Parquet's types, encodings and checksums, transaction logs, and ids that look the same."""

import struct
import subprocess
import sys
import zipfile
import zlib
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import fsspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data.data_fixtures import (
    HEADER,
    build_rows,
    prepare_table,
    read_series,
    write_csv,
    write_table,
)

from gradcode.cli.main import main
from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError
from gradcode.job_file import load_job_config

LOG_FILES = [
    "_delta_log/00000000000000000001.json",
    ".hoodie/hoodie.properties",
    "metadata/00001-a.metadata.json",
    "_spark_metadata/0",
    "snapshot/snapshot-1",
]


def create_table(rows):
    return pa.table(dict(zip(HEADER, map(list, zip(*rows, strict=True)), strict=True)))


def prepare_parquet(tmp_path, table, **options):
    pq.write_table(table, tmp_path / "table.parquet", **options)
    return prepare_table(tmp_path / "table.parquet", tmp_path / "out")


@pytest.mark.filterwarnings("ignore::FutureWarning")
@pytest.mark.parametrize(
    "frequency", ["W", "W-TUE", "2W", "M", "Q", "Q-NOV", "Y", "Y-JUN", "D", "B", "h", "15min"]
)
def test_pandas_periods_are_their_first_instants(tmp_path, frequency):
    pandas = pytest.importorskip("pandas")
    periods = pandas.period_range("2010-01-05", periods=30, freq=frequency)
    pandas.DataFrame({"ds": periods, "y": range(30)}).to_parquet(tmp_path / "table.parquet")
    series = read_series(prepare_table(tmp_path / "table.parquet", tmp_path / "out"))["y"]
    assert list(map(datetime.fromisoformat, series)) == list(periods.start_time)
    assert list(series.values()) == list(range(30))


def test_periods_are_read_without_pandas(tmp_path):
    metadata = {
        "ARROW:extension:name": "pandas.period",
        "ARROW:extension:metadata": '{"freq": "W-SUN"}',
    }
    schema = pa.schema([pa.field("ds", pa.int64(), metadata=metadata), ("y", pa.int64())])
    pq.write_table(pa.table([range(2089, 2119), range(30)], schema), tmp_path / "table.parquet")
    command = [sys.executable, "-m", "gradcode", "prepare", "table.parquet", "out"]
    subprocess.run(command, cwd=tmp_path, check=True)
    assert list(read_series(find_dataset(str(tmp_path / "out")))["y"])[:2] == [
        "2010-01-04",
        "2010-01-11",
    ]


def test_durations_are_not_years(tmp_path):
    column = pa.array([timedelta(seconds=count) for count in range(2000, 2030)], pa.duration("s"))
    with pytest.raises(InputError, match=r"the type duration\[s\]"):
        prepare_parquet(tmp_path, pa.table({"ds": column, "y": range(30)}))


def test_int96_time_after_2262_does_not_wrap_around(tmp_path):
    table = create_table([("a", datetime(9999, 12, day), 1) for day in range(1, 31)])
    with pytest.raises(InputError, match="is not a date between"):
        prepare_parquet(tmp_path, table, use_deprecated_int96_timestamps=True, store_schema=False)


@pytest.mark.parametrize("encoding", ["DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"])
def test_delta_encoded_ids(tmp_path, encoding):
    options = {"use_dictionary": False, "column_encoding": {"unique_id": encoding}}
    dataset = prepare_parquet(tmp_path, create_table(build_rows()), **options)
    assert read_series(dataset)["b"]["2024-01-03"] == 1002


@pytest.mark.parametrize("is_archived", [False, True])
def test_flipped_bit_fails_its_checksum(tmp_path, is_archived):
    options = {"compression": "none", "use_dictionary": False}
    path = tmp_path / "table.parquet"
    pq.write_table(create_table(build_rows()), path, write_page_checksum=not is_archived, **options)
    if is_archived:
        with zipfile.ZipFile(path := tmp_path / "table.zip", "w") as archive:
            archive.write(tmp_path / "table.parquet", "table.parquet")
    data = bytearray(path.read_bytes())
    data[data.index((1030).to_bytes(8, "little")) + 2] ^= 1
    path.write_bytes(data)
    with pytest.raises(InputError, match="CRC"):
        prepare_table(path, tmp_path / "out")


@pytest.mark.parametrize("log_file", LOG_FILES)
@pytest.mark.parametrize("source", ["", "/lake", "/lake/data/year=2024", ".zip", "memory"])
def test_table_with_a_transaction_log_is_refused(tmp_path, log_file, source):
    root = tmp_path / "root"
    for name in ("removed", "compacted"):
        write_table(root / f"lake/data/year=2024/{name}.parquet", build_rows())
    (root / "lake" / log_file).parent.mkdir()
    (root / "lake" / log_file).write_text("{}")
    location = f"{root}{source}"
    if source == ".zip":
        zipfile.main(["-c", location, str(root)])
    if source == "memory":
        location = f"memory://{tmp_path.name}"
        fsspec.filesystem("memory").put(str(root), location, recursive=True)
    with pytest.raises(InputError, match="transaction log"):
        prepare_table(location, tmp_path / "out", duplicates="sum")


@pytest.mark.parametrize(
    ("log_file", "subdirectory"),
    [
        *((LOG_FILES[0], name) for name in ("x7", "x7/year=2024", "year=2024", "_change_data")),
        (".hoodie/hoodie.properties", "2024/01/01"),
        ("metadata/00001-a.metadata.json", "data/0101/1100"),
        ("snapshot/snapshot-1", "year=2024/bucket-0"),
    ],
)
@pytest.mark.parametrize("source", ["local", "memory"])
def test_subdirectory_of_a_table_with_a_log_is_refused(tmp_path, log_file, subdirectory, source):
    lake = tmp_path / "lake"
    write_table(lake / subdirectory / "removed.parquet", build_rows())
    (lake / log_file).parent.mkdir()
    (lake / log_file).write_text("{}")
    with pytest.raises(InputError, match="transaction log"):
        prepare_table(f"{copy_directory(lake, source)}/{subdirectory}", tmp_path / "out")


def test_table_beside_a_log_of_other_files_is_read(tmp_path):
    for name in ("lake/_delta_log/0.json", "metadata/notes.metadata.json", "snapshot/snapshot-1"):
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text("{}")
    write_table(tmp_path / "project/data/table.parquet", build_rows())
    assert prepare_table(tmp_path / "project/data", tmp_path / "out").manifest.target_count == 120


def copy_directory(directory, source):
    """Return the location of directory's files in a zip archive, in memory, or on the disk."""
    if source == "zip":
        zipfile.main(["-c", location := f"{directory}.zip", str(directory)])
    elif source == "memory":
        location = f"memory://{directory.parent.name}"
        fsspec.filesystem("memory").put(f"{directory}/", location, recursive=True)
    else:
        location = str(directory)
    return location


def write_checksum_file(path, chunk_size=512):
    data = path.read_bytes()
    values = [zlib.crc32(data[i : i + chunk_size]) for i in range(0, len(data), chunk_size)]
    content = struct.pack(f">4si{len(values)}I", b"crc", chunk_size, *values)
    path.with_name(f".{path.name}.crc").write_bytes(content)


@pytest.mark.parametrize(
    ("source", "suffix"),
    [
        ("local", ""),
        ("local", "/part-0.csv"),
        ("memory", ""),
        ("memory", "/part-0.csv"),
        ("zip", ""),
    ],
)
@pytest.mark.parametrize(
    ("change_content", "offset"),
    [
        (lambda data: data.replace(b",1030", b",9030"), 1536),
        (lambda data: data[:1024], 1024),
        (lambda data: data + b"c,2024-01-01,1", 2048),
        (lambda data: b"", 0),
    ],
    ids=["changed", "truncated", "extended", "emptied"],
)
def test_hadoop_checksums_are_checked(
    tmp_path, monkeypatch, source, suffix, change_content, offset
):
    monkeypatch.setattr("gradcode.tables.hadoop_checksums.READ_SIZE", 1024)
    path = tmp_path / "export/part-0.csv"
    write_table(path, build_rows())
    write_checksum_file(path)
    location = copy_directory(path.parent, source) + suffix
    assert prepare_table(location, tmp_path / "out").manifest.target_count == 120
    path.write_bytes(change_content(path.read_bytes()))
    copy_directory(path.parent, source)
    with pytest.raises(InputError, match=rf"\.part-0\.csv\.crc of the chunk at byte {offset};"):
        prepare_table(location, tmp_path / "changed")


def test_checksum_file_of_another_format_is_ignored(tmp_path, caplog):
    table = write_table(tmp_path / "table.parquet", build_rows())
    (tmp_path / ".table.parquet.crc").write_text("1c291ca3")
    assert prepare_table(table, tmp_path / "out").manifest.target_count == 120
    assert "not a Hadoop checksum file" in caplog.text


@pytest.mark.parametrize(
    ("marker", "content"),
    [("_committed_2", '{"removed": ["part-0-tid-1-a.parquet"]}'), ("_started_1", "")],
)
def test_stale_file_of_a_databricks_export_is_refused(tmp_path, marker, content):
    lake = tmp_path / "lake"
    for name in ("part-0-tid-1-a.parquet", "part-0-tid-2-b.parquet"):
        write_table(lake / name, build_rows())
    (lake / "_started_2").touch()
    (lake / "_committed_2").write_text('{"added": ["part-0-tid-2-b.parquet"], "removed": []}')
    (lake / marker).write_text(content)
    with pytest.raises(InputError, match=r"tid-1-a\.parquet, which is removed or uncommitted"):
        prepare_table(lake, tmp_path / "out", duplicates="sum")
    (lake / "part-0-tid-1-a.parquet").unlink()
    dataset = prepare_table(lake, tmp_path / "out", duplicates="sum")
    assert read_series(dataset)["b"]["2024-01-03"] == 1002


@pytest.mark.parametrize(
    "spelling",
    [
        "A-1\xa0B",
        "A-1  B",
        "A-1\tB",
        "\u200eA-1 B",
        "A-1 B\u200b",
        "A-\xad1 B",
        "A\u20111 B",
        "A-\uff11 B",
    ],
)
@pytest.mark.parametrize("appends", [False, True])
def test_ids_that_look_the_same_are_reported(tmp_path, capsys, spelling, appends):
    rows, dataset = build_rows(["A-1 B", spelling, "C\xa0D"]), str(tmp_path / "out")
    if appends:
        assert main(["prepare", write_csv(tmp_path / "first.csv", rows[60:]), dataset]) == 0
        assert capsys.readouterr().err == ""
    table = write_csv(tmp_path / "table.csv", rows[:60] if appends else rows)
    assert main(["prepare", table, dataset, *["--append"] * appends]) == 0
    message = capsys.readouterr().err
    assert "Warning: 1 ids" in message and ascii(spelling) in message and "'A-1 B'" in message


def test_invalid_list_gives_a_short_message():
    names = [f"column_{index}" for index in range(10_000)]
    with pytest.raises(InputError, match=r"column_0.*length <= 64") as error:
        load_job_config(None, [f"data.future_columns={names}"])
    assert len(str(error.value)) < 300


def test_dictionary_of_zoned_times_keeps_its_clock_dates(tmp_path):
    times = [datetime(2025, 1, day, tzinfo=ZoneInfo("Europe/Berlin")) for day in range(1, 21)]
    columns = {"unique_id": ["a"] * 20, "ds": pa.array(times).dictionary_encode(), "y": range(20)}
    pq.write_table(pa.table(columns), table := tmp_path / "table.parquet")
    series = read_series(prepare_table(table, tmp_path / "out", frequency="day"))
    assert series == {"a": {str(time.date()): index for index, time in enumerate(times)}}
