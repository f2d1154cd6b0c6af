"""Downloads the files of a table at an HTTP URL, and parses lists of such URLs."""

import gzip
import shutil
import zlib
from pathlib import Path
from typing import Any
from urllib.parse import urljoin, urlsplit

from aiohttp import ClientTimeout
from fsspec.asyn import sync

from gradcode.errors import InputError, StoreUnavailable, UnsupportedTableError
from gradcode.stores.blobs import convert_to_store_error, is_http_url, open_location
from gradcode.stores.remote_requests import NO_CACHE_HEADERS, open_http_response
from gradcode.stores.responses import get_content_encoding

COMPRESSED_SIGNATURES = (b"\x1f\x8b", b"PAR1")  # Of gzip and of Parquet.


async def _write_delimited_body(
    filesystem: Any, url: str, path: Path, timeout: ClientTimeout
) -> str | None:
    """Return the body's encoding, or None if only the end of the connection would mark its end."""
    headers = {"Accept-Encoding": "gzip", **NO_CACHE_HEADERS}
    async with open_http_response(filesystem, "GET", url, headers, timeout=timeout) as response:
        is_chunked = response.headers.get("Transfer-Encoding", "").lower().endswith("chunked")
        if response.content_length is None and not is_chunked:
            return None
        with path.open("wb") as file:
            async for data in response.content.iter_any():
                file.write(data)
        return get_content_encoding(response)


def _decode_body(url: str, path: Path) -> None:
    """Remove the Content-Encoding gzip, unless it only describes the format of a .gz file."""
    decoded_path = path.with_name(f"{path.name}.decoded")
    try:
        if not path.stat().st_size:
            raise EOFError("the body is empty")
        with gzip.open(path) as source, decoded_path.open("wb") as destination:
            is_compressed_twice = source.peek(4).startswith(COMPRESSED_SIGNATURES)
            shutil.copyfileobj(source, destination)
    except (EOFError, gzip.BadGzipFile, zlib.error) as error:
        raise StoreUnavailable(f"{url} has an invalid Content-Encoding gzip: {error}") from error
    if urlsplit(url).path.lower().endswith((".gz", ".gzip")) and not is_compressed_twice:
        decoded_path.unlink()
    else:
        decoded_path.replace(path)


def download_file(url: str, path: Path, idle_seconds: float) -> None:
    """Not every server answers range requests. Only an idle connection times out."""
    timeout = ClientTimeout(total=None, sock_connect=idle_seconds, sock_read=idle_seconds)
    filesystem = open_location(url)[0]
    with convert_to_store_error(url):
        encoding = sync(filesystem.loop, _write_delimited_body, filesystem, url, path, timeout)
        if encoding == "gzip":
            _decode_body(url, path)
    if encoding is None:
        raise UnsupportedTableError(
            f"{url} is served without Content-Length or chunked encoding, so a truncated response "
            "cannot be detected; configure the server to send one of them, or download the file"
        )
    with path.open("rb") as file:
        if file.read(1024).lstrip().lower().startswith((b"<!doctype", b"<html", b"<pre", b"<a ")):
            raise UnsupportedTableError(
                f"{url} is an HTML page, not a table; write the URL of each file of the table on "
                "one line of a file NAME.urls, and pass that file"
            )


def parse_url_list(text: str, location: str) -> list[str]:
    """Return the URL of each line of text. A relative one is resolved against location."""
    line_numbers: dict[str, int] = {}
    for number, line in enumerate(map(str.strip, text.splitlines()), 1):
        if not line or line.startswith("#"):
            continue
        try:
            url = urljoin(location, line)
        except ValueError:
            url = ""
        if not is_http_url(url):
            raise InputError(f"{location}, line {number}: {line[:200]!r} is not an HTTP URL")
        if (first_number := line_numbers.setdefault(url, number)) != number:
            raise InputError(f"{location}, line {number}: the URL is also on line {first_number}")
    return list(line_numbers)
