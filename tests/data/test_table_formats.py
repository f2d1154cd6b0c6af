"""A table gives the same dataset however it was saved, or an error that names the cause."""

import functools
import gzip
import http.server
import threading
import unicodedata
import zipfile
from datetime import datetime
from zoneinfo import ZoneInfo

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data.data_fixtures import HEADER, get_date, prepare_table, read_series, write_csv

from gradcode.errors import InputError
from gradcode.ingest.sources import resolve_dataset
from gradcode.schema.config import DataConfig

ROWS = [
    (name, get_date(day), 1000.5 + 7 * day + index)
    for index, name in enumerate(["007", "NA", "Zürich, Ost"])
    for day in range(20)
]
EXPECTED = {name: {str(ds): y for i, ds, y in ROWS if i == name} for name, _, _ in ROWS}


def format_table(header=HEADER, delimiter=",", time_format="%Y-%m-%d", format_number=str):
    rows = [(name, ds.strftime(time_format), format_number(y)) for name, ds, y in ROWS]
    return "".join(delimiter.join(f'"{cell}"' for cell in row) + "\n" for row in [header, *rows])


def format_german_number(number):
    return f"{number:,.2f}".translate(str.maketrans(",.", ".,"))


def build_arrow_table(rows=ROWS):
    return pa.table(dict(zip(HEADER, map(list, zip(*rows, strict=True)), strict=True)))


TEXTS = {
    "clean": format_table(),
    "semicolons": format_table(delimiter=";"),
    "tabs": format_table(delimiter="\t"),
    "byte_order_mark": "\ufeff" + format_table(),
    "crlf": format_table().replace("\n", "\r\n"),
    "title": "Shipments by lane, 2024\n\nExported on Monday\n" + format_table(),
    "separator_line": "sep=;\n" + format_table(delimiter=";"),
    "blank_rows": format_table().replace("\n", "\n\n,,\n \n", 3),
    "letter_case": format_table(header=("Unique ID", " DS", "Y")),
    "gluonts": format_table(header=("item_id", "timestamp", "target")),
    "decomposed_unicode": unicodedata.normalize("NFD", format_table()),
    "german": format_table(HEADER, ";", "%d.%m.%Y", format_german_number),
    "thousands": format_table(format_number="{:,.1f}".format),
    "day_first": format_table(time_format="%d/%m/%Y"),
    "month_first": format_table(time_format="%m/%d/%Y"),
    "month_name": format_table(time_format="%d-%b-%y"),
    "midnight": format_table(time_format="%Y-%m-%dT00:00:00+02:00"),
}


@pytest.fixture(scope="module")
def expected_digest(tmp_path_factory):
    directory = tmp_path_factory.mktemp("clean")
    dataset = prepare_table(write_csv(directory / "table.csv", ROWS), directory / "dataset")
    assert read_series(dataset) == EXPECTED
    return dataset.digest


@pytest.mark.parametrize("name", TEXTS)
def test_csv_spelling_gives_the_same_dataset(tmp_path, expected_digest, name):
    (tmp_path / "table.csv").write_bytes(TEXTS[name].encode())
    assert prepare_table(tmp_path / "table.csv", tmp_path / "dataset").digest == expected_digest


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16"])
def test_other_encoding_needs_data_encoding(tmp_path, expected_digest, encoding):
    table = tmp_path / "table.csv"
    table.write_bytes(format_table().encode(encoding))
    with pytest.raises(InputError, match=r"set data\.encoding"):
        prepare_table(table, tmp_path / "dataset")
    assert prepare_table(table, tmp_path / "dataset", encoding=encoding).digest == expected_digest


def test_compressed_csv(tmp_path, expected_digest):
    (tmp_path / "table.csv.gz").write_bytes(gzip.compress(format_table().encode()))
    with zipfile.ZipFile(tmp_path / "table.csv.zip", "w") as archive:
        archive.writestr("table.csv", format_table())
    for name in ("table.csv.gz", "table.csv.zip"):
        assert prepare_table(tmp_path / name, tmp_path / "dataset").digest == expected_digest


def test_parquet_column_types(tmp_path, expected_digest):
    zone = ZoneInfo("Europe/Berlin")
    times = [datetime(ds.year, ds.month, ds.day, tzinfo=zone) for _, ds, _ in ROWS]
    table = build_arrow_table()
    columns = {
        "y": table["y"].cast(pa.decimal128(10, 2)),
        "ds": pa.array(times, pa.timestamp("ns", "Europe/Berlin")),
        "unique_id": table["unique_id"].dictionary_encode(),
    }
    pq.write_table(pa.table(columns), tmp_path / "table.parquet")
    assert prepare_table(tmp_path / "table.parquet", tmp_path / "out").digest == expected_digest


def test_unused_categories_and_integer_ids(tmp_path):
    ids = pa.DictionaryArray.from_arrays([1], ["unused", "7"])
    for column in (ids, [7]):
        table = pa.table({"unique_id": column, "ds": ["2024-01-01"], "y": [3]})
        pq.write_table(table, tmp_path / "table.parquet")
        dataset = prepare_table(tmp_path / "table.parquet", tmp_path / "dataset")
        assert read_series(dataset) == {"7": {"2024-01-01": 3}}


def test_directory_of_mixed_files(tmp_path, expected_digest):
    (tmp_path / "tables" / "old").mkdir(parents=True)
    write_csv(tmp_path / "tables" / "new.csv", ROWS[::2])
    pq.write_table(build_arrow_table(ROWS[1::2]), tmp_path / "tables" / "old" / "part.parquet")
    (tmp_path / "tables" / "._new.csv").write_bytes(b"\0\5\x16\7")
    (tmp_path / "tables" / "_SUCCESS").touch()
    assert prepare_table(tmp_path / "tables", tmp_path / "dataset").digest == expected_digest


@pytest.mark.parametrize("column", ["unique_id", "ds"])
def test_partitioned_parquet_directory(tmp_path, expected_digest, column):
    pq.write_to_dataset(build_arrow_table(), tmp_path / "tables", [column])
    assert prepare_table(tmp_path / "tables", tmp_path / "dataset").digest == expected_digest


@pytest.fixture
def server_url(tmp_path):
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_http_urls(tmp_path, server_url):
    config = DataConfig(str(write_csv(tmp_path / "table.csv", ROWS)))
    expected_digest = resolve_dataset(config, tmp_path / "local")[0].digest
    pq.write_table(build_arrow_table(), tmp_path / "table.parquet")
    for name in ("table.csv", "table.parquet", "table.csv?signature=1", "dataset"):
        dataset, _ = resolve_dataset(DataConfig(f"{server_url}/{name}"), tmp_path / "dataset")
        assert dataset.digest == expected_digest
        assert read_series(dataset) == EXPECTED
    with pytest.raises(InputError, match="does not exist"):
        resolve_dataset(DataConfig(f"{server_url}/absent.csv"), tmp_path / "dataset")


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "is empty"),
        ("unique_id,ds,y\n", "no data rows"),
        ("lane,ds,y\na,2024-01-01,1\n", "'unique_id'; set data.id_column.*'lane'"),
        ("unique_id,ds,y,y\na,2024-01-01,1,2\n", "2 columns named 'y'"),
        (
            "unique_id,ds,y\na,2024-01-01,1\nb,2024-01-02,ten\n",
            "line 3.*'b'.*'ten' is not a number",
        ),
        ("unique_id,ds,y\na,2024-01-01,inf\n", "line 2.*largest magnitude"),
        ("unique_id,ds,y\na,2024-01-01,1,2\n", "line 2: Expected 3 columns, got 4"),
        ("unique_id,ds,y\n,2024-01-01,1\n", "line 2.*'unique_id' is empty"),
        ("unique_id,ds,y\na,2024-02-30,1\n", "line 2.*'a'.*'2024-02-30'.*not a date"),
        ("unique_id,ds,y\na,9999-12-31,1\n", "line 2.*'9999-12-31'.*not a date"),
        ("unique_id,ds,y\na,45292,1\n", "'45292'.*data.time_format"),
        ("unique_id,ds,y\na,01/02/2024,1\n", "'01/02/2024'.*data.time_format"),
        ("unique_id,ds,y\na,13/01/2024,1\na,01/14/2024,1\n", "'01/14/2024'.*not a date"),
        ('unique_id,ds,y\na,2024-01-01,"1,234"\n', "'1,234' is ambiguous.*data.decimal_mark"),
        ("unique_id;ds;y\na;2024-01-01;1.234\n", "'1.234' is ambiguous.*data.decimal_mark"),
        ("unique_id;ds;y\na;2024-01-01;1,5\na;2024-01-02;1.5\n", "'1.5' is not a number"),
        ("PK\3\4", "save it as CSV or Parquet"),
        ("PAR1 truncated", "cannot read"),
    ],
)
def test_bad_table_names_the_cause(tmp_path, text, message):
    (tmp_path / "table.csv").write_text(text)
    with pytest.raises(InputError, match=message):
        prepare_table(tmp_path / "table.csv", tmp_path / "dataset")


def test_options_resolve_ambiguous_values(tmp_path):
    (tmp_path / "table.csv").write_text("unique_id;ds;y\na;01/02/2024;1.234\n")
    options = {"time_format": "%d/%m/%Y", "decimal_mark": ","}
    dataset = prepare_table(tmp_path / "table.csv", tmp_path / "dataset", **options)
    assert read_series(dataset) == {"a": {"2024-02-01": 1234}}
