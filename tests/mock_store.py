"""A loopback server of a directory, which acts as an HTTP file server and as an S3 endpoint."""

import base64
import hashlib
import os
import re
import sys
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote, urlsplit

from gradcode.common.atomic_files import write_atomically

USER, PASSWORD = "reader", "s3cr3t-Passw0rd"


def _compute_etag(data):
    return f'"{hashlib.sha256(data).hexdigest()}"'


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def do_GET(self):
        body = self.rfile.read(int(self.headers["Content-Length"] or 0))
        store = self.server
        store.requested_paths.append(self.path)
        store.on_client_request(self.client_address[1])
        path = store.directory / unquote(urlsplit(self.path).path).lstrip("/")
        expected_header = "Basic " + base64.b64encode(f"{USER}:{PASSWORD}".encode()).decode()
        if store.outage_status:
            self._respond(store.outage_status, code=store.outage_code)
        elif store.access_key and f"={store.access_key}/" not in self.headers["Authorization"]:
            self._respond(400, code="ExpiredToken")
        elif store.requires_password and self.headers["Authorization"] != expected_header:
            self._respond(401)
        elif self.command == "PUT":
            self._put_file(path, body)
        elif not path.is_file():
            self._respond(store.missing_status)
        elif (etag := self.headers["If-Match"]) and etag != _compute_etag(path.read_bytes()):
            self._respond(412, code="PreconditionFailed")
        elif self.command == "DELETE":
            path.unlink()
            self._respond(204, b"")
        elif match := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers["Range"] or ""):
            data, start = path.read_bytes(), int(match[1])
            part = data[start : int(match[2]) + 1]
            self._respond(
                206, part, content_range=f"bytes {start}-{start + len(part) - 1}/{len(data)}"
            )
        else:
            self._respond(200, path.read_bytes())

    do_DELETE = do_HEAD = do_PUT = do_GET

    def _put_file(self, path, body):
        self.server.on_write(path)
        for name in self.server.ignored_headers:
            del self.headers[name]
        body = b"" if self.server.is_body_lost(path) else body
        checksum = base64.b64encode(hashlib.md5(body).digest()).decode()
        etag = _compute_etag(path.read_bytes()) if path.is_file() else None
        if self.headers["If-Match"] not in (None, etag) or (self.headers["If-None-Match"] and etag):
            self._respond(412, code="PreconditionFailed")
        elif self.headers["Content-MD5"] not in (None, checksum):
            self._respond(400, code="BadDigest")
        else:
            write_atomically(path, body)
            self._respond(200, b"")

    def _respond(self, status, body=None, code=None, content_range=None):
        if body is None:
            code = code or {403: "AccessDenied", 404: "NoSuchKey"}.get(status, "ServiceUnavailable")
            body = f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        if content_range:
            self.send_header("Content-Range", content_range)
        if status == 200:
            self.send_header("ETag", _compute_etag(body))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)


class MockStore(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, directory, requires_password, missing_status):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.directory, self.requires_password = directory, requires_password
        self.missing_status = missing_status  # Also the answer to a listing.
        self.outage_status = self.outage_code = None
        self.access_key = None  # If set, the only key that has not expired.
        self.requested_paths = []
        self.on_request = lambda: None
        self.on_write = lambda path: None
        self.ignored_headers = []  # Of a PUT.
        self.is_body_lost = lambda path: False  # SeaweedFS then stores an empty object.
        self.on_client_request = lambda client_port: self.on_request()
        user_information = f"{USER}:{PASSWORD}@" * requires_password
        self.url = f"http://{user_information}127.0.0.1:{self.server_address[1]}"

    def handle_error(self, request, client_address):
        if not isinstance(sys.exception(), ConnectionError):  # Tests kill clients.
            super().handle_error(request, client_address)

    def get_s3_environment(self):
        return {
            "AWS_ENDPOINT_URL": self.url,
            "AWS_ACCESS_KEY_ID": "test-access-key",
            "AWS_SECRET_ACCESS_KEY": "test-secret-key",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_EC2_METADATA_DISABLED": "true",
        }


@contextmanager
def serve_directory(directory, requires_password=False, missing_status=404):
    with MockStore(directory, requires_password, missing_status) as store:
        threading.Thread(target=store.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield store
        finally:
            store.shutdown()
