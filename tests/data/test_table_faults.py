"""Tables that are easy to misread give every row and value, or an error that names the cause."""

import gzip
import http.server
import threading
import time
import uuid
import zipfile
from datetime import date
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data.data_fixtures import (
    HEADER,
    build_rows,
    forecast_table,
    get_date,
    prepare_rows,
    prepare_table,
    read_csv,
    read_series,
    write_csv,
    write_table,
)

from gradcode.cli.main import main
from gradcode.errors import InputError, StoreUnavailable
from gradcode.tables import csv_files, table_files


def count_rows(dataset):
    return sum(map(len, read_series(dataset).values()))


def prepare_text(tmp_path, text, **data):
    (tmp_path / "table.csv").write_text(text)
    return prepare_table(tmp_path / "table.csv", tmp_path / "out", **data)


def format_notes(notes, day_count=300):
    lines = [f"a,{get_date(day)},{day},{notes.get(day, 'box')}\n" for day in range(day_count)]
    return "unique_id,ds,y,note\n" + "".join(lines)


@pytest.mark.parametrize("split_size", [500, 1 << 20])
class TestQuotationMarks:
    @pytest.fixture(autouse=True)
    def set_split_size(self, monkeypatch, split_size):
        monkeypatch.setattr(csv_files, "SPLIT_SIZE", split_size)

    @pytest.mark.parametrize("closing", ["box", '"14 inch', '14 inch"', '"quoted"'])
    def test_unclosed_quote_names_its_line(self, tmp_path, closing):
        with pytest.raises(InputError, match=r"table\.csv, line 102: .*quotation mark"):
            prepare_text(tmp_path, format_notes({100: '"12 inch', 200: closing}))

    def test_quoted_values_keep_every_row(self, tmp_path):
        spellings = ['12" pipe', '"two\nlines, with a comma"', '"a ""b"""', '"12" inch', '"\n\n"']
        notes = {day: spellings[day % 5] for day in range(300)}
        assert count_rows(prepare_text(tmp_path, format_notes(notes))) == 300

    def test_error_counts_lines_and_not_rows(self, tmp_path):
        text = format_notes({60: '"two\nlines"', 70: "box\n\n,,,"}).replace(",200,", ",ten,")
        with pytest.raises(InputError, match=r"line 205 .*'ten' is not a number"):
            prepare_text(tmp_path, text)


def test_every_file_of_a_directory_is_read(tmp_path):
    tables, parts = tmp_path / "tables", [build_rows(days=[day]) for day in range(8)]
    for name, rows in zip(["april.parquet.gzip", "000000_0"], parts, strict=False):
        write_table(tables / "part.parquet", rows)
        (tables / "part.parquet").rename(tables / name)
    write_table(tables / "export.txt", parts[2])
    write_table(tmp_path / "elsewhere" / "may.csv", parts[3])
    (tables / "linked").symlink_to(tmp_path / "elsewhere")
    (tables / "latest.csv").symlink_to(tables / "export.txt")
    with zipfile.ZipFile(tables / "two.zip", "w") as archive:
        archive.write(write_table(tmp_path / "first.csv", parts[4]), "first.csv")
        archive.write(write_table(tmp_path / "second.parquet", parts[5]), "more/second.parquet")
    write_table(tmp_path / "plain.csv", parts[6])
    (tables / "JUNE.CSV.GZ").write_bytes(gzip.compress((tmp_path / "plain.csv").read_bytes()))
    write_table(
        tables / f"ds={get_date(7)}" / "part-0", [("a", 7), ("b", 1007)], ("unique_id", "y")
    )
    (tables / "README.md").write_text("Shipments by lane.")
    expected = prepare_rows(tmp_path, build_rows(days=range(8))).digest
    for _ in range(2):  # The second run must not read the dataset of the first as a table.
        assert prepare_table(tables, tables / "dataset").digest == expected
    assert count_rows(prepare_table(tables / "two.zip", tmp_path / "out")) == 4


@pytest.mark.parametrize("content", [b'{"unique_id": "a"}\n', b"\x1f\x8b\x08\xff", None])
def test_unreadable_file_of_a_directory_is_named(tmp_path, content):
    write_table(tmp_path / "tables" / "good.csv", build_rows())
    if content is None:
        (tmp_path / "tables" / "other").symlink_to(tmp_path / "absent")
    else:
        (tmp_path / "tables" / "other").write_bytes(content)
    with pytest.raises(InputError, match="tables/other"):
        prepare_table(tmp_path / "tables", tmp_path / "out")


def test_null_id_of_a_partition_is_an_error(tmp_path):
    table = pa.table({"unique_id": ["007", None], "ds": [get_date(0)] * 2, "y": [1, 2]})
    pq.write_to_dataset(table, tmp_path / "tables", ["unique_id"])
    with pytest.raises(InputError, match=r"HIVE_DEFAULT.*row 1.*'unique_id' is empty"):
        prepare_table(tmp_path / "tables", tmp_path / "out")


def prepare_columns(tmp_path, columns, **data):
    table = pa.table({"unique_id": ["a"], "ds": [date(2024, 1, 2)], "y": [1], **columns})
    pq.write_table(table, tmp_path / "table.parquet")
    return prepare_table(tmp_path / "table.parquet", tmp_path / "out", **data)


@pytest.mark.parametrize(
    "column",
    [pa.array([Decimal("1.250")], pa.decimal128(10, 3)), pa.array([1.25]).dictionary_encode()],
)
def test_typed_columns_ignore_the_settings_for_text(tmp_path, column):
    options = {"decimal_mark": ",", "time_format": "%Y-%d-%m", "static_columns": ("size",)}
    dataset = prepare_columns(tmp_path, {"y": column, "size": column}, **options)
    assert read_series(dataset) == {"a": {"2024-01-02": 1.25}}
    assert dataset.manifest.static_covariates[0].mean == 1.25


@pytest.mark.parametrize(
    ("column", "expected"),
    [
        (pa.array([4006381333931.0]), "4006381333931"),
        (pa.array([2**64 - 1], pa.uint64()), "18446744073709551615"),
        (pa.array([Decimal(10**30)], pa.decimal128(38, 2)), "1" + "0" * 30),
        (pa.array([b"007"]), "007"),
        (pa.array([uuid.UUID(int=255).bytes], pa.binary(16)), str(uuid.UUID(int=255))),
    ],
)
def test_typed_id_keeps_its_digits(tmp_path, column, expected):
    assert list(read_series(prepare_columns(tmp_path, {"unique_id": column}))) == [expected]


@pytest.mark.parametrize(
    ("values", "texts"),
    [
        ((True, False), ("True", "FALSE")),
        ((7.0, 0.5), ("7", "0,50")),
        ((date(2020, 1, 1), date(2021, 1, 1)), ("2020-01-01", "2021-01-01")),
    ],
)
def test_static_values_are_equal_in_parquet_and_csv(tmp_path, values, texts):
    header, forecasts = (*HEADER, "hub"), []
    tables = [
        write_table(tmp_path / name, [(*r, pair[r[0] == "b"]) for r in build_rows()], header)
        for name, pair in (("table.parquet", values), ("table.csv", texts))
    ]
    for table in tables:
        options = {"predicted_table": table, "static_columns": ("hub",)}
        forecasts.append(forecast_table(tmp_path, tables[0], **options))
    assert forecasts[0] == forecasts[1]


@pytest.mark.parametrize("delimiter", "\t|;,")
def test_point_that_may_separate_thousands_is_ambiguous(tmp_path, delimiter):
    text = "unique_id,ds,y\na,2024-01-01,995\na,2024-01-02,1.002\n".replace(",", delimiter)
    with pytest.raises(InputError, match=r"line 3.*'1\.002' is ambiguous.*data\.decimal_mark"):
        prepare_text(tmp_path, text)
    assert read_series(prepare_text(tmp_path, text, decimal_mark=","))["a"]["2024-01-02"] == 1002


def test_later_rows_and_other_files_settle_ambiguous_values(tmp_path, monkeypatch):
    monkeypatch.setattr(csv_files, "SPLIT_SIZE", 100)
    monkeypatch.setattr(csv_files, "MAX_TITLE_LINES", 2)
    rows = [("a", f"{day:02}/01/2024", "1.002") for day in range(1, 21)] + [
        ("a", "21/01/2024", "2,5")
    ]
    for name, part in (("1.tsv", rows[:2]), ("2.tsv", rows[2:])):
        (tmp_path / "tables").mkdir(exist_ok=True)
        write_csv(tmp_path / "tables" / name, part, delimiter="\t")
    expected = {str(get_date(day)): 1002 if day < 20 else 2.5 for day in range(21)}
    assert read_series(prepare_table(tmp_path / "tables", tmp_path / "out")) == {"a": expected}
    write_csv(
        tmp_path / "tables" / "2.tsv", [*rows[2:], ("a", "22/01/2024", "2.5")] * 2, delimiter="\t"
    )
    with pytest.raises(InputError, match=r"2\.tsv, line \d+ .*is not a number"):
        prepare_table(tmp_path / "tables", tmp_path / "out")


@pytest.mark.parametrize("text", ["01/02/2024", "01.02.2024", "01-02-03", "13/01/14"])
def test_ambiguous_field_order_is_an_error(tmp_path, text):
    with pytest.raises(InputError, match=r"line 2.*ambiguous order.*data\.time_format"):
        prepare_rows(tmp_path, [("a", text, 1)])


def test_days_without_a_year_are_not_read_as_month_labels(tmp_path):
    rows = [("a", get_date(day).strftime("%b-%d"), 1) for day in range(60)]
    with pytest.raises(InputError, match=r"line 2.*day without a year.*data\.time_format"):
        prepare_rows(tmp_path, rows)


MONTHS = [date(2022 + month // 12, month % 12 + 1, 1) for month in range(24)]


@pytest.mark.parametrize(
    "time_format",
    [
        *("%b-%y", "%Y %b", "%m/%Y", "%B %Y", "%Y-%m", "%YM%m", "%Y%m", "%Y%m%d"),
        *("%d/%m/%Y", "%m/%d/%Y", "%m.%d.%Y", "%y/%m/%d", "%d/%m/%y", "%y-%b-%d"),
    ],
)
def test_monthly_labels(tmp_path, time_format):
    dataset = prepare_rows(tmp_path, [("a", day.strftime(time_format), 1) for day in MONTHS])
    assert list(read_series(dataset)["a"]) == list(map(str, MONTHS))


@pytest.mark.parametrize("label", ["{year}Q{n}", "{year}-Q{n}", "Q{n} {year}", "{year} q{n}"])
def test_quarter_labels(tmp_path, label):
    texts = [label.format(year=day.year, n=day.month // 3 + 1) for day in MONTHS[::3]]
    dataset = prepare_rows(tmp_path, [("a", text, 1) for text in texts])
    assert list(read_series(dataset)["a"]) == list(map(str, MONTHS[::3]))


@pytest.mark.parametrize(
    ("written", "time_format", "first_day"),
    [("%Y-%W", "%Y-%W", 0), ("%Y-%U", "%Y-%U", 6), ("%G-%V", "%Y-%V", 0), ("%G-W%V", None, 0)],
)
def test_week_numbers(tmp_path, written, time_format, first_day):
    days = [get_date(first_day + 7 * week) for week in range(110)]
    rows = [("a", day.strftime(written), 1) for day in days]
    dataset = prepare_rows(tmp_path, rows, time_format=time_format)
    assert list(read_series(dataset)["a"]) == list(map(str, days))


def test_predict_reads_what_needed_settings_in_training(tmp_path):
    rows = [("a", get_date(7 * week).strftime("%Y-%W"), "1.002") for week in range(40)]
    table = write_csv(tmp_path / "table.csv", rows, delimiter=";")
    forecasts = forecast_table(tmp_path, table, time_format="%Y-%W", decimal_mark=",")
    assert forecasts["a"][0]["ds"] == str(get_date(280))
    assert float(forecasts["a"][0]["forecast"]) == pytest.approx(1002, rel=0.1)


def test_table_without_an_id_column_is_one_series(tmp_path):
    rows = [row[1:] for row in build_rows("a")]
    forecasts = forecast_table(tmp_path, write_csv(tmp_path / "table.csv", rows, ("ds", "y")))
    assert [row["ds"] for row in forecasts["y"]] == [str(get_date(day)) for day in range(60, 74)]
    header = ("lane", "ds", "y")
    with pytest.raises(InputError, match=r'set data\.id_column.*or to ""'):
        prepare_rows(tmp_path, build_rows(), header, duplicates="sum")
    assert count_rows(prepare_rows(tmp_path, build_rows("a"), header, id_column="")) == 60


def test_forecast_header_escapes_formulas(tmp_path):
    table = write_csv(tmp_path / "table.csv", build_rows(), ("=1+1", "@ds", "y"))
    forecast_table(tmp_path, table, id_column="=1+1", time_column="@ds")
    assert list(read_csv(tmp_path / "forecast.csv")[0])[:2] == ["'=1+1", "'@ds"]


def test_only_an_idle_download_times_out(tmp_path, monkeypatch):
    import aiohttp

    lines, is_finished = format_notes({}, 12).encode().splitlines(True), threading.Event()

    class SlowHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Length", str(sum(map(len, lines))))
            self.end_headers()
            for line in lines:
                self.wfile.write(line)
                is_finished.wait() if self.path == "/stalled.csv" else time.sleep(0.1)

    # Both limits are 300 s in the product. The download takes longer than they allow here.
    monkeypatch.setattr(aiohttp.client, "DEFAULT_TIMEOUT", aiohttp.ClientTimeout(total=1))
    monkeypatch.setattr(table_files, "HTTP_IDLE_TIMEOUT_SECONDS", 1)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), SlowHandler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            url = f"http://127.0.0.1:{server.server_port}"
            assert count_rows(prepare_table(f"{url}/slow.csv", tmp_path / "out")) == 12
            with pytest.raises(StoreUnavailable, match=r"stalled\.csv.*timed out"):
                prepare_table(f"{url}/stalled.csv", tmp_path / "out")
        finally:
            is_finished.set()
            server.shutdown()


def test_commands_say_what_they_read(tmp_path, capsys):
    for name in "ab":
        write_table(tmp_path / "tables" / f"{name}.csv", build_rows(name))
    dataset = "2 series at an interval of 1 day, from 2024-01-01 to 2024-02-29."
    expected = f"Read 120 rows from 2 files. The dataset has {dataset}"
    assert main(["prepare", str(tmp_path / "tables"), str(tmp_path / "out")]) == 0
    assert expected in capsys.readouterr().out
    for name, line in (("tables", expected), ("out", f"Read a prepared dataset of {dataset}")):
        # The job is refused after its data is read, before a cluster starts.
        options = ["--data", str(tmp_path / name), "--set", "data.horizon=31"]
        assert main(["train", "--output-dir", str(tmp_path / "run"), *options]) == 2
        assert line in capsys.readouterr().err


@pytest.mark.parametrize("is_directory", [False, True])
def test_table_whose_name_is_not_utf8_is_bad_input(tmp_path, is_directory):
    (tables := tmp_path / "tables").mkdir()
    write_table(tables / "a.csv", build_rows(days=range(8)))
    data = (tables / "a.csv").read_bytes()
    (tables / ".m\udce4rz.csv").write_bytes(data)
    prepare_table(tables, tmp_path / "first")
    (path := tables / "m\udce4rz.csv").write_bytes(data)
    with pytest.raises(InputError, match="is not UTF-8; rename it"):
        prepare_table(tables if is_directory else path, tmp_path / "second")


def test_encrypted_zip_is_bad_input(tmp_path):
    with zipfile.ZipFile(tmp_path / "a.zip", "w") as archive:
        archive.write(write_table(tmp_path / "a.csv", build_rows(days=range(8))), "a.csv")
        archive.getinfo("a.csv").flag_bits |= 1
    with pytest.raises(InputError, match="is encrypted"):
        prepare_table(tmp_path / "a.zip", tmp_path / "out")
