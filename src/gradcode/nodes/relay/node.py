"""The relay process: connections and a blob cache around protocol.relay_core."""

import asyncio
import time
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.common.parallel import get_core_count
from gradcode.errors import GradcodeError
from gradcode.nodes.chunk_feed import ChunkFeed
from gradcode.nodes.downloads import MAX_REQUEST_DIGESTS, BlobCache
from gradcode.nodes.links import CoordinatorLinks
from gradcode.nodes.probe import RELEASE_DIGEST
from gradcode.nodes.relay.block_server import BlockServer, create_block_server
from gradcode.nodes.relay.root_links import RootLinks
from gradcode.nodes.runtime import NodeEnvironment
from gradcode.pki.credentials import Credentials
from gradcode.protocol.channels import RelayInput
from gradcode.protocol.environment import Environment
from gradcode.protocol.messages import (
    HOSTED_RELAY_SUFFIX,
    PROTOCOL_VERSION,
    Blob,
    BlobRequest,
    BlockRequest,
    Denylist,
    Dismissal,
    Hello,
    JobOffer,
    Message,
    Part,
    RelayOrder,
    RelayPlan,
    Round,
    SliceSum,
    Subscription,
    UpdateChunk,
)
from gradcode.protocol.relay.core import RelayCore
from gradcode.schema.job import JobSpec
from gradcode.transport.connection import Connection, FrameLimits, listen

WORKER_LIMITS = FrameLimits(32 << 10, max_payload_size=16 << 20, max_frames_per_second=2000)
MAX_WORKER_QUEUE_BYTES = 256 << 20
CACHE_BYTES = 256 << 20
# Receipts only time hedges, and each costs the leader a frame, so large sites batch them longer.
RECEIPT_DELAY_SECONDS, RECEIPT_DELAY_PER_WORKER, MAX_RECEIPT_DELAY_SECONDS = 0.005, 0.00025, 0.05
REQUEST_RETRY_SECONDS = 1.0
DOWNLOAD_EXPIRY_SECONDS = 30.0
MAX_PENDING_DOWNLOADS = 4 * MAX_REQUEST_DIGESTS  # For each worker.
MAX_DECODER_THREADS = 4
MAX_UNUSED_CONNECTIONS = 2  # For each identity: those of a worker and of its hosted relay.


@dataclass
class PendingDownload:
    created_at: float
    requested_at: float = float("-inf")
    waiters: set[Connection] = field(default_factory=set)


class Relay:
    def __init__(
        self,
        credentials: Credentials,
        *,
        listen_host: str = "0.0.0.0",
        port: int = 0,
        advertise_host: str | None = None,
    ) -> None:
        self.credentials = credentials
        self._listen_address = (listen_host, port)
        self._advertise_host = advertise_host or ""
        self._core: RelayCore | None = None
        self._cache = BlobCache(CACHE_BYTES)
        self._block_server: BlockServer | None = None
        self._chunk_feed = ChunkFeed(self._send_chunk)
        self._downloads: dict[str, PendingDownload] = {}
        self._workers: dict[str, Connection] = {}
        self._children: dict[str, Connection] = {}  # The relays that send their sums here.
        self._unused: dict[str, list[Connection]] = {}  # Without a frame so far.
        self._root_links = RootLinks(credentials)
        self._awaited: dict[Connection, set[str]] = {}
        self._denied_names: frozenset[str] = frozenset()
        self._readmission_count = 0
        self._is_receipt_scheduled = False

    def create_core(self, environment: Environment, spec: JobSpec) -> RelayCore:
        return RelayCore(environment, spec)

    def send_blob(self, connection: Connection, header: Blob | UpdateChunk, data: Buffer) -> None:
        connection.send(header, data)

    async def run(self) -> None:
        thread_count = min(get_core_count(), MAX_DECODER_THREADS)
        self._environment = NodeEnvironment(
            self.credentials, self._send_frame, {"coding": thread_count}
        )
        listener = await listen(
            self.credentials, *self._listen_address, RelayInput, self, WORKER_LIMITS
        )
        hello = Hello(PROTOCOL_VERSION, self._advertise_host, listener.port, RELEASE_DIGEST)
        self._coordinators = CoordinatorLinks(
            self.credentials, hello, self._handle_leader_frame, (Dismissal, Denylist)
        )
        try:
            while not self._environment.failure.done():
                await asyncio.wait([self._environment.failure], timeout=DOWNLOAD_EXPIRY_SECONDS)
                for digest, download in list(self._downloads.items()):
                    if time.monotonic() - download.created_at > DOWNLOAD_EXPIRY_SECONDS:
                        self._finish_download(digest, None)
            await self._environment.failure
        finally:
            listener.close()
            self._coordinators.close()
            self._replace_block_server(None)
            self._root_links.close()
            for connection in self._awaited:
                connection.close()
            self._environment.close()

    def handle_open(self, connection: Connection) -> None:
        peer = connection.peer
        if peer.role not in ("worker", "relay") or peer.name in self._denied_names:
            connection.close()
            return
        connection.max_queued_bytes = MAX_WORKER_QUEUE_BYTES
        self._awaited[connection] = set()
        unused = self._unused.setdefault(peer.name, [])
        unused.append(connection)
        if len(unused) > MAX_UNUSED_CONNECTIONS:
            unused.pop(0).close()

    def handle_close(self, connection: Connection) -> None:
        for digest in self._awaited.pop(connection, ()):
            self._downloads[digest].waiters.discard(connection)
            if not self._downloads[digest].waiters:
                del self._downloads[digest]
        self._remove_unused(connection)
        for connections in (self._workers, self._children):
            if connections.get(connection.peer.name) is connection:
                del connections[connection.peer.name]

    def handle_frame(
        self, connection: Connection, message: RelayInput, payload: Buffer, wire_size: int
    ) -> None:
        if self._remove_unused(connection):
            self._register_connection(connection, isinstance(message, SliceSum))
        if isinstance(message, SliceSum) != (connection.peer.role == "relay"):
            connection.close(f"a {connection.peer.role} may not send {type(message).__name__}")
        elif isinstance(message, BlobRequest):
            self._serve_blobs(connection, message)
        elif self._block_server and isinstance(message, BlockRequest):
            self._block_server.handle_request(connection, message.digest)
        elif isinstance(message, Subscription):
            self._chunk_feed.add_subscription(connection.peer.name, message)
        elif self._core and isinstance(message, Part):
            self._core.handle_part(connection.peer, message, payload)
        elif self._core and isinstance(message, SliceSum):
            self._core.merger.handle_input(connection.peer, message, payload)

    def _remove_unused(self, connection: Connection) -> bool:
        unused = self._unused.get(connection.peer.name, [])
        if is_unused := connection in unused:
            unused.remove(connection)
            if not unused:
                del self._unused[connection.peer.name]
        return is_unused

    def _register_connection(self, connection: Connection, is_child: bool) -> None:
        """Only the first frame distinguishes a hosted relay from its worker."""
        if is_child and connection.peer.role == "worker":
            name = connection.peer.name + HOSTED_RELAY_SUFFIX
            connection.peer = replace(connection.peer, name=name, role="relay")
        connections = self._children if connection.peer.role == "relay" else self._workers
        if previous := connections.get(connection.peer.name):
            previous.close()
        connections[connection.peer.name] = connection

    def _send_frame(self, name: str, message: Message, payload: Buffer) -> None:
        if link := self._root_links.by_name.get(name):
            link.send(message, payload)
        else:
            self._coordinators.send_frame(name, message, payload)

    def _send_chunk(self, name: str, header: UpdateChunk, chunk: Buffer) -> None:
        if connection := self._workers.get(name):
            self.send_blob(connection, header, chunk)

    def _schedule_receipts(self, core: RelayCore) -> None:
        def send_receipts() -> None:
            self._is_receipt_scheduled = False
            core.send_receipts()

        if not self._is_receipt_scheduled:
            self._is_receipt_scheduled = True
            delay = max(RECEIPT_DELAY_SECONDS, RECEIPT_DELAY_PER_WORKER * len(self._workers))
            delay = min(delay, MAX_RECEIPT_DELAY_SECONDS)
            run_event = partial(self._environment.run_event, send_receipts)
            asyncio.get_running_loop().call_later(delay, run_event)

    def _handle_leader_frame(self, name: str, message: Message, payload: Buffer) -> None:
        match message:
            case _ if self._core and isinstance(message, RelayOrder):
                if isinstance(message, RelayPlan):
                    self._root_links.handle_plan(message)
                elif isinstance(message, Round):
                    self._chunk_feed.record_group(message.group, message.workers)
                self._core.handle_message(message)
            case UpdateChunk():
                self._chunk_feed.add_chunk(message, payload)
            case Blob():
                self._finish_download(message.digest, payload if message.found else None)
            case JobOffer():
                spec, previous = message.spec, self._core
                self._core = self.create_core(self._environment, spec) if spec else None
                if self._core:
                    self._core.resend_traces(previous)
                    self._core.request_receipts = partial(self._schedule_receipts, self._core)
                    self._core.merger.is_root_down = self._root_links.is_down
                self._replace_block_server(spec)
                self._chunk_feed.clear_chunks()
                self._root_links.close()
            case Denylist() if message.readmission_count >= self._readmission_count:
                if message.readmission_count > self._readmission_count:
                    self._denied_names = frozenset()
                self._readmission_count = message.readmission_count
                self._denied_names |= set(message.names)
                for connection in self._awaited:
                    if connection.peer.name in self._denied_names:
                        connection.close()
            case Dismissal():
                self._environment.fail(GradcodeError(f"this relay is {message.reason}"))

    def _replace_block_server(self, spec: JobSpec | None) -> None:
        """Only a hosted relay reads the dataset; a dedicated one gets no secrets of its URL."""
        if self._block_server:
            self._block_server.close()
            self._block_server = None
        if spec and self.credentials.identity.role == "worker":
            self._block_server = create_block_server(spec.inputs, self.send_blob)

    def _serve_blobs(self, connection: Connection, request: BlobRequest) -> None:
        now, awaited, missing = time.monotonic(), self._awaited[connection], []
        for digest in request.digests[:MAX_REQUEST_DIGESTS]:
            if (data := self._cache.get_blob(digest)) is not None:
                self.send_blob(connection, Blob(digest), data)
            elif len(awaited) < MAX_PENDING_DOWNLOADS and len(digest) == 64:
                download = self._downloads.setdefault(digest, PendingDownload(now))
                download.waiters.add(connection)
                awaited.add(digest)
                if now - download.requested_at > REQUEST_RETRY_SECONDS:
                    download.requested_at = now
                    missing.append(digest)
        if missing:
            self._coordinators.send_to_leader(BlobRequest(tuple(missing)))

    def _finish_download(self, digest: str, data: Buffer | None) -> None:
        if data is not None:
            self._cache.add_blob(digest, data)
        if download := self._downloads.pop(digest, None):
            for connection in download.waiters:
                self._awaited[connection].discard(digest)
                if data is not None:
                    self.send_blob(connection, Blob(digest), data)
