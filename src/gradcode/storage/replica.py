"""The public interface of the replicated log. docs/storage.md describes the protocol.

A replica runs on its own thread and event loop, so that a stall of the caller's loop neither
costs the lease nor delays the peers. The methods here may be awaited from one other loop.
"""

import asyncio
import concurrent.futures
import sys
import threading
import time
from collections.abc import Coroutine, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any, TypeVar

import uvloop

from gradcode.common.hashing import Buffer
from gradcode.errors import GradcodeError, InputError
from gradcode.pki.credentials import Credentials
from gradcode.pki.signed_ca_file import SignedCaFile
from gradcode.schema.position import LogPosition
from gradcode.schema.status import CoordinatorStatus
from gradcode.storage import retention
from gradcode.storage.entry import (
    DATA_LOSS_NOTE_KEY,
    FOUNDING_NOTE_KEY,
    MAX_BODY_SIZE,
    MAX_NOTE_SIZE,
    BlobUnavailable,
    Entry,
    LeadershipLost,
    Unavailable,
    check_size,
    check_stream_name,
)
from gradcode.storage.etcd_binary import find_etcd
from gradcode.storage.health import Workload
from gradcode.storage.majority import BlobData
from gradcode.storage.mark import DEFAULT_MARK_DIRECTORY
from gradcode.storage.peers import Traffic
from gradcode.storage.pins import PinPolicy
from gradcode.storage.rules import RetentionRules
from gradcode.storage.service import ServiceOptions, StorageService
from gradcode.storage.space import DiskFull
from gradcode.storage.term import LeaderTerm

__all__ = ["BlobUnavailable", "Entry", "Leadership", "LeadershipLost", "Replica", "Unavailable"]

T = TypeVar("T")
REPLICA_COUNT = 3
# An append takes the GIL about 40 times, and waits this long each time if the caller's loop is
# busy (journal/design/append-latency.md).
GIL_SWITCH_INTERVAL_S = 0.0005
MAX_FILE_THREAD_COUNT = 128  # Each incoming blob holds a thread, even if its sender is paused.


class _LoopBridge:
    """Runs coroutines on the storage loop for a caller on another loop."""

    def __init__(self) -> None:
        self.loop: asyncio.AbstractEventLoop | None = None
        self._pending: set[concurrent.futures.Future[Any]] = set()

    async def run(
        self, operation: Coroutine[Any, Any, T], stop_error: type[GradcodeError] = Unavailable
    ) -> T:
        if self.loop is None:
            operation.close()
            raise stop_error("the replica is stopped")
        future = asyncio.run_coroutine_threadsafe(operation, self.loop)
        self._pending.add(future)
        try:
            return await asyncio.wrap_future(future)
        except asyncio.CancelledError:
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            raise stop_error("the replica is stopped") from None
        finally:
            self._pending.discard(future)

    def close(self) -> None:
        self.loop = None
        for future in self._pending:
            future.cancel()


class Leadership:
    """The right to write during one term. A buffer must not change after it is passed in."""

    def __init__(self, term: LeaderTerm, bridge: _LoopBridge, lost: asyncio.Event) -> None:
        self.term = term.record.term
        self.start_reason = term.start_reason  # Why this replica took the lease.
        self.lost = lost
        self._term = term
        self._bridge = bridge

    async def _run(self, operation: Coroutine[Any, Any, T]) -> T:
        try:
            if self._bridge.loop is None:
                operation.close()
            return await self._bridge.run(self._term.run(operation), LeadershipLost)
        except LeadershipLost:
            self.lost.set()
            raise

    async def stage_blob(self, data: BlobData, stream: str | None = None) -> str:
        """Make data durable on two replicas ahead of append, and return its digest.

        With stream, the blob is deleted unless one of the next STAGING_ENTRY_COUNT entries of that
        stream references it.
        """
        return await self._run(self._term.stage_blob(data, stream))

    async def append(self, stream: str, body: bytes, blobs: Sequence[BlobData | str] = ()) -> Entry:
        """Return the new entry once it is saved. Cancelling the call does not stop the append.

        A str in blobs is the digest of a staged or stored blob.
        """
        check_stream_name(stream)
        check_size("the body of an entry", len(body), MAX_BODY_SIZE)
        return await self._run(self._term.append(stream, bytes(body), list(blobs)))

    async def check_space(self, size: int) -> None:
        """Raise DiskFull unless size bytes of blobs fit on this replica and on a peer.

        An append that does not fit ends the term. So does this call, if only the peers have room.
        """
        if shortage := await self._run(self._term.find_space_shortage(size)):
            raise DiskFull(shortage)

    async def put_note(self, key: str, value: bytes) -> None:
        """Overwrite the note key on a majority. Of concurrent calls, the last one wins."""
        check_size(f"note {key!r}", len(key) + len(value), MAX_NOTE_SIZE)
        await self._run(self._term.put_note(key, bytes(value)))

    async def read_notes(self) -> dict[str, bytes]:
        return await self._run(self._term.read_notes())

    async def resign(self) -> None:
        """End the term. The replica keeps running and may campaign again."""

        async def end_term() -> None:
            self._term.end("the leader has resigned")

        with suppress(Unavailable):
            await self._bridge.run(end_term())
        self.lost.set()


class Replica:
    def __init__(
        self,
        credentials: Credentials,
        data_directory: Path | str,
        *,
        bootstrap: bool,
        etcd_path: str | None = None,
        listen_host: str,
        accept_data_loss: bool = False,
        mark_directory: Path = DEFAULT_MARK_DIRECTORY,
    ) -> None:
        """mark_directory must be volatile storage that is never restored from a backup.

        accept_data_loss lets the replicas recover although two data directories are empty or
        old. It is off because saved entries may then be rolled back; turn it on for one start
        when those disks are gone for good (journal/design/replica-recovery.md).
        """
        if (count := len(credentials.cluster.coordinators)) != REPLICA_COUNT:
            raise InputError(f"the cluster has {count} coordinators; it needs {REPLICA_COUNT}")
        if (role := credentials.identity.role) != "coordinator":
            raise InputError(f"{credentials.directory} holds the role {role}, not coordinator")
        self.name, self.traffic = credentials.identity.name, Traffic()
        self._credentials = credentials
        self._etcd_path = etcd_path
        self._options = ServiceOptions(
            Path(data_directory).resolve(),
            mark_directory,
            listen_host,
            bootstrap,
            accept_data_loss,
            threading.get_native_id(),
            RetentionRules(),
        )
        self._bridge = _LoopBridge()
        self._service: StorageService | None = None
        self._thread: threading.Thread | None = None
        self._stop_request: concurrent.futures.Future[None] = concurrent.futures.Future()
        self._heartbeat: asyncio.TimerHandle | None = None

    def set_retention_rules(self, rules: RetentionRules) -> None:
        """Call this before start. rules.is_reclaimable runs on the loop that calls start."""

        async def is_reclaimable(stream: str) -> bool:
            call = asyncio.run_coroutine_threadsafe(rules.is_reclaimable(stream), self._caller_loop)
            return await asyncio.wrap_future(call)

        self._options = replace(self._options, rules=rules._replace(is_reclaimable=is_reclaimable))

    async def start(self) -> None:
        """Open the data directory and the storage port. Recovery continues in the background."""
        self._caller_loop = asyncio.get_running_loop()
        sys.setswitchinterval(min(sys.getswitchinterval(), GIL_SWITCH_INTERVAL_S))
        started: concurrent.futures.Future[None] = concurrent.futures.Future()
        started.set_running_or_notify_cancel()
        self._thread = threading.Thread(
            target=self._run_thread, args=[started], name="storage", daemon=True
        )
        self._thread.start()
        try:
            await asyncio.wrap_future(started)
        except BaseException:
            await self.stop()
            raise
        self._report_liveness()

    def _report_liveness(self) -> None:
        self._get_service().election.application_ran_at = time.monotonic()
        self._heartbeat = asyncio.get_running_loop().call_later(1.0, self._report_liveness)

    def _run_thread(self, started: concurrent.futures.Future[None]) -> None:
        async def serve() -> None:
            executor = concurrent.futures.ThreadPoolExecutor(MAX_FILE_THREAD_COUNT, "storage-file")
            asyncio.get_running_loop().set_default_executor(executor)
            etcd = find_etcd(self._etcd_path)
            self._service = StorageService(self._credentials, self._options, etcd, self.traffic)
            async with self._service.serve():
                self._bridge.loop = asyncio.get_running_loop()
                started.set_result(None)
                await asyncio.wrap_future(self._stop_request)

        try:
            with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
                runner.run(serve())
        except Exception as error:
            if started.done():
                raise
            started.set_exception(error)
        finally:
            if self._service is not None:
                self._service.store.close()

    async def stop(self) -> None:
        """Resign, stop etcd and close the data directory. A replica cannot be started again."""
        self._bridge.close()
        if self._heartbeat is not None:
            self._heartbeat.cancel()
        if not self._stop_request.done():
            self._stop_request.set_result(None)
        if self._thread is not None:
            await asyncio.to_thread(self._thread.join)

    def _get_service(self) -> StorageService:
        if self._service is None:
            raise Unavailable("the replica has not been started")
        return self._service

    @property
    def state(self) -> str:
        """One sentence: what the replica is doing, and why."""
        is_running = self._bridge.loop is not None
        return self._get_service().membership.reason if is_running else "Not running."

    @property
    def is_ready(self) -> bool:
        """Whether this replica has recovered and is a voting member."""
        return self._service is not None and self._service.membership.is_ready

    @property
    def awaits_space(self) -> bool:
        """Whether a full disk keeps this replica from recovering. It still copies deletions."""
        return self._service is not None and self._service.membership.awaits_space

    def get_unused_bytes(self) -> int:
        """See DiskSpace.get_unused_bytes."""
        return self._get_service().store.space.get_unused_bytes()

    def permit_reserve_release(self, is_for_read: bool) -> None:
        """Let a full disk use one further step of its reserve."""
        if self._service is not None:
            self._service.store.space.permit_release(is_for_read)

    def set_max_entry_bytes(self, size: int) -> None:
        """Reserve disk space for the blobs of one entry of this size."""
        self._get_service().store.space.max_entry_bytes = size

    def set_warning(self, warning: str) -> None:
        """Set CoordinatorStatus.warning of this coordinator."""
        self._get_service().membership.warning = warning

    @property
    def data_loss_id(self) -> int | None:
        """Changes with each recovery by accept_data_loss, which may roll entries back."""
        note = self._get_service().store.database.notes.get(DATA_LOSS_NOTE_KEY)
        return note.version[1] if note else None

    @property
    def founding_id(self) -> str:
        """Changes with each founding on empty or copied disks, or by accept_data_loss."""
        note = self._get_service().store.database.notes.get(FOUNDING_NOTE_KEY)
        return note.value.decode() if note else ""

    @property
    def leader_name(self) -> str | None:
        ledger = self._service.membership.ledger if self._service else None
        return ledger.leader.name or None if ledger and ledger.has_quorum else None

    def set_workload(self, workload: Workload | None) -> None:
        """With a workload, a campaign also takes the lease from a leader that is badly placed."""
        self._get_service().election.workload = workload

    async def wait_until_ready(self) -> None:
        await self._bridge.run(self._get_service().wait_until_ready())

    async def campaign(self) -> Leadership:
        """Return once this replica leads and holds every committed entry, each one saved."""
        caller_loop, lost = asyncio.get_running_loop(), asyncio.Event()
        election = self._get_service().election
        won: concurrent.futures.Future[LeaderTerm] = concurrent.futures.Future()

        def notify_loss() -> None:
            with suppress(RuntimeError):  # The caller's loop is closed.
                caller_loop.call_soon_threadsafe(lost.set)

        async def win_term() -> LeaderTerm:
            term = await election.campaign()
            term.on_end = notify_loss
            if term.end_reason is not None:
                notify_loss()
            won.set_result(term)
            return term

        try:
            return Leadership(await self._bridge.run(win_term()), self._bridge, lost)
        except asyncio.CancelledError:
            if loop := self._bridge.loop:  # The cancellation may have arrived after the victory.
                reason = "the campaign was cancelled"
                loop.call_soon_threadsafe(won.add_done_callback, lambda _: won.result().end(reason))
            raise

    async def read_head(self, stream: str) -> Entry | None:
        """Return the last entry: linearizable, and durable on a majority. Raise Unavailable."""
        return await self._bridge.run(self._get_service().read_head(stream))

    def get_local_head(self, stream: str) -> Entry | None:
        """Return the last committed entry in the local log. It may be behind, or not yet saved."""
        return self._service.store.database.heads.get(stream) if self._service else None

    def get_position(self, streams: Iterable[str]) -> LogPosition:
        """Return entries of streams that are saved, and no older than any that a call returned."""
        return self._get_service().positions.get_position(streams)

    async def store_position(self, position: LogPosition) -> None:
        """Write position to the credentials directory. No recovery completes without it."""
        await asyncio.to_thread(self._get_service().positions.file.advance_position, position)

    async def check_position(self, position: LogPosition) -> None:
        """Raise Unavailable unless the cluster has position. If it is lost, the replicas stop."""
        await self._bridge.run(self._get_service().check_position(position))

    async def fetch_peer_ca_file(self, nonce: str) -> SignedCaFile:
        """Wait until a peer has signed its ca.pem for nonce."""
        return await self._bridge.run(self._get_service().fetch_peer_ca_file(nonce))

    def get_pruned_before(self, stream: str) -> int:
        """Return the index below which this replica keeps no blobs of stream."""
        return self._get_service().store.database.pruned_before.get(stream, 0)

    def list_streams(self) -> list[str]:
        return sorted(self._service.store.database.heads) if self._service else []

    async def wait_for_entry(self, stream: str, index: int) -> Entry:
        if index < 1:
            raise InputError(f"index {index} is below 1, the first index of a stream")
        return await self._bridge.run(self._get_service().wait_for_entry(stream, index))

    async def read_entries(self, stream: str, first: int, last: int) -> list[Entry]:
        """Return the entries of the local log with first <= index <= last."""
        return await self._bridge.run(self._get_service().copier.read_entries(stream, first, last))

    async def read_blob(self, digest: str) -> bytes:
        """Raise KeyError if no replica has it; BlobUnavailable is a KeyError."""
        return await self._bridge.run(self._get_service().copier.read_blob(digest))

    async def store_blob(self, data: Buffer) -> str:
        """Make data durable on a majority, outside any stream, and return its digest."""
        return await self._bridge.run(self._get_service().store_blob(data))

    async def write_local_blob(self, data: BlobData, stream: str) -> str:
        """Stage data on this replica alone, and return its digest.

        If a peer has staged the same data, an append that names the digest uploads nothing.
        """
        return await self._bridge.run(self._get_service().write_local_blob(data, stream))

    def set_pending_entries(self, stream: str, indexes: Iterable[int]) -> None:
        """Name the entries for whose write_local_blob the leader should wait, if it has to."""
        self._get_service().store.pending_entries = frozenset((stream, i) for i in indexes)

    async def write_snapshot(
        self,
        stream: str,
        index: int,
        buffers: Iterable[Buffer],
        keeps_older: bool = False,
        size: int | None = None,
        uses_reserve: bool = False,
    ) -> None:
        """Store, locally, the state after the committed entry index.

        Without keeps_older, only the two newest snapshots stay, and the one to which the oldest
        blobs apply. An iterator needs an estimate of its size. uses_reserve is for a snapshot that
        will replace blobs.
        """
        store = self._get_service().store
        await store.write_snapshot(stream, index, buffers, keeps_older, size, uses_reserve)

    async def read_snapshot(
        self, stream: str, max_index: int | None = None
    ) -> tuple[int, Buffer] | None:
        """Return an intact snapshot that is neither after max_index nor after the local head."""
        return await self._bridge.run(self._get_service().copier.read_snapshot(stream, max_index))

    async def find_snapshot_index(self, stream: str) -> int:
        """Return the index of the snapshot that read_snapshot tries first, or 0."""
        snapshots = await self._bridge.run(self._get_service().copier.rank_snapshots(stream))
        return snapshots[0][0] if snapshots else 0

    async def prune_blobs(self, stream: str, before_index: int) -> None:
        """See retention.prune_to_snapshot."""
        store = self._get_service().store
        await self._bridge.run(retention.prune_to_snapshot(store, stream, before_index))

    async def replace_blobs_by_snapshot(self, stream: str, before_index: int) -> None:
        """Like prune_blobs, for a replica that writes no snapshots. It copies one from a peer."""
        copier = self._get_service().copier
        await self._bridge.run(copier.replace_blobs_by_snapshot(stream, before_index))

    async def delete_blobs(self, stream: str, before_index: int) -> None:
        """Like prune_blobs, for a stream whose blobs no snapshot has to replace."""
        await self._bridge.run(self._get_service().store.prune_blobs(stream, before_index))

    async def compact_stream(self, stream: str, keeps_last_snapshot: bool) -> None:
        """See retention.compact_stream."""
        store = self._get_service().store
        await self._bridge.run(retention.compact_stream(store, stream, keeps_last_snapshot))

    def get_pin_policy(self) -> PinPolicy | None:
        """Return None after a start or a recovery, which copies every pin of the peers."""
        return self._get_service().pins.policy

    async def apply_pin_policy(self, policy: PinPolicy) -> None:
        """See PinReplicator.apply_policy."""
        await self._bridge.run(self._get_service().pins.apply_policy(policy))

    async def mark_pins_used(self, digests: Iterable[str]) -> list[str]:
        """Return those of digests that are pinned here, and set their use time to now."""
        use_times = dict.fromkeys(digests, self._get_service().copier.compute_use_time())
        return await self._bridge.run(self._get_service().store.mark_pins_used(use_times))

    def get_corrupt_digests(self) -> set[str]:
        """Return the blobs whose local copy did not match its digest at the last read."""
        return self._service.store.files.corrupt_digests.copy() if self._service else set()

    async def fetch_peer_usages(self) -> dict[str, dict[str, retention.StreamUsage]]:
        return await self._bridge.run(self._get_service().fetch_peer_usages())

    def list_coordinators(self) -> list[CoordinatorStatus]:
        """Return the health of the three replicas, as this one sees it."""
        statuses, coordinators = self._get_service().get_statuses(), []
        for address in self._credentials.cluster.coordinators:
            item = CoordinatorStatus(address.name, address.site, "unreachable")
            if status := statuses[address.name]:
                item.state, item.free_bytes = "recovering", status.free_bytes
                item.warning = status.warning
                if status.generation and status.has_quorum:
                    item.state = "leader" if address.name == self.leader_name else "follower"
                    if self._get_service().membership.is_cut_off(address.name):
                        item.state = "unreachable"
            coordinators.append(item)
        return coordinators
