"""Every row of a directory, an archive or a URL is read once, or the command fails."""

import lzma
import os
import socket
import struct
import threading
import zipfile
from contextlib import nullcontext
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import quote

import aiohttp
import msgspec
import pytest
from data.data_fixtures import (
    build_rows,
    create_spec,
    get_date,
    prepare_table,
    read_series,
    run_command,
    write_table,
)

from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError, StoreUnavailable
from gradcode.stores.blobs import open_input_reader
from gradcode.tables.http_links import apply_redirect
from gradcode.tasks.resume import prepare_resumed_inputs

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


class ResettingHandler(SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        if self.path not in self.server.partial_bodies:
            return super().do_GET()
        if body := self.server.partial_bodies[self.path]:
            self.server.has_client_read.clear()
            self.send_response(200)
            self.send_header("Content-Type", "text/html")
            self.end_headers()
            self.wfile.write(body.encode())
            self.server.has_client_read.wait(60)
        linger = struct.pack("ii", self.server.sends_reset, 0)
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        os.close(self.connection.detach())


@pytest.fixture
def server(tmp_path, monkeypatch):
    def feed_and_notify(*arguments):
        server.has_client_read.set()
        return feed_data(*arguments)

    feed_data = aiohttp.StreamReader.feed_data
    monkeypatch.setattr(aiohttp.StreamReader, "feed_data", feed_and_notify)
    for name, target in (("unique_id=a", 1), ("unique_id=b", 2), ("_temporary/unique_id=b", 2)):
        write_table(tmp_path / f"table/{name}/part.csv", [(get_date(0), target)], ("ds", "y"))
    handler = partial(ResettingHandler, directory=tmp_path)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        server.url, server.partial_bodies = f"http://127.0.0.1:{server.server_port}", {}
        server.has_client_read, server.sends_reset = threading.Event(), True
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def test_http_directory_is_read_as_a_local_one(tmp_path, server):
    assert read_table(tmp_path, f"{server.url}/table/", duplicates="sum") == EXPECTED_SERIES


@pytest.mark.parametrize(
    ("table", "path", "body"),
    [
        ("table.csv", "/table.csv", TEXTS[0] + TEXTS[1]),
        ("table/", "/table/unique_id%3Db/", "<html>"),
        ("table/", "/table/unique_id%3Db/", ""),
    ],
)
def test_http_reset_is_a_failure_of_the_store(tmp_path, server, table, path, body):
    server.partial_bodies = {path: body, path.replace("%3D", "="): body}
    with pytest.raises(StoreUnavailable):
        read_table(tmp_path, f"{server.url}/{table}", duplicates="sum")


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


@pytest.mark.xfail(strict=True, reason="every response is also that of a shorter table")
def test_http_body_that_is_closed_early_is_a_failure(tmp_path, server):
    server.partial_bodies, server.sends_reset = {"/table.csv": TEXTS[0] + TEXTS[1]}, False
    with pytest.raises(StoreUnavailable):
        read_table(tmp_path, f"{server.url}/table.csv")


@pytest.mark.parametrize(
    ("table", "body"), [("table.csv", TEXTS[0] + TEXTS[1]), ("table/", '<a href="unique_id=a/">')]
)
def test_http_body_that_is_closed_early_once_is_a_failure(tmp_path, server, table, body):
    class SingleUseBodies(dict):
        __getitem__ = dict.pop

    (tmp_path / "table.csv").write_text("".join(TEXTS))
    server.partial_bodies, server.sends_reset = SingleUseBodies({f"/{table}": body}), False
    with pytest.raises(StoreUnavailable):
        read_table(tmp_path, f"{server.url}/{table}")


def test_complete_http_body_without_a_length_is_read(tmp_path, server):
    server.partial_bodies, server.sends_reset = {"/table.csv": "".join(TEXTS)}, False
    assert read_table(tmp_path, f"{server.url}/table.csv") == EXPECTED_SERIES


@pytest.mark.parametrize(
    "link", ["?C=N;O=D", "./", ".", "#top", "../other/", "./unique_id=a/", "unique_id=a/?C=N"]
)
def test_sort_link_of_an_http_listing_is_skipped(tmp_path, server, link):
    links = [link, "unique_id=a/", "unique_id=b/"]
    (tmp_path / "table/index.html").write_text("".join(f'<a href="{link}">' for link in links))
    assert read_table(tmp_path, f"{server.url}/table/") == EXPECTED_SERIES


@pytest.mark.parametrize("link", ['"?limit=1&amp;page=2"', "/table?limit=1&page=2"])
def test_every_page_of_an_http_listing_is_read(tmp_path, server, monkeypatch, link):
    def translate_path(handler, path, translate_path=ResettingHandler.translate_path):
        return translate_path(handler, "/next.html" if path.endswith("?limit=1&page=2") else path)

    monkeypatch.setattr(ResettingHandler, "translate_path", translate_path)
    (tmp_path / "table/index.html").write_text(f'<a href="unique_id=a/"><a href={link}>')
    (tmp_path / "next.html").write_text(f'<a href="/table/unique_id=b/"><a href={link}>')
    assert read_table(tmp_path, f"{server.url}/table/", duplicates="sum") == EXPECTED_SERIES


def test_name_in_an_http_listing_may_start_with_http(tmp_path, server):
    (tmp_path / "table/http_orders").mkdir()
    (tmp_path / "table/unique_id=b").rename(tmp_path / "table/http_orders/unique_id=b")
    assert read_table(tmp_path, f"{server.url}/table/", duplicates="sum") == EXPECTED_SERIES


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


@pytest.mark.parametrize(
    "log_path",
    [
        f"_delta_log/{1:020}.json",
        "table/.hoodie/hoodie.properties",
        "table/metadata/1.metadata.json",
    ],
)
def test_http_subdirectory_of_a_table_with_a_log_is_refused(tmp_path, server, log_path):
    (tmp_path / log_path).parent.mkdir()
    (tmp_path / log_path).write_text("{}")
    with pytest.raises(InputError, match="transaction log"):
        read_table(tmp_path, f"{server.url}/table/unique_id=a/")


def test_file_with_two_links_in_an_http_listing_is_read_once(tmp_path, server):
    (tmp_path / "table/day.csv").write_text("".join(TEXTS))
    (tmp_path / "table/index.html").write_text('<a href="day.csv"><a href="day.csv?download=1">')
    assert read_table(tmp_path, f"{server.url}/table/", duplicates="sum") == EXPECTED_SERIES


def test_file_whose_links_differ_in_their_encoding_is_read_once(tmp_path, server):
    (tmp_path / "table/a+b.csv").write_text("".join(TEXTS))
    (tmp_path / "table/index.html").write_text('<a href="a+b.csv"><a href="a%2Bb.csv">')
    assert read_table(tmp_path, f"{server.url}/table/", duplicates="sum") == EXPECTED_SERIES


def test_http_server_may_deny_the_paths_outside_the_table(tmp_path, server, monkeypatch):
    def send_error(handler, *_, send_error=ResettingHandler.send_error):
        send_error(handler, 403)

    monkeypatch.setattr(ResettingHandler, "send_error", send_error)
    assert read_table(tmp_path, f"{server.url}/table/") == EXPECTED_SERIES


@pytest.mark.parametrize("name", ["R&D", "a+b", "a#b", "a;b", "a%20b"])
def test_next_page_of_seaweedfs_starts_after_a_name_that_it_does_not_escape(
    tmp_path, server, monkeypatch, name
):
    def translate_path(handler, path, translate_path=ResettingHandler.translate_path):
        is_next_page = path.endswith(f"?limit=1&lastFileName={quote(name)}")
        return translate_path(handler, "/next.html" if is_next_page else path)

    monkeypatch.setattr(ResettingHandler, "translate_path", translate_path)
    (directory := tmp_path / "table" / name).mkdir()
    (tmp_path / "table/unique_id=a").rename(directory / "unique_id=a")
    (tmp_path / "table/index.html").write_text(
        f'<a href="/table/{quote(name)}/"><a href=/table?limit=1&amp;lastFileName={name} >'
    )
    (tmp_path / "next.html").write_text('<a href="/table/unique_id=b/">')
    assert read_table(tmp_path, f"{server.url}/table/", duplicates="sum") == EXPECTED_SERIES


def test_link_may_encode_its_directory_in_another_way(tmp_path, server):
    directory = (tmp_path / "table").rename(tmp_path / "süd")
    links = ["/s%C3%BCd/unique_id=a/", "/s%c3%bcd/unique_id=b/"]
    (directory / "index.html").write_text("".join(f'<a href="{link}">' for link in links))
    assert read_table(tmp_path, f"{server.url}/s%C3%BCd/", duplicates="sum") == EXPECTED_SERIES


@pytest.fixture
def append_export(tmp_path, server):
    """Return a function that serves rows at table/export.csv?QUERY and appends that URL."""
    prepare_table(
        write_table(tmp_path / "old.csv", build_rows()), tmp_path / "out", duplicates="sum"
    )

    def append_rows(query, rows, *options):
        write_table(tmp_path / "table/export.csv", rows)
        url = f"{server.url}/table/export.csv?{query}"
        run_command("prepare", url, tmp_path / "out", "--append", *options)
        return read_series(find_dataset(str(tmp_path / "out")))["a"][str(get_date(60))]

    return append_rows


def test_urls_with_other_parameters_are_other_files(append_export):
    rows = [("a", get_date(60), 1)]
    assert append_export("depot=1", rows) == 1
    with pytest.raises(InputError, match="--identical-files"):
        append_export("depot=2", rows)
    assert append_export("depot=2", rows, "--identical-files=add") == 2
    with pytest.raises(InputError, match="with another query"):
        append_export("depot=3", other_rows := [("a", get_date(60), 5)])
    assert append_export("depot=3", other_rows, "--identical-files=add") == 7
    assert append_export("depot=2", rows) == 7
    assert append_export("depot=1", [*rows, ("a", get_date(60), 3)]) == 10


@pytest.mark.parametrize(
    "query", ["X-Amz-Date={0}&X-Amz-Signature={0}", "se={0}&sig={0}", "depot=1&token={0}"]
)
def test_url_with_new_credentials_is_the_same_file(append_export, query):
    rows = [("a", get_date(60), 1)]
    assert append_export(query.format(1), rows) == 1
    assert append_export(query.format(2), rows) == 1
    assert append_export(query.format(3), [*rows, ("a", get_date(60), 2)]) == 3
    with pytest.raises(InputError, match="earlier file of that name"):
        append_export(query.format(4), [("a", get_date(60), 9)])


@pytest.mark.parametrize(("choice", "copy_count"), [("add", 2), ("skip", 1)])
def test_equal_files_of_two_parameter_values_need_a_decision(tmp_path, server, choice, copy_count):
    (tmp_path / "table/export").write_text("".join(TEXTS))
    (tmp_path / "table/empty").write_text(TEXTS[0])
    links = [f"{name}?depot={depot}" for name in ("export", "empty") for depot in (1, 2)]
    (tmp_path / "table/index.html").write_text("".join(f'<a href="{link}">' for link in links))
    url, location = f"{server.url}/table/", tmp_path / "sums"
    assert read_table(tmp_path, url) == EXPECTED_SERIES
    command = "prepare", url, location, "--set=data.duplicates=sum"
    with pytest.raises(InputError, match="--identical-files"):
        run_command(*command)
    for option in (f"--identical-files={choice}", "--append"):
        run_command(*command, option)
        assert read_series(find_dataset(str(location)))["a"] == {"2024-01-01": copy_count}


@pytest.mark.parametrize("text_count", [2, 3])
def test_range_request_shows_whether_an_http_body_is_complete(
    tmp_path, server, monkeypatch, text_count
):
    def answer_range(handler, do_get=ResettingHandler.do_GET):
        if not (byte_range := handler.headers["Range"]):
            return do_get(handler)
        start, body = int(byte_range.removeprefix("bytes=").rstrip("-")), "".join(TEXTS).encode()
        handler.send_response(206 if body[start:] else 416)
        handler.send_header("Content-Range", f"bytes {start}-{len(body) - 1}/{len(body)}")
        handler.end_headers()
        handler.wfile.write(body[start:])

    monkeypatch.setattr(ResettingHandler, "do_GET", answer_range)
    server.partial_bodies, server.sends_reset = {"/table.csv": "".join(TEXTS[:text_count])}, False
    with nullcontext() if text_count == len(TEXTS) else pytest.raises(StoreUnavailable):
        assert read_table(tmp_path, f"{server.url}/table.csv") == EXPECTED_SERIES


def serve_redirects(monkeypatch, targets, required_authorization=None):
    def send_head(handler, send_head=ResettingHandler.send_head):
        if handler.headers["Authorization"] != required_authorization:
            return handler.send_error(401)
        if handler.path not in targets:
            handler.path = "/next.html" if handler.path == "/table/?page=2" else handler.path
            return send_head(handler)
        handler.send_response(302)
        handler.send_header("Location", targets[handler.path])
        handler.send_header("Content-Length", "0")
        handler.end_headers()

    monkeypatch.setattr(ResettingHandler, "send_head", send_head)


@pytest.mark.parametrize("name", ["table", "latest"])
@pytest.mark.parametrize("user", ["", "user:made-up@"])
def test_absolute_links_are_followed_with_a_password_or_a_redirect(
    tmp_path, server, monkeypatch, user, name
):
    authorization = "Basic dXNlcjptYWRlLXVw" if user else None
    serve_redirects(monkeypatch, {"/latest/": "/table/"}, authorization)
    (tmp_path / "table/index.html").write_text(
        f'<a href="unique_id=a/"><a href="{server.url}/table/?page=2">'
    )
    (tmp_path / "next.html").write_text(f'<a href="{server.url}/table/unique_id=b/">')
    url = f"{server.url}/{name}/".replace("//", f"//{user}")
    assert read_table(tmp_path, url, duplicates="sum") == EXPECTED_SERIES


@pytest.mark.parametrize("target", ["/table/", "/table/unique_id=b/"])
def test_subdirectory_that_redirects_to_a_listed_one_is_read_once(
    tmp_path, server, monkeypatch, target
):
    serve_redirects(monkeypatch, {"/table/latest/": target})
    (tmp_path / "table/latest").mkdir()
    assert read_table(tmp_path, f"{server.url}/table/", duplicates="sum") == EXPECTED_SERIES


@pytest.mark.parametrize(
    ("target", "expected"), [("/table/_temporary/unique_id=b/", 2), ("/table/unique_id=a/", 1)]
)
def test_redirected_subdirectory_keeps_its_name(tmp_path, server, monkeypatch, target, expected):
    serve_redirects(monkeypatch, {"/table/unique_id%3Db/": target, "/table/unique_id=b/": target})
    series = read_table(tmp_path, f"{server.url}/table/", duplicates="sum")
    assert series == EXPECTED_SERIES | {"b": {"2024-01-01": expected}}


def test_redirect_to_an_ancestor_gives_only_the_files_below_the_link(tmp_path, server, monkeypatch):
    serve_redirects(monkeypatch, {"/table/removed/": "/", "/table/south/": "/table/?page=2"})
    write_table(tmp_path / "backup/all.csv", build_rows())
    (tmp_path / "table/south").mkdir()
    (tmp_path / "table/unique_id=b").rename(tmp_path / "table/south/unique_id=b")
    links = ["unique_id=a/", "removed/", "south/"]
    (tmp_path / "table/index.html").write_text("".join(f'<a href="{link}">' for link in links))
    (tmp_path / "next.html").write_text('<a href="/table/south/unique_id=b/">')
    assert read_table(tmp_path, f"{server.url}/table/", duplicates="sum") == EXPECTED_SERIES


def test_files_are_requested_from_a_gateway_that_signs_its_redirects(tmp_path, server, monkeypatch):
    serve_redirects(monkeypatch, {"/gate/": "/table/?sig=1", "/gate/day.csv": "/signed.csv"})
    (tmp_path / "table/index.html").write_text('<a href="day.csv">')
    (tmp_path / "signed.csv").write_text("".join(TEXTS))
    assert read_table(tmp_path, f"{server.url}/gate/") == EXPECTED_SERIES


def test_query_of_the_only_link_to_a_file_may_change(tmp_path, server):
    (tmp_path / "table/day.csv").write_text("".join(TEXTS))
    command = "prepare", f"{server.url}/table/", tmp_path / "out", "--set=data.duplicates=sum"
    for night, options in enumerate([[], ["--append"], ["--append", "--identical-files=add"]]):
        (tmp_path / "table/index.html").write_text(f'<a href="day.csv?t={night}">')
        run_command(*command, *options)
        assert read_series(find_dataset(str(tmp_path / "out"))) == EXPECTED_SERIES


@pytest.mark.xfail(strict=True, raises=InputError, reason="a parameter may select another file")
def test_url_with_an_unknown_changing_parameter_is_the_same_file(append_export):
    for night in range(2):
        assert append_export(f"t={night}", [("a", get_date(60), 1)]) == 1


def serve_escaped_partition(tmp_path, server):
    write_table(tmp_path / "hive/unique_id=a%2Fb/part.csv", [(get_date(1), 2)], ("ds", "y"))
    (tmp_path / "hive/index.html").write_text('<a href="unique_id=a%252Fb/">')
    return f"{server.url}/hive/"


def test_escaped_partition_value_is_decoded_over_http(tmp_path, server):
    assert list(read_table(tmp_path, serve_escaped_partition(tmp_path, server))) == ["a/b"]


@pytest.mark.parametrize(
    "stored_id",
    [
        "a%2Fb",
        pytest.param(
            "a/b",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="it reads URLs as its release did"
            ),
        ),
    ],
)
def test_dataset_of_an_earlier_release_continues_an_escaped_partition(tmp_path, server, stored_id):
    prepare_table(write_table(tmp_path / "old.csv", build_rows([stored_id])), tmp_path / "out")
    pointer = msgspec.json.decode((path := tmp_path / "out/dataset.json").read_bytes())
    path.write_bytes(msgspec.json.encode(pointer | {"records_time_format": False}))
    run_command("prepare", serve_escaped_partition(tmp_path, server), path.parent, "--append")
    assert find_dataset(str(path.parent)).list_series_ids() == [stored_id]


@pytest.fixture
def append_listing(tmp_path, server, monkeypatch):
    """Return a function that lists export.csv?depot=N for each key of targets, and appends that."""
    prepare_table(
        write_table(tmp_path / "old.csv", build_rows()), tmp_path / "out", duplicates="sum"
    )

    def append_depots(targets, *options):
        for depot, target in targets.items():
            write_table(tmp_path / f"depots/{depot}.csv", [("a", get_date(60), target)])
            redirects[f"/table/export.csv?depot={depot}"] = f"/depots/{depot}.csv"
        links = "".join(f'<a href="export.csv?depot={depot}">' for depot in targets)
        (tmp_path / "table/index.html").write_text(links)
        run_command("prepare", f"{server.url}/table/", tmp_path / "out", "--append", *options)
        return read_series(find_dataset(str(tmp_path / "out")))["a"][str(get_date(60))]

    serve_redirects(monkeypatch, redirects := {})
    return append_depots


def test_only_link_to_a_path_is_the_same_file_beside_a_second_link(append_listing):
    assert append_listing({1: 1}) == 1
    assert append_listing({1: 1, 2: 20}, "--identical-files=add") == 21
    assert append_listing({1: 1, 2: 20}) == 21


def test_link_is_the_same_file_when_it_becomes_the_only_one(append_listing):
    assert append_listing({1: 1, 2: 20}) == 21
    assert append_listing({2: 20}, "--identical-files=add") == 21


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the query may be a cache buster")
def test_only_link_to_a_path_may_select_another_file(append_listing):
    for depot in (1, 2):
        assert append_listing({depot: 1}, "--identical-files=add") == depot


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="token may be a renewed credential")
def test_token_may_select_another_file(append_export):
    for count in (1, 2):
        rows = [("a", get_date(60), 1)]
        assert append_export(f"token={count}", rows, "--identical-files=add") == count


@pytest.mark.parametrize(
    "name",
    [
        "pwd",
        "user_passwd",
        pytest.param(
            "pin",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the parameter may select a file"
            ),
        ),
    ],
)
def test_dataset_stores_no_digest_of_a_secret_in_a_query(tmp_path, append_export, name):
    append_export(f"{name}=1234", [("a", get_date(60), 1)])
    blobs = b"".join(path.read_bytes() for path in (tmp_path / "out/blobs").iterdir())
    assert b"/table/export.csv" in blobs
    assert b"/table/export.csv#" not in blobs


def test_table_may_have_moved_to_an_ancestor(tmp_path, server, monkeypatch):
    (tmp_path / "table/day.csv").write_text("".join(TEXTS))
    (tmp_path / "table/index.html").write_text('<a href="day.csv">')
    serve_redirects(monkeypatch, {"/table/v1/": "/table/", "/table/v1/day.csv": "/table/day.csv"})
    assert read_table(tmp_path, f"{server.url}/table/v1/") == EXPECTED_SERIES


def test_removed_table_is_not_replaced_by_the_home_page(tmp_path, server, monkeypatch):
    (tmp_path / "index.html").write_text('<a href="table/">')
    serve_redirects(monkeypatch, {"/removed/": "/", "/removed/table/": "/"})
    with pytest.raises(InputError):
        read_table(tmp_path, f"{server.url}/removed/")


@pytest.mark.xfail(strict=True, raises=InputError, reason="the query may be a gateway's signature")
def test_listing_alone_may_redirect_to_a_url_with_a_query(tmp_path, server, monkeypatch):
    serve_redirects(monkeypatch, {"/latest/": "/table/?sort=name"})
    assert read_table(tmp_path, f"{server.url}/latest/") == EXPECTED_SERIES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the query may select a directory")
def test_two_signed_redirects_to_one_directory_are_read_once(tmp_path, server, monkeypatch):
    (tmp_path / "table/day.csv").write_text("".join(TEXTS))
    (tmp_path / "table/index.html").write_text('<a href="day.csv">')
    (tmp_path / "index.html").write_text('<a href="latest/"><a href="v7/">')
    paths = [(name, entry) for name in ("latest", "v7") for entry in ("", "day.csv")]
    serve_redirects(monkeypatch, {f"/{n}/{entry}": f"/table/{entry}?sig=1" for n, entry in paths})
    assert read_table(tmp_path, f"{server.url}/", duplicates="sum") == EXPECTED_SERIES


@pytest.mark.parametrize(
    ("typed_origin", "final_origin", "has_password"),
    [
        ("http://user:made-up@store.example:80", "http://store.example", True),
        ("https://user:made-up@store.example:443", "https://store.example", True),
        ("https://user:made-up@Store.example", "https://store.example:443", True),
        ("https://user:made-up@store.example:80", "https://store.example", False),
        ("https://user:made-up@store.example:443", "http://store.example:443", False),
        ("https://user:made-up@store.example", "https://other.example", False),
    ],
)
def test_redirect_keeps_the_password_only_for_its_origin(typed_origin, final_origin, has_password):
    expected = f"{typed_origin if has_password else final_origin}/table/"
    assert apply_redirect(f"{typed_origin}/latest/", f"{final_origin}/table/") == expected


@pytest.mark.parametrize("is_changed", [False, True])
def test_job_of_an_earlier_release_resumes_on_an_escaped_partition(tmp_path, server, is_changed):
    rows = [(get_date(day), day) for day in range(60)]
    table = write_table(tmp_path / "old.csv", [("a%2Fb", *row) for row in rows])
    spec = create_spec(tmp_path / "run", table, revision=3, horizon=2)
    data = msgspec.structs.replace(spec.config.data, path=serve_escaped_partition(tmp_path, server))
    write_table(tmp_path / "hive/unique_id=a%2Fb/part.csv", rows[is_changed:], ("ds", "y"))
    config = msgspec.structs.replace(spec.config, data=data)
    read_blob = open_input_reader(spec.inputs)
    with pytest.raises(InputError, match="has other rows") if is_changed else nullcontext():
        inputs = prepare_resumed_inputs(spec, config, tmp_path / "work", read_blob)
        assert inputs.manifest == spec.inputs.manifest
