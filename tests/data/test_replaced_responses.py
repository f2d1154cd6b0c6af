"""Each response of an append is replaced in turn. The append stores all rows, or exits 1."""

import threading
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count

import pytest
from data.data_fixtures import build_rows, read_series, write_table
from mock_store import serve_directory

from gradcode.cli.main import main
from gradcode.dataset.reader import find_dataset
from gradcode.stores import blobs

# "stale": the first response to the same request. "cached": the same for all later GETs too.
# "cut": half of a body that has no Content-Length.
FAULTS = ["stale", "cached", "truncated", "cut", 200, 202, 204, 206, 303, 304]
SIGN_IN_PATH, SIGN_IN_PAGE = "/sign-in", b"<html>Sign in</html>"


class _FaultHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def _send_response(self, status, headers, body):
        self.send_response(status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body * (self.command != "HEAD"))

    def _forward_request(self, body):
        with closing(HTTPConnection("127.0.0.1", self.server.upstream_port)) as connection:
            headers = {name: value for name, value in self.headers.items() if name != "Expect"}
            connection.request(self.command, self.path, body, headers)
            response = connection.getresponse()
            headers, body = {k.title(): v for k, v in response.getheaders()}, response.read()
        if headers.pop("Transfer-Encoding", None):
            headers["Content-Length"] = len(body)
        return response.status, headers, body

    def do_GET(self):
        proxy, body = self.server, self.rfile.read(int(self.headers["Content-Length"] or 0))
        if self.path == SIGN_IN_PATH:
            return self._send_response(200, {"Content-Length": len(SIGN_IN_PAGE)}, SIGN_IN_PAGE)
        fault = proxy.choose_fault(self.command)
        if isinstance(fault, int):
            # An empty 200 to a read is an empty file, and on S3 it confirms a PUT.
            is_valid = fault == 200 and (self.command != "PUT" or self.headers["Authorization"])
            if not is_valid:
                return self._send_response(
                    fault, {"Content-Length": 0, "Location": SIGN_IN_PATH}, b""
                )
        status, headers, body = response = self._forward_request(body)
        key = self.command, self.path, self.headers["Range"]
        first_response = proxy.first_responses.setdefault(key, response)
        if fault in ("stale", "cached") and self.command in ("GET", "HEAD"):
            status, headers, body = first_response
        elif fault in ("truncated", "cut"):
            body, self.close_connection = body[: len(body) // 2], True
            headers = {**headers, "Connection": "close"}
            if fault == "cut" and self.command == "GET" and not self.headers["Authorization"]:
                del headers["Content-Length"]
        self._send_response(status, headers, body)

    do_DELETE = do_HEAD = do_PUT = do_GET


class FaultProxy(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, upstream_port):
        super().__init__(("127.0.0.1", 0), _FaultHandler)
        self.upstream_port, self.url = upstream_port, f"http://127.0.0.1:{self.server_port}"
        self.first_responses, self._lock = {}, threading.Lock()
        self.set_fault(None, -1)

    def set_fault(self, fault, request_index):
        self._fault, self._request_index, self.request_count = fault, request_index, 0

    def choose_fault(self, method):
        with self._lock:
            index, self.request_count = self.request_count, self.request_count + 1
        if self._fault == "cached":
            return self._fault if method == "GET" and index >= self._request_index else None
        return self._fault if index == self._request_index else None

    def handle_error(self, request, client_address):
        """A client closes the connection of a response that it refuses."""


@contextmanager
def serve_fault_proxy(upstream_port):
    with FaultProxy(upstream_port) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()


def check_replaced_responses(directory, proxy, root, fault, is_table_remote):
    """Append one day for each request of an append, while the response to that one is replaced."""
    location, rows, statuses = f"{root}/dataset", build_rows(days=range(20)), []

    def prepare_table(name, table_rows, request_index, *options):
        table = f"{root}/{name}" if is_table_remote else str(directory / name)
        for series_id in "ab":
            path = directory / name / f"{series_id}.csv"
            write_table(path, [row for row in table_rows if row[0] == series_id])
            if is_table_remote:
                blobs.write_file(table, path.name, path.read_bytes())
        proxy.set_fault(fault if request_index >= 0 else None, request_index)
        status = main(["prepare", table, location, "--set=data.duplicates=sum", *options])
        is_injected = proxy.request_count > request_index
        proxy.set_fault(None, -1)
        return status, is_injected

    def read_rows():
        series = read_series(find_dataset(location))
        return {(name, date, y) for name in series for date, y in series[name].items()}

    def format_rows(rows):
        return {(name, str(date), y) for name, date, y in rows}

    assert prepare_table("history", rows, -1)[0] == 0
    proxy.first_responses.clear()
    read_rows()
    for index in count(-1):
        new_rows = build_rows(days=[21 + index])
        status, is_injected = prepare_table(f"day{index}", new_rows, index, "--append")
        statuses.append(status)
        if status:
            assert status == 1, index
            assert read_rows() in (format_rows(rows), format_rows(rows + new_rows)), index
            assert prepare_table(f"day{index}", new_rows, -1, "--append")[0] == 0, index
        rows += new_rows
        assert read_rows() == format_rows(rows), index
        if not is_injected:
            break
    assert len(statuses) > 15 and statuses[0] == statuses[-1] == 0
    assert fault != "cached" or 1 in statuses


@pytest.mark.parametrize(
    ("scheme", "fault"),
    [
        pytest.param(scheme, fault, marks=[pytest.mark.long] * (fault not in short_faults))
        for scheme, short_faults in {"http": ["cached", 204], "s3": [202]}.items()
        for fault in FAULTS
        if scheme == "http" or fault in short_faults
    ],
)
def test_append_survives_the_replacement_of_any_response(tmp_path, monkeypatch, scheme, fault):
    import s3fs

    monkeypatch.setattr(blobs, "READ_BACK_DELAYS_SECONDS", (), raising=False)
    with serve_directory(tmp_path) as store, serve_fault_proxy(store.server_port) as proxy:
        environment = {"AWS_ENDPOINT_URL": proxy.url, "AWS_MAX_ATTEMPTS": "1"}
        for name, value in (store.get_s3_environment() | environment).items():
            monkeypatch.setenv(name, value)
        s3fs.S3FileSystem.clear_instance_cache()
        root = "s3://bucket" if scheme == "s3" else f"{proxy.url}/bucket"
        check_replaced_responses(tmp_path, proxy, root, fault, is_table_remote=False)
        s3fs.S3FileSystem.clear_instance_cache()
