"""Lets an open status page show the verdict before `train` stops its cluster."""

import time
from collections.abc import Iterable
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from urllib.parse import urlsplit

from gradcode.client import Client, ClusterUnavailable
from gradcode.schema.status import ClusterStatus

REQUEST_TIMEOUT_SECONDS = 1.0
VERDICT_TIMEOUT_SECONDS, POLL_SECONDS = 10.0, 0.2
# A page refreshes every 2 s, from a status that is up to 1 s old.
REFRESH_SECONDS = 3.5


def wait_for_page_readers(client: Client, status_urls: Iterable[str], timeout: float) -> None:
    """Return at once unless a browser shows one of status_urls, and within timeout seconds."""
    if not any(map(_has_readers, status_urls)):
        return
    deadline = time.monotonic() + min(VERDICT_TIMEOUT_SECONDS, timeout - REFRESH_SECONDS)
    with suppress(ClusterUnavailable):
        while not _has_verdict(client.get_status()) and time.monotonic() < deadline:
            time.sleep(POLL_SECONDS)
        time.sleep(min(REFRESH_SECONDS, timeout))


def _has_verdict(status: ClusterStatus) -> bool:
    return bool(status.quality_gate or (status.job and status.job.state != "finished"))


def _has_readers(status_url: str) -> bool:
    connection = HTTPConnection(urlsplit(status_url).netloc, timeout=REQUEST_TIMEOUT_SECONDS)
    with suppress(OSError, HTTPException), closing(connection):
        connection.request("GET", "/has-readers")
        return connection.getresponse().read() == b"true"
    return False
