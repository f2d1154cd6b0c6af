"""The HTTPS server through which the other replicas read and write. Coordinators only."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from gradcode.errors import GradcodeError
from gradcode.pki.credentials import Credentials
from gradcode.pki.signed_ca_file import sign_ca_file
from gradcode.storage.copier import BATCH_SIZE, Copier
from gradcode.storage.entry import (
    DIGEST_PATTERN,
    MAX_NOTE_SIZE,
    Entry,
    LeadershipLost,
    Unavailable,
)
from gradcode.storage.etcd_streams import has_stream_backlog
from gradcode.storage.files import check_chunks
from gradcode.storage.link import LinkMonitor, write_probe_blob
from gradcode.storage.membership import Membership
from gradcode.storage.messages import (
    PATH_PREFIX,
    PROBE_PATH,
    BlobUpload,
    EntryRange,
    EntryWrite,
    Fence,
    Health,
    HolderRequest,
    Inventory,
    NoteWrite,
    Status,
)
from gradcode.storage.peers import READ_BUFFER_SIZE, Traffic
from gradcode.storage.retention import inspect_store
from gradcode.storage.store import LocalStore
from gradcode.storage.upload import StorageListener
from gradcode.transport.http import limit_connections

logger = logging.getLogger(__name__)

MAX_CALL_SIZE = MAX_NOTE_SIZE + (1 << 16)
UPLOAD_IDLE_TIMEOUT_S = 30.0


class StorageServer:
    def __init__(
        self,
        credentials: Credentials,
        store: LocalStore,
        copier: Copier,
        membership: Membership,
        traffic: Traffic,
        link_monitor: LinkMonitor,
        get_health: Callable[[], Health | None],
    ) -> None:
        self._store = store
        self._copier = copier
        self._membership = membership
        self._traffic = traffic
        self._link_monitor = link_monitor
        self._get_health = get_health
        self._listener: StorageListener | None = None
        application = web.Application(middlewares=[self._guard], client_max_size=MAX_CALL_SIZE)
        calls: dict[str, tuple[Any, Callable[[Any], Awaitable[object]]]] = {
            "status": (None, self._get_status),
            "inventory": (None, self._get_inventory),
            "stream-backlog": (int, lambda port: asyncio.to_thread(has_stream_backlog, port)),
            "ca-file": (str, lambda nonce: asyncio.to_thread(sign_ca_file, credentials, nonce)),
            "entries": (EntryRange, self._read_entries),
            "stream": (str, copier.list_local_stream),
            "usages": (None, lambda _: inspect_store(store)),
            "unpinned": (list[str], store.find_unpinned),
            "pins": (int, lambda offset: store.list_pins(offset, BATCH_SIZE)),
            "promise": (Fence, self._promise_term),
            "blob": (BlobUpload, self._receive_blob),
            "holder": (HolderRequest, self._confirm_blob),
            "entry": (EntryWrite, self._write_entry),
            "note": (NoteWrite, self._write_note),
            "pin": (tuple[Fence, str, float], self._pin_blob),
        }
        limit_connections(application, is_anonymous=False)
        router = application.router
        for name, (argument_type, function) in calls.items():
            router.add_post(PATH_PREFIX + name, self._create_handler(argument_type, function))
        router.add_post(PATH_PREFIX + PROBE_PATH, self._receive_probe)
        digest = f"{{digest:{DIGEST_PATTERN}}}"
        router.add_get(f"{PATH_PREFIX}blobs/{digest}", self._send_blob)
        router.add_get(
            rf"{PATH_PREFIX}snapshots/{{stream}}/{{index:\d+}}/{digest}", self._send_snapshot
        )
        self._runner = web.AppRunner(
            application,
            access_log=None,
            shutdown_timeout=0.01,
            read_bufsize=READ_BUFFER_SIZE,
            keepalive_timeout=60,
        )

    async def start(self, credentials: Credentials, listen_ip: str) -> None:
        port = credentials.cluster.get_coordinator(credentials.identity.name).storage_port
        await self._runner.setup()
        context = credentials.create_server_context()
        assert self._runner.server is not None
        self._listener = StorageListener(context, listen_ip, port, self._runner.server)

    async def stop(self) -> None:
        if self._listener is not None:
            self._listener.close()
        await self._runner.cleanup()

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            return await handler(request)
        except (msgspec.DecodeError, ValueError) as error:
            return web.Response(status=HTTPStatus.BAD_REQUEST, text=str(error))
        except LeadershipLost as error:
            return web.Response(status=HTTPStatus.CONFLICT, text=str(error))
        except (GradcodeError, OSError) as error:
            return web.Response(status=HTTPStatus.SERVICE_UNAVAILABLE, text=str(error))

    def _create_reply(self, value: object) -> web.Response:
        body = msgspec.msgpack.encode(value)
        self._traffic.sent_bytes += len(body)
        return web.Response(body=body)

    def _create_handler(
        self, argument_type: Any, function: Callable[[Any], Awaitable[object]]
    ) -> Handler:
        decoder = msgspec.msgpack.Decoder(argument_type)

        async def handle(request: web.Request) -> web.Response:
            self._traffic.received_bytes += request.content_length or 0
            return self._create_reply(await function(decoder.decode(await request.read())))

        return handle

    async def _receive_probe(self, request: web.Request) -> web.Response:
        sender_name, _ = msgspec.msgpack.decode(await request.read(), type=tuple[str, bytes])
        self._membership.record_probe(sender_name)
        return web.Response(body=msgspec.msgpack.encode(None))

    async def _get_status(self, _: None) -> Status:
        return msgspec.structs.replace(self._membership.get_status(), health=self._get_health())

    async def _get_inventory(self, _: None) -> Inventory:
        return self._membership.get_inventory()

    async def _read_entries(self, request: EntryRange) -> dict[int, Entry]:
        last = min(request.last, request.first + BATCH_SIZE - 1)
        return await self._store.read_entries(msgspec.structs.replace(request, last=last))

    async def _promise_term(self, fence: Fence) -> Inventory:
        self._membership.get_ready_ledger()
        await self._store.promise_term(fence)
        return self._membership.get_inventory()

    async def _write_entry(self, request: EntryWrite) -> Entry | None:
        """Record a committed entry. Return the local head if it is further."""
        self._membership.get_ready_ledger()
        await self._copier.advance_log(request.fence, request.entry, request.uses_reserve)
        self._store.check_fence(request.fence)
        head = self._store.database.heads[request.entry.stream]
        return head if head.index > request.entry.index else None

    async def _write_note(self, request: NoteWrite) -> None:
        self._membership.get_ready_ledger()
        await self._store.merge_notes(request.fence, [request.note])

    async def _pin_blob(self, request: tuple[Fence, str, float]) -> None:
        self._membership.get_ready_ledger()
        fence, digest, used_at = request
        await self._store.add_pins(fence, {digest: used_at})

    async def _confirm_blob(self, request: HolderRequest) -> str:
        """Return the incarnation that holds a blob which this coordinator has computed itself."""
        if not self._membership.is_ready:
            raise web.HTTPGone(text="this replica is recovering")
        ledger = self._membership.get_ready_ledger()
        is_pending = (request.expiry.stream, request.entry_index) in self._store.pending_entries
        if await self._store.confirm_local_blob(request.digest, request.expiry):
            return ledger.incarnation
        if is_pending:
            raise Unavailable(f"blob {request.digest} is not written yet")
        raise web.HTTPGone(text=f"entry {request.entry_index} is not being computed here")

    async def _receive_blob(self, upload: BlobUpload) -> str:
        """Make a blob durable, and return the incarnation that holds it."""
        assert self._listener is not None
        digest, uploads = upload.digest, self._copier.uploads
        stream = await self._listener.acquire_stream(upload.stream_secret, upload.is_new_stream)
        ledger = self._membership.get_ready_ledger()
        self._traffic.received_bytes += upload.size
        chunks = check_chunks(stream.receive_chunks(upload.size), digest)
        if upload.is_probe:
            directory = self._store.files.get_blob_path(digest).parent
            write = asyncio.create_task(asyncio.to_thread(write_probe_blob, directory, chunks))
        else:
            chunks = self._link_monitor.count_received_bytes(chunks)
            write = asyncio.create_task(
                self._store.write_blob(digest, chunks, upload.expiry, upload.size)
            )
        uploads[digest] = stream
        try:
            while not (await asyncio.wait([write], timeout=UPLOAD_IDLE_TIMEOUT_S))[0]:
                if time.monotonic() - stream.active_at > UPLOAD_IDLE_TIMEOUT_S:
                    stream.abort()
            write.result()
        except BaseException:
            write.cancel()
            stream.abort()
            raise
        finally:
            uploads.pop(digest, None)
        self._listener.release_stream(stream)
        return ledger.incarnation

    def _send_file(self, path: Path) -> web.StreamResponse:
        """The receiver verifies the digest."""
        try:
            self._traffic.sent_bytes += path.stat().st_size
        except FileNotFoundError:
            return web.Response(status=HTTPStatus.GONE, text="not stored here")
        return web.FileResponse(path, chunk_size=READ_BUFFER_SIZE)

    async def _send_blob(self, request: web.Request) -> web.StreamResponse:
        return self._send_file(self._store.files.get_blob_path(request.match_info["digest"]))

    async def _send_snapshot(self, request: web.Request) -> web.StreamResponse:
        match = request.match_info
        snapshot = (int(match["index"]), match["digest"])
        return self._send_file(self._store.files.get_snapshot_path(match["stream"], snapshot))
