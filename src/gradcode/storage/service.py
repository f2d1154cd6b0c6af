"""Assembles the parts of a replica and runs its background tasks, on the storage event loop."""

import asyncio
import logging
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from weakref import WeakValueDictionary

from gradcode.common.hashing import Buffer
from gradcode.errors import GradcodeError
from gradcode.pki.credentials import Credentials
from gradcode.pki.position_file import PositionFile
from gradcode.pki.signed_ca_file import SignedCaFile
from gradcode.schema.position import LogPosition
from gradcode.storage.copier import Copier
from gradcode.storage.election import Election
from gradcode.storage.entry import (
    STAGING_ENTRY_COUNT,
    DivergedLog,
    Entry,
    Expiry,
    Unavailable,
    get_index,
)
from gradcode.storage.health import SAMPLE_INTERVAL_S, STEAL_SAMPLE_INTERVAL_S, HealthMonitor
from gradcode.storage.ledger import Ledger
from gradcode.storage.link import LINK_SAMPLE_INTERVAL_S, LinkMonitor
from gradcode.storage.majority import BlobData, MajorityWriter, hash_blob, list_buffers
from gradcode.storage.membership import CYCLE_INTERVAL_S, RENEWAL_INTERVAL_S, Membership
from gradcode.storage.messages import Status
from gradcode.storage.peers import POLL_TIMEOUT_S, Peer, Traffic, call_fastest
from gradcode.storage.pins import PinReplicator
from gradcode.storage.positions import PositionTracker
from gradcode.storage.raft_monitor import RAFT_SAMPLE_INTERVAL_S
from gradcode.storage.repair import StreamRepairer
from gradcode.storage.retention import StreamUsage
from gradcode.storage.rules import RetentionRules
from gradcode.storage.scrubber import ORPHAN_AGE_S, SCRUB_INTERVAL_S, Scrubber
from gradcode.storage.server import StorageServer
from gradcode.storage.shared_reads import SharedReader
from gradcode.storage.space import DiskFull
from gradcode.storage.store import LocalStore

logger = logging.getLogger(__name__)

READ_TIMEOUT_S = 5.0
STORE_TIMEOUT_S = 60.0
FAILED_TASK_BACKOFF_S = 0.5
PIN_COPY_INTERVAL_S = 0.5
SCRUB_DELAY_S = 5.0
REPAIR_INTERVAL_S = 2.0
RESERVE_INTERVAL_S = 0.25
WRITE_PROBE_INTERVAL_S = 1.0


@dataclass(frozen=True)
class ServiceOptions:
    data_directory: Path
    mark_directory: Path
    listen_host: str
    bootstrap: bool
    accept_data_loss: bool
    application_thread_id: int
    rules: RetentionRules


class StorageService:
    def __init__(
        self, credentials: Credentials, options: ServiceOptions, etcd: Path, traffic: Traffic
    ) -> None:
        name, cluster = credentials.identity.name, credentials.cluster
        self._credentials = credentials
        self._head_readers = WeakValueDictionary[tuple[Ledger, str], SharedReader[Entry | None]]()
        self._listen_ip = str(socket.getaddrinfo(options.listen_host, None)[0][4][0])
        owner = f"{name} of cluster {cluster.cluster_id}"
        self.store = store = LocalStore(options.data_directory, owner, options.mark_directory)
        self._monitor = HealthMonitor(store.files.sync_timer, options.application_thread_id)
        starvation = self._monitor.starvation
        self._peers = peers = [
            Peer(credentials, address, traffic, starvation)
            for address in cluster.coordinators
            if address.name != name
        ]
        self.copier = copier = Copier(store, peers, options.rules)
        self.pins = PinReplicator(store, peers, copier)
        repairer = StreamRepairer(store, peers, copier)
        self.positions = PositionTracker(store, copier, PositionFile(credentials))
        self.scrubber = Scrubber(store, copier, repairer)
        self._link_monitor = link_monitor = LinkMonitor(store.files.sync_timer)
        self._writer = MajorityWriter(store, peers, copier, link_monitor)
        self.membership = Membership(
            credentials,
            store,
            peers,
            copier,
            self.pins,
            repairer,
            self.positions,
            etcd,
            self._listen_ip,
            starvation,
        )
        self.membership.bootstrap = options.bootstrap
        self.membership.accept_data_loss = options.accept_data_loss
        self.election = Election(
            store, peers, copier, self._writer, self.membership, self._monitor, link_monitor
        )
        self._server = StorageServer(
            credentials,
            store,
            copier,
            self.membership,
            traffic,
            link_monitor,
            self.election.get_health,
        )

    @asynccontextmanager
    async def serve(self) -> AsyncIterator[None]:
        async with AsyncExitStack() as stack:
            for peer in self._peers:
                stack.push_async_callback(peer.close)
            stack.push_async_callback(self._server.stop)
            stack.push_async_callback(self.membership.stop_member)
            await self.membership.start()
            await self._server.start(self._credentials, self._listen_ip)
            stack.push_async_callback(self.election.resign)
            for function, interval_s in [
                *((peer.poll_status, 0.0) for peer in self._peers),
                *((peer.send_probe, 0.0) for peer in self._peers),
                (self.membership.run_cycle, CYCLE_INTERVAL_S),
                (self._resize_reserve, RESERVE_INTERVAL_S),
                (self._probe_failed_write, WRITE_PROBE_INTERVAL_S),
                (self.membership.sample_raft_status, RAFT_SAMPLE_INTERVAL_S),
                (self._monitor.add_sample, SAMPLE_INTERVAL_S),
                (self._monitor.add_steal_sample, STEAL_SAMPLE_INTERVAL_S),
                (self._link_monitor.add_sample, LINK_SAMPLE_INTERVAL_S),
                (self.election.probe_follower_link, 0.0),
                (self.election.watch_term, 0.0),
                (self.election.release_unused_lease, 0.0),
                (self.election.follow_leader, 0.0),
                (self._copy_committed_entries, 0.0),
                (self._copy_pins, PIN_COPY_INTERVAL_S),
                (self._verify_data, SCRUB_INTERVAL_S),
                (self._run_pending_repairs, REPAIR_INTERVAL_S),
                (self._delete_orphans, 0.0),
            ]:
                stack.callback(asyncio.create_task(self._repeat(function, interval_s)).cancel)
            yield

    async def _repeat(self, function: Callable[[], Awaitable[None]], interval_s: float) -> None:
        last_message = ""
        while True:
            try:
                await function()
                last_message = ""
                await asyncio.sleep(interval_s)
            except DivergedLog as error:
                await self.membership.halt(f"Halted, because {error}; empty the data directory.")
                return
            except Exception as error:
                if (message := f"{function.__name__} failed: {error}") != last_message:
                    is_expected = isinstance(error, OSError | GradcodeError)
                    logger.warning("%s", message, exc_info=not is_expected)
                last_message = message
                await asyncio.sleep(FAILED_TASK_BACKOFF_S)

    async def wait_until_ready(self) -> None:
        while not self.membership.is_ready:
            await asyncio.sleep(CYCLE_INTERVAL_S / 2)

    async def _resize_reserve(self) -> None:
        ledger = self.membership.ledger  # Until it has a quorum, etcd may be allocating its files.
        await asyncio.to_thread(self.store.space.resize_reserve, bool(ledger and ledger.has_quorum))

    async def _probe_failed_write(self) -> None:
        await asyncio.to_thread(self.store.space.probe_failed_write)

    async def _copy_committed_entries(self) -> None:
        await self.wait_until_ready()
        ledger = self.membership.get_ready_ledger()
        heads = list(ledger.heads.values())
        await asyncio.sleep(RENEWAL_INTERVAL_S)  # The leader usually delivers them meanwhile.
        outage: Exception | None = None
        for head in heads:
            local = self.store.database.heads.get(head.stream)
            try:
                if get_index(local) <= head.index and local != head:
                    await self.copier.advance_log(ledger.fence, head)
            except (Unavailable, DiskFull) as error:  # Another stream may need no peer or space.
                outage = error
        if outage:
            raise outage

    async def _copy_pins(self) -> None:
        await self.wait_until_ready()
        fence = self.membership.get_ready_ledger().fence
        for peer in self.copier.list_sources():
            if status := peer.status:
                await self.pins.copy_pins(fence, peer, status)

    async def _verify_data(self) -> None:
        await self.wait_until_ready()
        await asyncio.sleep(SCRUB_DELAY_S)
        await self.scrubber.verify_data()

    async def _run_pending_repairs(self) -> None:
        await self.wait_until_ready()
        await self.scrubber.run_pending_repairs()

    async def _delete_orphans(self) -> None:
        await asyncio.sleep(ORPHAN_AGE_S)
        ledger = self.membership.get_ready_ledger()
        await ledger.refresh()
        for head in list(ledger.heads.values()):
            await self.copier.advance_log(ledger.fence, head)
        await self.scrubber.delete_orphans()

    async def read_head(self, stream: str) -> Entry | None:
        try:
            async with asyncio.timeout(READ_TIMEOUT_S):
                ledger = self.membership.get_ready_ledger()
                reader = SharedReader(partial(self._read_saved_head, ledger, stream))
                return await self._head_readers.setdefault((ledger, stream), reader).read_value()
        except OSError as error:
            raise Unavailable(f"cannot read the head of {stream!r}: {error!r}") from error

    async def _read_saved_head(self, ledger: Ledger, stream: str) -> Entry | None:
        await ledger.refresh()
        # The local log is ahead of a new etcd cluster until a leader has taken over.
        head = max(ledger.heads.get(stream), self.store.database.heads.get(stream), key=get_index)
        if head and (further_head := await self._writer.write_entry(ledger.fence, head)):
            await self.copier.advance_log(ledger.fence, further_head)
            self.store.mark_saved(further_head)
            return further_head
        return head

    async def check_position(self, position: LogPosition) -> None:
        self.membership.get_ready_ledger()
        if await self.positions.describe_lost_entry(position):  # The local log may only lag.
            for stream in position.entries:
                await self.read_head(stream)
            await self.positions.check_positions([position])

    async def fetch_peer_ca_file(self, nonce: str) -> SignedCaFile:
        return await call_fastest(
            self._peers, lambda peer: peer.call("ca-file", nonce, SignedCaFile)
        )

    async def wait_for_entry(self, stream: str, index: int) -> Entry:
        while get_index(head := self.store.database.heads.get(stream)) < index:
            await self.store.head_changed.wait()
        if head and head.index == index:
            return head
        return (await self.copier.read_entries(stream, index, index))[0]

    async def store_blob(self, data: Buffer) -> str:
        buffers = list_buffers(data)
        digest = await hash_blob(buffers)
        try:
            async with asyncio.timeout(STORE_TIMEOUT_S):
                fence = self.membership.get_ready_ledger().fence
                await self._writer.pin_blob(fence, digest, buffers)
        except OSError as error:
            raise Unavailable(f"cannot store blob {digest} on a majority: {error!r}") from error
        return digest

    async def write_local_blob(self, data: BlobData, stream: str) -> str:
        digest = await hash_blob(buffers := list_buffers(data))
        # A log that is behind must not expire the blobs of the entries that it has yet to copy.
        indexes = [index for name, index in self.store.pending_entries if name == stream]
        head_index = get_index(self.store.database.heads.get(stream))
        last_index = max([head_index, *indexes]) + STAGING_ENTRY_COUNT
        await self.store.write_local_blob(digest, buffers, Expiry(stream, last_index))
        return digest

    def get_statuses(self) -> dict[str, Status | None]:
        """Return the latest status of each replica by name, and None if it does not answer."""
        own = self.membership.get_status()
        return {own.name: own} | {peer.name: peer.status for peer in self._peers}

    async def fetch_peer_usages(self) -> dict[str, dict[str, StreamUsage]]:
        """Return inspect_streams of each peer that answers, by its name."""
        usages = {}
        for peer in self.copier.list_sources():
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(POLL_TIMEOUT_S):
                    usages[peer.name] = await peer.call("usages", None, dict[str, StreamUsage])
        return usages
