"""Lists and downloads the files of a table at an HTTP URL."""

import re
from collections.abc import Callable
from html.parser import HTMLParser
from http import HTTPStatus
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urljoin, urlsplit

import fsspec
from aiohttp import ClientPayloadError, ClientResponse, ClientResponseError, ClientTimeout
from fsspec.asyn import sync

from gradcode.tables.http_links import (
    apply_redirect,
    get_relative_url,
    normalize_directory,
    parse_links,
)
from gradcode.tables.table_logs import iterate_log_directories

Result = TypeVar("Result")
# A server may answer every path with a page, so only links to these names count as a log's files.
_LOG_FILE_NAME = re.compile(
    r"\d{20}\..*|hoodie\.properties|.*\.metadata\.json(\.gz)?|(snapshot-)?\d+(\.compact)?"
)


class _CheckedResponse(ClientResponse):
    """aiohttp takes a connection reset for the end of a body that has no declared length."""

    undelimited_count = 0  # Of the responses whose body ends only with their connection.

    async def start(self, connection: Any) -> ClientResponse:
        protocol, errors = connection.protocol, list[BaseException]()
        notify_protocol = protocol.connection_lost

        def fail_body(error: BaseException | None) -> None:
            if error and self.content is None:
                errors.append(error)
            elif error and not self.content.is_eof():
                self.content.set_exception(ClientPayloadError(f"incomplete response: {error}"))
            notify_protocol(error)

        def restore_protocol() -> None:
            protocol.connection_lost = notify_protocol

        protocol.connection_lost = fail_body
        connection.add_callback(restore_protocol)
        await super().start(connection)
        if errors:
            raise ClientPayloadError(f"incomplete response: {errors[0]}")
        is_chunked = "chunked" in self.headers.get("Transfer-Encoding", "").lower()
        _CheckedResponse.undelimited_count += self.content_length is None and not is_chunked
        return self


def _confirm_result(run_requests: Callable[[], Result]) -> Result:
    """A server that dies also ends a body without a length, so such a body is requested twice."""
    count, result = _CheckedResponse.undelimited_count, run_requests()
    if _CheckedResponse.undelimited_count != count and run_requests() != result:
        raise ClientPayloadError("two responses without a Content-Length differ in length")
    return result


def _open_filesystem(idle_seconds: float) -> Any:
    timeout = ClientTimeout(total=None, sock_connect=idle_seconds, sock_read=idle_seconds)
    options = {"timeout": timeout, "response_class": _CheckedResponse}
    return fsspec.filesystem("http", client_kwargs=options)


class _LinkParser(HTMLParser):
    def __init__(self) -> None:
        super().__init__()
        self.links: list[str] = []

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        self.links += [value for name, value in attrs if (tag, name) == ("a", "href") and value]


async def _read_page(filesystem: Any, page_url: str) -> tuple[list[str], str | None]:
    """Return the links of page_url, and the URL that it redirects to.

    fsspec's listing omits unquoted links, and relative ones that start with "http".
    """
    parser, session = _LinkParser(), await filesystem.set_session()
    async with session.get(page_url) as response:
        if response.status == HTTPStatus.NOT_FOUND:
            raise FileNotFoundError(page_url)
        response.raise_for_status()
        if response.headers.get("Content-Type", "text/html").startswith("text/html"):
            parser.feed(await response.text(errors="ignore"))
    return parser.links, str(response.url) if response.history else None


def _read_directory(filesystem: Any, directory_url: str, is_root: bool) -> tuple[str, set[str]]:
    """Return the URL at which to request the directory's entries, and those relative to it.

    A link to the directory with a query may sort the listing or name its next page.
    """
    parent, entries = urljoin(directory_url, "./"), set[str]()
    pages = [(directory_url, set[str]())]  # With the entries of the page that links to it.
    page_urls, listed_parent, is_signed = {directory_url}, parent, False
    for page_url, previous_entries in pages:
        links, final_url = sync(filesystem.loop, _read_page, filesystem, page_url)
        if final_url and page_url == directory_url:
            parent, is_signed = apply_redirect(parent, final_url), bool(urlsplit(final_url).query)
        page_entries, query_urls = parse_links(parent, links)
        if page_entries and page_entries != previous_entries:
            pages += [(url, page_entries) for url in sorted(query_urls - page_urls)]
            page_urls |= query_urls
        entries |= page_entries
    if get_relative_url(parent, listed_parent):  # An ancestor also lists other directories.
        urls = (get_relative_url(listed_parent, parent + entry) for entry in entries)
        # If the table has moved to the ancestor, the URL of each entry redirects too.
        return listed_parent, set(filter(None, urls)) or (entries if is_root else set())
    # Each entry needs its own signature, which only its own redirect has.
    return listed_parent if is_signed else parent, entries


def _find_files(filesystem: Any, root_url: str) -> dict[str, str]:
    files = dict[str, str]()
    directories = [(urljoin(root_url, "./"), root_url, set[object]())]
    for name, url, ancestor_keys in directories:
        parent, entries = _read_directory(filesystem, url, is_root=not ancestor_keys)
        if (key := normalize_directory(parent)) in ancestor_keys:
            continue
        for entry in sorted(entries):
            if entry.endswith("/"):
                directories.append((name + entry, parent + entry, ancestor_keys | {key}))
            else:
                files[name + entry] = parent + entry
    return files


def list_urls(directory_url: str, idle_seconds: float) -> dict[str, str]:
    """Return the files below directory_url, or directory_url itself if it links to none.

    A key is a file's URL below directory_url, and its value is that URL after redirects.
    """
    filesystem = _open_filesystem(idle_seconds)
    urls = _confirm_result(lambda: _find_files(filesystem, directory_url))
    return dict(sorted(urls.items())) or {directory_url: directory_url}


def list_log_paths(directory_url: str, idle_seconds: float) -> list[str]:
    """Return the paths of the log files of a table that contains directory_url."""
    filesystem, parts, paths = _open_filesystem(idle_seconds), urlsplit(directory_url), []
    for directory in iterate_log_directories(parts.netloc + parts.path.rstrip("/")):
        log_url = f"{parts.scheme}://{directory}/"
        try:
            links, _ = sync(filesystem.loop, _read_page, filesystem, log_url)
        except FileNotFoundError:
            continue
        except ClientResponseError as error:
            if error.status >= 500 or error.status == HTTPStatus.TOO_MANY_REQUESTS:
                raise
            continue  # A policy may cover only directory_url.
        paths += [urlsplit(urljoin(log_url, link.strip())).path for link in links]
    return [path for path in paths if _LOG_FILE_NAME.fullmatch(path.rpartition("/")[2])]


async def _check_remaining_bytes(filesystem: Any, url: str, size: int) -> None:
    """A proxy may end every body at one byte, but a range response names the size of the file."""
    session = await filesystem.set_session()
    headers = {"Range": f"bytes={size}-", "Accept-Encoding": "identity"}
    async with session.get(url, headers=headers) as response:
        total = response.headers.get("Content-Range", "").rpartition("/")[2]
        is_encoded = response.headers.get("Content-Encoding", "identity") != "identity"
        if total.isdecimal() and int(total) > size and not is_encoded:
            raise ClientPayloadError(f"incomplete response: {size} of {total} bytes")


def download_file(url: str, path: Path, idle_seconds: float) -> None:
    """Not every server answers range requests. Only an idle connection times out."""

    def write_copy() -> int:
        filesystem.get_file(url, str(path))
        return path.stat().st_size

    filesystem, count = _open_filesystem(idle_seconds), _CheckedResponse.undelimited_count
    size = _confirm_result(write_copy)
    if _CheckedResponse.undelimited_count != count:
        sync(filesystem.loop, _check_remaining_bytes, filesystem, url, size)
