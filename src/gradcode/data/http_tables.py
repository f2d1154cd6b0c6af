"""Lists and downloads the files of a table at an HTTP URL."""

import re
from collections.abc import Callable, Iterator
from html.parser import HTMLParser
from http import HTTPStatus
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote, unquote, urldefrag, urljoin, urlsplit

import fsspec
from aiohttp import ClientPayloadError, ClientResponse, ClientResponseError, ClientTimeout
from fsspec.asyn import sync

from gradcode.data.table_logs import iterate_log_directories

Result = TypeVar("Result")
# A server may answer every path with a page, so only links to these names count as a log's files.
_LOG_FILE_NAME = re.compile(
    r"\d{20}\..*|hoodie\.properties|.*\.metadata\.json(\.gz)?|(snapshot-)?\d+(\.compact)?"
)
_SEAWEEDFS_NEXT_PAGE = re.compile(r"\?limit=\d+&lastFileName=")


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


async def _read_links(filesystem: Any, page_url: str) -> list[str]:
    """fsspec's listing omits unquoted links, and relative ones that start with "http"."""
    parser, session = _LinkParser(), await filesystem.set_session()
    async with session.get(page_url) as response:
        if response.status == HTTPStatus.NOT_FOUND:
            raise FileNotFoundError(page_url)
        response.raise_for_status()
        if response.headers.get("Content-Type", "text/html").startswith("text/html"):
            parser.feed(await response.text(errors="ignore"))
    return parser.links


def _resolve_link(parent: str, link: str) -> str | None:
    """Return link relative to parent, however either is percent-encoded, or None if outside it."""
    path, separator, query = urldefrag(urljoin(parent, link.strip())).url.partition("?")
    parts, parent_parts = path.split("/"), parent.split("/")[:-1]
    if list(map(unquote, parts[: len(parent_parts)])) != list(map(unquote, parent_parts)):
        return None
    return "/".join(parts[len(parent_parts) :]) + separator + query


def _parse_page(parent: str, links: list[str]) -> tuple[set[str], set[str]]:
    """Return the URLs of the entries of parent, and those of parent itself with a query."""
    entries, query_urls = list[str](), set[str]()
    for link in links:
        if entries and (match := _SEAWEEDFS_NEXT_PAGE.search(link)):
            # SeaweedFS does not escape "&", "+", "#" or ";" in this link, and ignores the rest.
            last_name = unquote(entries[-1].rstrip("/").rpartition("/")[2])
            query_urls.add(parent + match[0] + quote(last_name))
        elif relative_url := _resolve_link(parent, link):
            path, _, query = relative_url.partition("?")
            if path:
                entries.append(parent + (path if path.endswith("/") else relative_url))
            elif query:
                query_urls.add(urldefrag(urljoin(parent, link.strip())).url)
    return set(entries), query_urls


def _iterate_file_urls(filesystem: Any, directory_url: str) -> Iterator[str]:
    """A link to the directory with a query may sort the listing or name its next page."""
    parent, entries = urljoin(directory_url, "./"), set[str]()
    pages = [(directory_url, set[str]())]  # With the entries of the page that links to it.
    page_urls = {directory_url}
    for page_url, previous_entries in pages:
        links = sync(filesystem.loop, _read_links, filesystem, page_url)
        page_entries, query_urls = _parse_page(parent, links)
        if page_entries and page_entries != previous_entries:
            pages += [(url, page_entries) for url in sorted(query_urls - page_urls)]
            page_urls |= query_urls
        entries |= page_entries
    for url in sorted(entries):
        yield from _iterate_file_urls(filesystem, url) if url.endswith("/") else [url]


def list_urls(directory_url: str, idle_seconds: float) -> list[str]:
    """Return the files below directory_url, or directory_url itself if it links to none."""
    filesystem = _open_filesystem(idle_seconds)
    urls = _confirm_result(lambda: set(_iterate_file_urls(filesystem, directory_url)))
    return sorted(urls) or [directory_url]


def list_log_paths(directory_url: str, idle_seconds: float) -> list[str]:
    """Return the paths of the log files of a table that contains directory_url."""
    filesystem, parts, paths = _open_filesystem(idle_seconds), urlsplit(directory_url), []
    for directory in iterate_log_directories(parts.netloc + parts.path.rstrip("/")):
        log_url = f"{parts.scheme}://{directory}/"
        try:
            links = sync(filesystem.loop, _read_links, filesystem, log_url)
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
