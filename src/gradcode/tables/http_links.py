"""Decides which links of an HTTP listing name its entries and its further pages.

A directory is a URL that ends with "/". It may have a user and a password, which its links lack.
"""

import re
from urllib.parse import quote, unquote, urldefrag, urljoin, urlsplit

_SEAWEEDFS_NEXT_PAGE = re.compile(r"\?limit=\d+&lastFileName=")
_DEFAULT_PORT = re.compile(r":(80|443)$")
_SCHEME_PORTS = {"http": 80, "https": 443}


def _get_host(url: str) -> str:
    """A server behind a proxy may link to itself with another scheme."""
    return _DEFAULT_PORT.sub("", urlsplit(url).netloc.rpartition("@")[2].lower())


def _get_origin(url: str) -> tuple[str, str | None, int | None]:
    parts = urlsplit(url)
    return parts.scheme, parts.hostname, parts.port or _SCHEME_PORTS.get(parts.scheme)


def _decode_path(url: str) -> tuple[str, ...]:
    return tuple(map(unquote, urlsplit(url).path.removesuffix("/").split("/")))


def normalize_directory(directory: str) -> tuple[str, ...]:
    return _get_host(directory), *_decode_path(directory)


def get_relative_url(directory: str, url: str) -> str | None:
    """Return url relative to directory, however either is encoded, or None if it is outside."""
    prefix, parts = normalize_directory(directory), urlsplit(url)
    if normalize_directory(url)[: len(prefix)] != prefix:
        return None
    path = "/".join(parts.path.split("/")[len(prefix) - 1 :])
    return f"{path}?{parts.query}" if parts.query and not path.endswith("/") else path


def apply_redirect(directory: str, final_url: str) -> str:
    """Return the directory that final_url names. Only the same origin gets the password."""
    parts, final_parts = urlsplit(directory), urlsplit(final_url)
    if not final_parts.path.endswith("/"):
        return directory
    is_same_origin = _get_origin(directory) == _get_origin(final_url)
    netloc = parts.netloc if is_same_origin else final_parts.netloc
    return f"{final_parts.scheme}://{netloc}{final_parts.path}"


def parse_links(directory: str, links: list[str]) -> tuple[set[str], set[str]]:
    """Return the entries, relative to directory, and the URLs of directory itself with a query."""
    entries, query_urls = list[str](), set[str]()
    for link in links:
        url = urldefrag(urljoin(directory, link.strip())).url
        if entries and (match := _SEAWEEDFS_NEXT_PAGE.search(link)):
            # SeaweedFS does not escape "&", "+", "#" or ";" in this link, and ignores the rest.
            last_name = unquote(entries[-1].rstrip("/").rpartition("/")[2])
            query_urls.add(directory + match[0] + quote(last_name))
        elif _decode_path(url) == _decode_path(directory):
            # The link may have the server's internal host name.
            path, _, query = url.partition("?")
            page = directory if path.endswith("/") else directory.removesuffix("/")
            query_urls.update([f"{page}?{query}"] if query else [])
        elif relative_url := get_relative_url(directory, url):
            entries.append(relative_url)
    return set(entries), query_urls
