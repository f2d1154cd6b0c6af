"""The read-only HTTP endpoints of a coordinator: status page, metrics and health."""

import asyncio
import math
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import TYPE_CHECKING

import msgspec
from aiohttp import web
from prometheus_client.exposition import CONTENT_TYPE_PLAIN_0_0_4

from gradcode.errors import GradcodeError
from gradcode.monitoring.history import History, list_resume_times
from gradcode.monitoring.local_progress import LocalProgress, LocalProgressReader
from gradcode.monitoring.metrics import render_metrics
from gradcode.monitoring.report import render_page
from gradcode.schema.cluster import CoordinatorAddress
from gradcode.schema.records import VersionRecord
from gradcode.schema.status import ClusterStatus, CoordinatorStatus
from gradcode.transport.http import serve_http

if TYPE_CHECKING:
    from gradcode.nodes.coordinator.node import Coordinator

# Bounds the load that any number of readers can put on the leader.
CACHE_SECONDS = 1.0
STATUS_TIMEOUT_SECONDS = 3.0
READ_BATCH_SIZE = 256
READER_TIMEOUT_SECONDS = 5.0


def format_status_url(address: CoordinatorAddress) -> str:
    host = f"[{address.host}]" if ":" in address.host else address.host
    return f"http://{host}:{address.status_port}/"


class StatusEndpoints:
    def __init__(self, coordinator: "Coordinator") -> None:
        self._coordinator = coordinator
        self._lock = asyncio.Lock()
        self._expiry_time = -math.inf
        self._status: ClusterStatus | None = None
        self._progress_reader = LocalProgressReader(coordinator.replica)
        self._refreshed_at = -math.inf  # By the script of an open page.
        self._error: str | None = None
        self._page: str | None = None
        self._metrics: bytes | None = None
        self._job_id: str | None = None
        self._history = History()

    async def _refresh_cache(self) -> None:
        async with self._lock:
            if time.monotonic() < self._expiry_time:
                return
            try:
                async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                    status = await self._coordinator.fetch_status()
            except (GradcodeError, TimeoutError) as error:
                self._status = None
                self._error = str(error) or f"No reply within {STATUS_TIMEOUT_SECONDS:g} s"
            else:
                await self._extend_history(status)
                self._status, self._error = status, None
            self._page = self._metrics = None
            self._expiry_time = time.monotonic() + CACHE_SECONDS

    async def _extend_history(self, status: ClusterStatus) -> None:
        """Read the local records that are new, up to the version that the leader calls saved."""
        job_id = status.job.spec.job_id if status.job else None
        if job_id != self._job_id:
            self._job_id, self._history = job_id, History()
        replica = self._coordinator.replica
        if job_id is None or (head := replica.get_local_head(job_id)) is None:
            return
        last_version = min(head.index, status.saved_version)
        resume_times = list_resume_times(status)
        for first in range(self._history.version_count + 1, last_version + 1, READ_BATCH_SIZE):
            last = min(first + READ_BATCH_SIZE - 1, last_version)
            for entry in await replica.read_entries(job_id, first, last):
                record = msgspec.msgpack.decode(entry.body, type=VersionRecord)
                self._history.append_record(record, resume_times)
            await asyncio.sleep(0)

    async def _read_local_progress(self) -> LocalProgress | None:
        """The page must answer while the local disk fails or hangs."""
        try:
            async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                return await self._progress_reader.read_progress()
        except (GradcodeError, OSError):
            return None

    def _list_status_urls(self) -> dict[str, str]:
        credentials = self._coordinator.credentials
        return {
            address.name: format_status_url(address)
            for address in credentials.cluster.coordinators
            if address.name != credentials.identity.name
        }

    def _list_coordinators(self) -> list[CoordinatorStatus]:
        """A coordinator that reaches no peer has no role, even before it notices that."""
        coordinators = self._coordinator.replica.list_coordinators()
        if len(reachable := [item for item in coordinators if item.state != "unreachable"]) == 1:
            reachable[0].state = "leaderless"
        return coordinators

    async def handle_readers(self, request: web.Request) -> web.Response:
        """`train` keeps its cluster up until an open page has shown the verdict."""
        return web.json_response(time.monotonic() - self._refreshed_at < READER_TIMEOUT_SECONDS)

    async def handle_page(self, request: web.Request) -> web.Response:
        if "refresh" in request.query:
            self._refreshed_at = time.monotonic()
        await self._refresh_cache()
        async with self._lock:
            if self._page is None:
                # A large fleet takes tens of milliseconds, which would delay the leader's steps.
                self._page = await asyncio.to_thread(
                    render_page,
                    self._status,
                    self._history if self._status else History(),  # It ends at the last view.
                    served_by=self._coordinator.credentials.identity.name,
                    error=self._error,
                    status_urls=self._list_status_urls(),
                    local_progress=None if self._status else await self._read_local_progress(),
                    coordinators=() if self._status else self._list_coordinators(),
                )
        return web.Response(
            text=self._page,
            content_type="text/html",
            status=200 if self._status else 503,
            headers={"Cache-Control": "no-store"},
        )

    async def handle_status(self, request: web.Request) -> web.Response:
        await self._refresh_cache()
        if self._status is None:
            return web.json_response({"error": self._error}, status=503)
        return web.Response(body=msgspec.json.encode(self._status), content_type="application/json")

    async def handle_metrics(self, request: web.Request) -> web.Response:
        await self._refresh_cache()
        self._metrics = self._metrics or render_metrics(
            self._status,
            self._history,
            is_leader=self._coordinator.is_leader,
            is_ready=self._coordinator.replica.is_ready,
        )
        return web.Response(body=self._metrics, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})

    async def handle_health(self, request: web.Request) -> web.Response:
        coordinator, check = self._coordinator, request.match_info["check"]
        is_healthy, reason = True, coordinator.replica.state
        if check == "leader":
            is_healthy = coordinator.is_leader
        elif check == "ready" and (is_healthy := coordinator.replica.is_ready):
            await self._refresh_cache()
            is_healthy, reason = self._status is not None, self._error or reason
        body = {"healthy": is_healthy, "is_leader": coordinator.is_leader, "reason": reason}
        return web.json_response(body, status=200 if is_healthy else 503)


@asynccontextmanager
async def serve_status_page(coordinator: "Coordinator") -> AsyncIterator[None]:
    """Serve plain HTTP on the coordinator's status_host and status_port."""
    endpoints = StatusEndpoints(coordinator)
    application = web.Application()
    application.router.add_get("/", endpoints.handle_page)
    application.router.add_get("/status.json", endpoints.handle_status)
    application.router.add_get("/has-readers", endpoints.handle_readers)
    application.router.add_get("/metrics", endpoints.handle_metrics)
    application.router.add_get("/health/{check:live|ready|leader}", endpoints.handle_health)
    credentials = coordinator.credentials
    port = credentials.cluster.get_coordinator(credentials.identity.name).status_port
    async with serve_http(application, (coordinator.status_host, port)):
        yield
