"""Downloads the files of a table at an HTTP URL, and parses lists of such URLs."""

from http import HTTPStatus
from pathlib import Path
from typing import Any
from urllib.parse import urljoin

import fsspec
from aiohttp import ClientTimeout
from fsspec.asyn import sync

from gradcode.errors import InputError, UnsupportedTableError
from gradcode.stores.blobs import convert_to_store_error, is_http_url


async def _write_delimited_body(filesystem: Any, url: str, path: Path) -> bool:
    """Return False if only the end of the connection would mark the end of the body."""
    session = await filesystem.set_session()
    async with session.get(filesystem.encode_url(url)) as response:
        if response.status == HTTPStatus.NOT_FOUND:
            raise FileNotFoundError(url)
        response.raise_for_status()
        is_chunked = response.headers.get("Transfer-Encoding", "").lower().endswith("chunked")
        if response.content_length is None and not is_chunked:
            return False
        with path.open("wb") as file:
            async for data in response.content.iter_any():
                file.write(data)
    return True


def download_file(url: str, path: Path, idle_seconds: float) -> None:
    """Not every server answers range requests. Only an idle connection times out."""
    timeout = ClientTimeout(total=None, sock_connect=idle_seconds, sock_read=idle_seconds)
    filesystem = fsspec.filesystem("http", client_kwargs={"timeout": timeout})
    with convert_to_store_error(url):
        is_delimited = sync(filesystem.loop, _write_delimited_body, filesystem, url, path)
    if not is_delimited:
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
