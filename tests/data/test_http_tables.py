"""Every row of an HTTP file or a list of URLs is read once, or the command fails."""

import gzip
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec
import pytest
from data.data_fixtures import (
    build_rows,
    create_spec,
    prepare_table,
    read_series,
    run_command,
    write_table,
)
from data.test_appends import list_files, resume_inputs
from data.test_table_sources import EXPECTED_SERIES, TEXTS, read_table

from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError, StoreUnavailable
from gradcode.tables.http_tables import parse_url_list

TABLE, PARTIAL_TABLE = "".join(TEXTS), "".join(TEXTS[:2])
CHUNKED_HEADER = "200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"


def format_response(body, length=None):
    return f"200 OK\r\nContent-Length: {length or len(body)}\r\n\r\n{body}"


def format_chunks(texts):
    return CHUNKED_HEADER + "".join(f"{len(text):x}\r\n{text}\r\n" for text in texts)


class ScriptedHandler(BaseHTTPRequestHandler):
    """Sends server.responses[path], with or else without the query, and closes the connection."""

    def do_GET(self):
        responses = self.server.responses
        response = responses.get(self.path) or responses.get(self.path.partition("?")[0])
        if self.headers["Authorization"] != self.server.authorization:
            response = "401 Unauthorized\r\nContent-Length: 0\r\n\r\n"
        response = response or "404 Not Found\r\nContent-Length: 0\r\n\r\n"
        response = response.replace("\r\n", "\r\nConnection: close\r\n", 1)
        self.wfile.write(f"HTTP/1.1 {response}".encode("latin-1"))


@pytest.fixture
def server():
    with ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler) as server:
        server.url, server.authorization = f"http://127.0.0.1:{server.server_port}", None
        server.responses = {
            f"/unique_id={name}/part.csv": format_response(f"ds,y\n2024-01-01,{target}\n")
            for name, target in (("a", 1), ("b", 2), ("a%252Fb", 3))
        }
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("response", [format_response(TABLE), format_chunks([*TEXTS, ""])])
def test_delimited_body_is_read_after_a_redirect(tmp_path, server, response):
    server.responses["/export/"] = "302 Found\r\nLocation: /table\r\nContent-Length: 0\r\n\r\n"
    server.responses["/table"] = response
    assert read_table(tmp_path, f"{server.url}/export/") == EXPECTED_SERIES


@pytest.mark.parametrize(
    "response", [format_response(PARTIAL_TABLE, len(TABLE)), format_chunks(TEXTS[:2])]
)
def test_truncated_body_is_a_failure_of_the_store(tmp_path, server, response):
    server.responses["/table.csv"] = response
    with pytest.raises(StoreUnavailable):
        read_table(tmp_path, f"{server.url}/table.csv")


def format_gzip_response(data):
    return format_response(data.decode("latin-1")).replace(
        "\r\n", "\r\nContent-Encoding: gzip\r\n", 1
    )


GZIP_MEMBERS = b"".join(gzip.compress(text.encode()) for text in TEXTS)


@pytest.mark.parametrize(
    ("name", "data"),
    [
        ("t.csv", GZIP_MEMBERS),
        ("t.csv.gz", GZIP_MEMBERS),
        ("t.csv.gz", gzip.compress(GZIP_MEMBERS)),
    ],
    ids=["encoded", "file", "encoded-file"],
)
def test_gzip_encoding_gives_every_row_or_fails(tmp_path, server, name, data):
    server.responses[f"/{name}"] = format_gzip_response(data)
    assert read_table(tmp_path, f"{server.url}/{name}") == EXPECTED_SERIES
    for size in (0, len(data) - 12, len(data) - 4):
        server.responses[f"/{name}"] = format_gzip_response(data[:size])
        with pytest.raises(StoreUnavailable, match="Content-Encoding gzip"):
            read_table(tmp_path, f"{server.url}/{name}")


@pytest.mark.parametrize("encoding", ["UTF-8", "aws-chunked"])
def test_encoding_that_is_no_compression_is_ignored(tmp_path, server, encoding):
    server.responses["/t.csv"] = format_gzip_response(TABLE.encode()).replace("gzip", encoding)
    assert read_table(tmp_path, f"{server.url}/t.csv") == EXPECTED_SERIES


def test_encoded_parquet_file_may_have_the_suffix_gzip(tmp_path, server):
    write_table(path := tmp_path / "t.parquet", build_rows())
    server.responses["/t.parquet.gzip"] = format_gzip_response(gzip.compress(path.read_bytes()))
    assert read_table(tmp_path, f"{server.url}/t.parquet.gzip") == read_table(tmp_path, path)


@pytest.mark.parametrize("status", [202, 204, 206, 302, 304])
def test_listed_file_with_an_unexpected_status_is_not_skipped(tmp_path, server, status):
    body = "ds,y\n2024-01-01,2\n" * (status == 206)
    server.responses["/unique_id=b/part.csv"] = format_response(body).replace("200", str(status), 1)
    urls = [f"{server.url}/unique_id={name}/part.csv" for name in "ab"]
    (path := tmp_path / "table.urls").write_text("\n".join(urls))
    with pytest.raises(StoreUnavailable, match=f"unique_id=b.*status {status}"):
        read_table(tmp_path, path)


def test_body_without_a_length_is_refused(tmp_path, server):
    server.responses["/table.csv"] = f"200 OK\r\n\r\n{PARTIAL_TABLE}"
    with pytest.raises(InputError, match="Content-Length"):
        read_table(tmp_path, f"{server.url}/table.csv")


def test_html_listing_is_refused_but_its_job_resumes(tmp_path, server):
    server.responses["/"] = format_response('<!DOCTYPE HTML><a href="unique_id=a/part.csv">')
    with pytest.raises(InputError, match=r"HTML page.*NAME\.urls"):
        read_table(tmp_path, f"{server.url}/")
    spec = create_spec(tmp_path / "run", write_table(tmp_path / "a.csv", build_rows()), revision=3)
    assert resume_inputs(spec, f"{server.url}/", tmp_path / "work").manifest == spec.inputs.manifest


def test_local_list_names_the_files_of_a_table(tmp_path, server):
    urls = [f"{server.url}/unique_id={name}/part.csv" for name in "ab"]
    (path := tmp_path / "table.urls").write_text(f"\ufeff# Lanes\r\n{urls[0]} \r\n\r\n{urls[1]}")
    assert read_table(tmp_path, path, duplicates="sum") == EXPECTED_SERIES


def test_relative_urls_of_a_served_list_get_its_password(tmp_path, server):
    server.authorization = "Basic dXNlcjptYWRlLXVw"
    server.responses["/t.urls"] = format_response("unique_id=a/part.csv\n/unique_id=b/part.csv\n")
    url = server.url.replace("//", "//user:made-up@")
    assert read_table(tmp_path, f"{url}/t.urls?signature=1") == EXPECTED_SERIES


@pytest.mark.parametrize(
    "url",
    ["https://other.example/a.csv", "//store.example:8443/a.csv", "http://store.example/a.csv"],
)
def test_url_of_another_origin_gets_no_password_from_its_list(url):
    [resolved_url] = parse_url_list(url, "https://user:made-up@store.example/t.urls")
    assert resolved_url.endswith(url)


@pytest.mark.parametrize(
    ("text", "pattern"),
    [
        ("", "contains no CSV file"),
        ("{0}/a.csv\nb.csv", "line 2: 'b.csv' is not an HTTP URL"),
        ("{0}/a.csv\n\n{0}/a.csv", "line 3: the URL is also on line 1"),
        ("{0}/unique_id=a/part.csv\n{0}/a.csv?pin=1234", r"a\.csv\?\*\*\* does not exist"),
    ],
)
def test_invalid_list_is_refused(tmp_path, server, text, pattern):
    (path := tmp_path / "table.urls").write_text(text.format(server.url))
    with pytest.raises(InputError, match=pattern):
        read_table(tmp_path, path)


def test_dataset_does_not_depend_on_a_query(tmp_path, server):
    server.responses["/export"] = format_response(TABLE)
    for pin in ("1234", "5678"):
        prepare_table(f"{server.url}/export?pin={pin}", tmp_path / pin, duplicates="sum")
    run_command("prepare", f"{server.url}/export?t=2", tmp_path / "5678", "--append")
    assert list_files(tmp_path / "1234") == list_files(tmp_path / "5678")


def test_any_parameter_may_select_another_file(tmp_path, server):
    def append_table(table, *options):
        run_command("prepare", table, tmp_path / "out", "--append", *options)
        return read_series(find_dataset(str(tmp_path / "out")))["a"]["2024-01-01"]

    server.responses["/export"] = format_response(TABLE)
    server.responses["/export?token=1"] = format_response(PARTIAL_TABLE)
    urls = [f"{server.url}/export?token={index}" for index in range(3)]
    read_table(tmp_path, urls[0], duplicates="sum", overlap="add")
    assert append_table(urls[1]) == 2
    with pytest.raises(InputError, match="no query is stored"):
        append_table(urls[2], "--identical-files=add")
    (path := tmp_path / "depots.urls").write_text("\n".join(urls))
    with pytest.raises(InputError, match="--identical-files"):
        append_table(path)
    assert [append_table(path, "--identical-files=add") for _ in range(2)] == [3, 3]


def test_escaped_partition_is_decoded_or_refused(tmp_path, server):
    url = f"{server.url}/unique_id=a%252Fb/part.csv"
    assert list(read_table(tmp_path, url)) == ["a/b"]
    pointer = msgspec.json.decode((path := tmp_path / "out/dataset.json").read_bytes())
    path.write_bytes(msgspec.json.encode(pointer | {"records_time_format": False}))
    with pytest.raises(InputError, match=r"release 0\.2\.0 or earlier"):
        run_command("prepare", url, path.parent, "--append")


def test_job_of_an_earlier_release_resumes_on_an_escaped_partition(tmp_path, server):
    rows, path = build_rows(["a%2Fb"]), "/unique_id=a%252Fb/part.csv"
    spec = create_spec(tmp_path / "run", write_table(tmp_path / "a.csv", rows), revision=3)
    lines = ["ds,y\n", *(f"{date},{target}\n" for _, date, target in rows)]
    server.responses[path] = format_response("".join(lines))
    assert (
        resume_inputs(spec, server.url + path, tmp_path / "work").manifest == spec.inputs.manifest
    )
    server.responses[path] = format_response("".join(lines[:-1]))
    with pytest.raises(InputError, match="has other rows"):
        resume_inputs(spec, server.url + path, tmp_path / "work")
