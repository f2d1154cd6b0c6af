"""Carries out the recovery decisions, and supervises the etcd member."""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import Iterable
from contextlib import aclosing, suppress
from functools import partial
from pathlib import Path

from gradcode.common.cluster_clock import describe_clock_error
from gradcode.common.formatting import truncate_message
from gradcode.pki.credentials import Credentials
from gradcode.schema.records import CONTROL_STREAM
from gradcode.storage.copier import Copier, run_all
from gradcode.storage.decisions import (
    Action,
    compute_generation,
    decide_recovery,
    has_intact_majority,
    is_founding_needed,
    is_quorum_expected,
    list_histories,
)
from gradcode.storage.divergence import LogCopy, find_diverged_replica
from gradcode.storage.entry import (
    DATA_LOSS_NOTE_KEY,
    FOUNDING_NOTE_KEY,
    DivergedLog,
    Entry,
    Note,
    Unavailable,
)
from gradcode.storage.etcd_binary import parse_series, read_version
from gradcode.storage.etcd_client import EtcdClient
from gradcode.storage.etcd_process import EtcdProcess, delete_member_directory, get_peer_url
from gradcode.storage.ledger import Ledger
from gradcode.storage.messages import MAX_WARNING_LENGTH, Fence, Inventory, Status
from gradcode.storage.peers import Peer
from gradcode.storage.pins import PinReplicator
from gradcode.storage.positions import EntriesLost, PositionTracker
from gradcode.storage.progress import MIN_RAFT_STALL_S, decide_suspension, is_cut_off
from gradcode.storage.raft_monitor import RaftMonitor
from gradcode.storage.repair import StreamRepairer
from gradcode.storage.space import (
    MIN_FREE_BYTES,
    MIN_NEW_MEMBER_BYTES,
    MIN_UNALLOCATED_BYTES,
    DiskFull,
)
from gradcode.storage.starvation import Starvation
from gradcode.storage.store import LocalStore

logger = logging.getLogger(__name__)

RENEWAL_INTERVAL_S = 0.2
CYCLE_INTERVAL_S = 0.1
PROMOTION_TIMEOUT_S = 30.0
BLOCKED_STREAM_TIMEOUT_S = 60.0  # For both streams to a member; see etcd_streams.py.
BACKLOG_POLL_INTERVAL_S = 0.5
# New members that start together each wait 1 s for the other's reply to a probe.
FOUNDING_STAGGER_S = 0.2
SUSPENSION_S = 5.0  # For the peers to elect a Raft leader, and then to take the lease.
MAX_RESTART_COUNT = 3
STABLE_UPTIME_S = 60.0
# About 5 s, which exceeds a Raft election: a cycle with a withheld reserve ends in a backoff.
WITHHELD_CYCLES_BEFORE_RELEASE = 10
_LOOPBACK_ADDRESSES = {"0.0.0.0": "127.0.0.1", "::": "::1"}
_NO_GENERATION = Fence("")
_RECOVERED_STATE = {"is_complete": True, "is_copy": False, "lost_position": None}


class Membership:
    def __init__(
        self,
        credentials: Credentials,
        store: LocalStore,
        peers: list[Peer],
        copier: Copier,
        pins: PinReplicator,
        repairer: StreamRepairer,
        positions: PositionTracker,
        executable: Path,
        listen_ip: str,
        starvation: Starvation,
    ) -> None:
        self.bootstrap = False
        self.accept_data_loss = False
        self.reason = "Starting."
        self.warning = ""  # From the application, for Status.
        self.awaits_space = False  # The last recovery has failed with DiskFull.
        self.fatal_error: str | None = None
        self.ledger: Ledger | None = None  # Present while this replica is a voting member.
        self.suspended_at = -math.inf
        self._name = credentials.identity.name
        self._credentials = credentials
        self._store = store
        self._starvation = starvation
        self._peers = peers
        self._copier = copier
        self._pins = pins
        self._repairer = repairer
        self._positions = positions
        self._process = EtcdProcess(executable, credentials, store.directory, listen_ip)
        self._local_ip = _LOOPBACK_ADDRESSES.get(listen_ip, listen_ip)
        self._renewal_task: asyncio.Task[None] | None = None
        self._raft_monitor = RaftMonitor()
        self._executable = executable
        self._is_joining = False
        self._has_founded_peers = False  # They have applied this replica's accept_data_loss.
        self._has_seen_quorum = False  # Both peers have had one without this replica.
        self._unjoinable_generation = ""
        self._stuck_s = 0.0
        self._withheld_cycle_count = 0  # Since a peer last had a quorum.
        self._restart_count = 0
        self._restarted_at = 0.0
        self._etcd_failure = ""  # Explains every reason until etcd has a quorum again.

    @property
    def is_ready(self) -> bool:
        return self.ledger is not None and self.ledger.member_id != ""

    def get_ready_ledger(self) -> Ledger:
        if self.ledger is None or not self.is_ready:
            raise Unavailable(f"{self._name} is not ready: {self.reason}")
        return self.ledger

    def get_status(self) -> Status:
        database = self._store.database
        state, available_bytes = database.state, self._store.space.get_available_bytes()
        if self._copier.blocked_streams:  # It could not record the entry of a further blob.
            available_bytes = min(available_bytes, 0)
        is_full = available_bytes <= 0 or self._store.space.has_refused_recently()
        # Peers with a quorum have no loss to accept, unless this replica's position reveals one.
        is_loss_settled = self._has_founded_peers or (
            self._has_seen_quorum and state.lost_position is None
        )
        return Status(
            name=self._name,
            incarnation=state.incarnation,
            history=state.history,
            generation=state.generation,
            term=state.term,
            pin_count=database.pin_count,
            has_data=bool(state.term or database.heads or database.pin_count),
            is_complete=state.is_complete,
            is_copy=state.is_copy,
            lost_position=state.lost_position,
            is_joining=self._is_joining,
            unjoinable_generation=self._unjoinable_generation,
            is_halted=self.fatal_error is not None,
            has_quorum=self.ledger is not None and self.ledger.has_quorum,
            bootstrap=self.bootstrap,
            accept_data_loss=self.accept_data_loss and not is_loss_settled,
            free_bytes=self._store.space.get_unused_bytes(),
            available_bytes=available_bytes,
            is_reserve_withheld=self._store.space.is_reserve_withheld(),
            warning="has a full disk" if is_full else self._describe_warning(),
            linked_names=self._list_linked_names(),
            time_factor=self._starvation.time_factor,
            unix_time=time.time(),
        )

    def _describe_warning(self) -> str:
        if self.is_ready:
            return self.warning or describe_clock_error()
        return f"reports: {truncate_message(self.reason, MAX_WARNING_LENGTH)}"

    def record_probe(self, sender_name: str) -> None:
        for peer in self._peers:
            if peer.name == sender_name:
                peer.probe_received_at = time.monotonic()

    def _list_linked_names(self) -> tuple[str, ...]:
        return tuple(peer.name for peer in self._peers if peer.is_linked)

    def is_cut_off(self, name: str) -> bool:
        """See progress.is_cut_off."""
        linked_names = {peer.name: peer.status.linked_names for peer in self._peers if peer.status}
        return is_cut_off(name, linked_names | {self._name: self._list_linked_names()})

    async def sample_raft_status(self) -> None:
        await self._raft_monitor.add_sample(self.ledger)

    def get_inventory(self) -> Inventory:
        # The status comes first, so the heads and notes are at least as new.
        status, database = self.get_status(), self._store.database
        return Inventory(status, database.heads, database.notes, self._positions.file.position)

    async def start(self, required_bytes: int = MIN_FREE_BYTES) -> None:
        """Resume the etcd member or discard it. Peers must not see a status before this.

        The reserve file shrinks until required_bytes are free for the member.
        """
        if self._store.state.generation and self._process.can_resume():
            await asyncio.to_thread(self._store.space.release_reserve, required_bytes)
            await asyncio.to_thread(self._store.space.prepare_resumed_member)
            self._process.start(self._store.state.generation, "existing")
            self._open_ledger()
        else:
            await self._discard_member()

    def _set_reason(self, reason: str) -> None:
        reason += self._etcd_failure
        if reason != self.reason:
            logger.info("replica: %s", reason)
        self.reason = reason

    async def run_cycle(self) -> None:
        if self.fatal_error is None:
            try:
                await self._run_cycle()
                self.awaits_space = False
            except EntriesLost as error:
                self._set_reason(str(error))
                if self._store.state.generation:
                    await self._discard_member()
                raise
            except (OSError, Unavailable) as error:
                self.awaits_space = isinstance(error, DiskFull)
                self._set_reason(f"Recovery failed and will be retried: {error}.")
                raise

    async def halt(self, reason: str) -> None:
        """Stop taking part until the process is restarted."""
        self.fatal_error = self.reason = reason
        logger.critical("replica: %s", reason)
        await self.stop_member()

    async def _run_cycle(self) -> None:
        self._process.limit_log_size()
        if self.accept_data_loss:  # A recovery that takes long must not accept a second loss.
            statuses = [peer.status for peer in self._peers if peer.status]
            generation = compute_generation([self.get_status(), *statuses])
            self._has_founded_peers |= any(
                item.generation == generation and item.has_quorum for item in statuses
            )
            self._has_seen_quorum |= sum(item.has_quorum for item in statuses) == len(self._peers)
        if self._store.is_damaged:
            await self.stop_member()
            await self._store.reset_database()
            await self._discard_member()
        statuses = [peer.status for peer in self._peers if peer.status]
        if is_founding_needed(statuses):
            self._store.space.permit_release()  # No founding can start without this replica.
        if any(item.has_quorum for item in statuses):
            self._withheld_cycle_count = 0
        elif self._store.space.is_reserve_withheld() and is_quorum_expected(statuses):
            self._withheld_cycle_count += 1
            # Once in each outage, because the program that has filled the disk may still write.
            if self._withheld_cycle_count == WITHHELD_CYCLES_BEFORE_RELEASE:
                self._store.space.permit_release(is_for_read=True)
        if not self._process.is_running:
            await self._check_member_fits()
            if self._store.state.generation:
                await self._restart_member()
        own = self.get_status()
        statuses = [peer.status for peer in self._peers if peer.status]
        if own.generation:  # All three give up their members, and the founding then waits.
            await self._positions.check_positions(item.lost_position for item in (own, *statuses))
        self._store.space.check_reserve()  # A discarded member would free the reserve too.
        stall, link_count = self._raft_monitor.stall, len(own.linked_names)
        if own.generation and (cause := decide_suspension(stall, own.has_quorum, link_count)):
            return await self._suspend_member(cause)
        has_faulty_link = link_count < len(self._peers) or stall.duration_s >= MIN_RAFT_STALL_S
        is_explained = has_faulty_link or any(item.is_reserve_withheld for item in statuses)
        is_stuck = own.generation and not own.has_quorum and not is_explained
        self._stuck_s = self._stuck_s + CYCLE_INTERVAL_S if is_stuck else 0.0
        action, reason = decide_recovery(own, statuses, self._stuck_s)
        if not (own.lost_position and action in (Action.FOUND, Action.JOIN)):  # They repeat it.
            self._set_reason(reason)
        if action is Action.DISCARD:
            await self._discard_member()
        elif action is Action.FOUND:
            await self._found_cluster()
        elif action is Action.JOIN:
            try:
                self._is_joining = True
                await self._discard_member()
                await self._join_cluster()
            except Exception:
                await self._discard_member()
                raise
            finally:
                self._is_joining = False

    async def _check_member_fits(self) -> None:
        """Raise DiskFull unless etcd can start. Until then, copy the deletions that free space."""
        store = self._store
        if store.space.is_reserve_withheld():
            await self.stop_member()
            store.space.check_reserve()
        required_bytes = MIN_UNALLOCATED_BYTES if store.state.generation else MIN_NEW_MEMBER_BYTES
        if (unused_bytes := store.space.get_unused_bytes()) >= required_bytes:
            return
        if store.state.generation:  # Its files are the only space that is left for the database.
            await self._discard_member()
        for peer in self._copier.list_sources():
            with suppress(Unavailable):
                inventory = await peer.call("inventory", None, Inventory)
                status, head = inventory.status, inventory.heads.get(CONTROL_STREAM)
                if head and status.has_quorum and status.history == store.state.history:
                    await self._copier.advance_log(_NO_GENERATION, head)
        raise DiskFull(f"the disk is full: {unused_bytes >> 20} MiB are free")

    def _open_ledger(self) -> None:
        state = self._store.state
        client = EtcdClient(self._credentials, self._name, self._local_ip, self._starvation)
        self.ledger = Ledger(client, state.generation, self._name, state.incarnation)
        self._renewal_task = asyncio.create_task(self._renew_lease(self.ledger))

    async def _renew_lease(self, ledger: Ledger) -> None:
        while True:
            try:
                await ledger.refresh()
                ledger.has_quorum, self._etcd_failure = True, ""
                self.bootstrap = self.accept_data_loss = False  # Each applies at most once.
                self._copier.leader_name = ledger.leader.name
            except Unavailable as error:
                logger.debug("%s", error)
                ledger.has_quorum = False
            ledger.refreshed.set()
            ledger.refreshed.clear()
            await asyncio.sleep(RENEWAL_INTERVAL_S)

    async def stop_member(self) -> None:
        if description := self._process.describe_exit():
            self._etcd_failure = f" {description}; see {self._process.log_path}."
            logger.warning("%s", self._etcd_failure.strip())
        ledger, self.ledger = self.ledger, None
        if ledger is not None and self._renewal_task is not None:
            self._renewal_task.cancel()
            await ledger.close()
        await self._process.kill()

    async def _discard_member(self) -> None:
        """Stop acknowledging writes, and become a new incarnation that has never voted."""
        await self.stop_member()
        await asyncio.to_thread(delete_member_directory, self._store.directory)
        await self._store.update_state(generation="", incarnation=secrets.token_hex(16))
        self._pins.reset()
        self._store.saved_indices.clear()
        self._copier.blocked_streams.clear()
        self._stuck_s = self._restart_count = 0

    async def _suspend_member(self, cause: str) -> None:
        """Stop the etcd member for SUSPENSION_S. It keeps its data and its vote."""
        self._set_reason(f"The etcd member is stopped for {SUSPENSION_S:.0f} s: {cause}.")
        self.suspended_at = time.monotonic()
        await self.stop_member()
        await asyncio.sleep(SUSPENSION_S)
        await self.start(MIN_UNALLOCATED_BYTES)

    async def _restart_member(self) -> None:
        await asyncio.to_thread(self._store.space.release_reserve)
        # Exits while another program is filling the disk are no failures of this member.
        was_disk_full = time.monotonic() - self._store.space.released_at < STABLE_UPTIME_S
        if was_disk_full or time.monotonic() - self._restarted_at > STABLE_UPTIME_S:
            self._restart_count = 0
        self._restart_count += 1
        self._restarted_at = time.monotonic()
        if self._restart_count > MAX_RESTART_COUNT:
            await self._discard_member()
            raise Unavailable("etcd exits repeatedly")
        await self.stop_member()
        # A repeated exit may be for lack of a log file. Other programs can take whatever is freed.
        await self.start(MIN_FREE_BYTES if self._restart_count > 1 else MIN_UNALLOCATED_BYTES)

    async def _read_inventories(self, expected_action: Action) -> list[Inventory]:
        """Read the peers' inventories, and check the decision against their fresh statuses."""
        inventories = await run_all(peer.call("inventory", None, Inventory) for peer in self._peers)
        statuses = [inventory.status for inventory in inventories]
        if decide_recovery(self.get_status(), statuses).action is not expected_action:
            raise Unavailable("the state of a peer has changed")
        return inventories

    async def _copy_data(
        self, history: str, inventories: list[Inventory], committed_heads: Iterable[Entry] = ()
    ) -> None:
        """Copy everything that this replica may have acknowledged or promised."""
        sources = [self.get_inventory(), *inventories]
        # After a loss of two disks, a note may be the only trace of the latest term.
        note_terms = (note.version[0] for source in sources for note in source.notes.values())
        term = max(*(source.status.term for source in sources), *note_terms)
        await self._store.update_state(history=history, term=term)
        heads = [*(head for item in inventories for head in item.heads.values()), *committed_heads]
        # The control stream records the deletions. The latest job has the first claim on the disk.
        heads.sort(key=lambda head: (head.stream == CONTROL_STREAM, head.stream, head.index))
        self._copier.accepts_data_loss = self.accept_data_loss or any(
            item.status.accept_data_loss for item in sources
        )
        try:
            for head in (head for head in reversed(heads) if head.stream == CONTROL_STREAM):
                await self._copier.advance_log(_NO_GENERATION, head)  # The pins may not fit.
            for inventory in inventories:
                (peer,) = (peer for peer in self._peers if peer.name == inventory.status.name)
                await self._store.merge_notes(_NO_GENERATION, list(inventory.notes.values()))
                await self._pins.copy_pins(_NO_GENERATION, peer, inventory.status)
            for head in reversed(heads):
                await self._copier.advance_log(_NO_GENERATION, head, uses_reserve=True)
            await self._repairer.repair_streams()
        finally:
            self._copier.accepts_data_loss = False

    async def _drop_diverged_peer(self, inventories: list[Inventory]) -> list[Inventory]:
        """Return those of inventories that may be copied. Raise DivergedLog for the local log."""
        copies = [LogCopy(self.get_inventory(), self._store.read_entries)]
        for peer, inventory in zip(self._peers, inventories, strict=True):
            read_entries = partial(peer.call, "entries", reply_type=dict[int, Entry])
            copies.append(LogCopy(inventory, read_entries))
        if (name := await find_diverged_replica(copies)) == self._name:
            raise DivergedLog("its log contradicts those of both peers")
        self._copier.diverged_incarnations |= {
            item.status.incarnation for item in inventories if item.status.name == name
        }
        return [inventory for inventory in inventories if inventory.status.name != name]

    async def _record_data_loss(self, generation: str) -> None:
        database = self._store.database
        previous = database.notes.get(DATA_LOSS_NOTE_KEY, Note(DATA_LOSS_NOTE_KEY, (0, 0), b""))
        loss_ids = self._positions.list_recovery_ids()[1:]
        if generation not in loss_ids:  # Else it is another founder's.
            entry_count = sum(head.index for head in database.heads.values())
            version = (0, max(entry_count, previous.version[1]) + 1)
            note = Note(DATA_LOSS_NOTE_KEY, version, " ".join((*loss_ids, generation)).encode())
            await self._store.merge_notes(_NO_GENERATION, [note])

    async def _check_positions(self, inventories: list[Inventory]) -> None:
        """Raise EntriesLost unless the copied log has what the three replicas have seen."""
        sources = [self.get_inventory(), *inventories]
        await self._positions.check_positions(
            [*(item.status.lost_position for item in sources), *(item.position for item in sources)]
        )

    async def _create_member_directory(self) -> None:
        await asyncio.to_thread(self._process.create_member_directory)
        await asyncio.to_thread(self._store.space.prepare_new_member)

    async def _found_cluster(self) -> None:
        inventories = await self._read_inventories(Action.FOUND)
        statuses = [self.get_status(), *(inventory.status for inventory in inventories)]
        generation = compute_generation(statuses)
        inventories = await self._drop_diverged_peer(inventories)
        await self._copy_data((list_histories(statuses) or [generation])[0], inventories)
        # If a peer has founded already, its note has been copied and its log may have grown.
        is_first_founder = not any(status.generation for status in statuses)
        if is_first_founder and any(status.accept_data_loss for status in statuses):
            await self._record_data_loss(generation)
        await self._check_positions(inventories)
        if is_first_founder and not has_intact_majority(statuses):
            previous = self._store.database.notes.get(FOUNDING_NOTE_KEY)
            version = (0, previous.version[1] + 1 if previous else 1)
            note = Note(FOUNDING_NOTE_KEY, version, generation.encode())
            await self._store.merge_notes(_NO_GENERATION, [note])
        await self._create_member_directory()
        await self._store.update_state(generation=generation, **_RECOVERED_STATE)
        await asyncio.sleep(FOUNDING_STAGGER_S * sum(p.name < self._name for p in self._peers))
        self._process.start(generation, "new")
        self._open_ledger()

    async def _join_cluster(self) -> None:
        peer = self._peers[0]
        client = EtcdClient(self._credentials, peer.name, peer.address.host, self._starvation)
        async with aclosing(client):
            target = (await self._read_inventories(Action.JOIN))[0].status
            # From this write on, no commit can count on a blob held by an earlier incarnation.
            ledger = Ledger(client, target.generation, self._name, self._store.state.incarnation)
            await ledger.refresh()
            inventories = await self._read_inventories(Action.JOIN)
            if inventories[0].status.generation != target.generation:
                raise Unavailable("the peers have founded a new etcd cluster")
            await self._copy_data(target.history, inventories, ledger.heads.values())
            await self._check_positions(inventories)
            await self._store.update_state(**_RECOVERED_STATE)
            await self._check_etcd_version(client, target.generation)
            member_id = await self._replace_member(client)
            await self._create_member_directory()
            self._process.start(target.generation, "existing")
            await self._promote_learner(client, member_id)
        await self._store.update_state(generation=target.generation)
        self._open_ledger()

    async def _check_etcd_version(self, client: EtcdClient, generation: str) -> None:
        """A new cluster takes the version of its oldest member, so the peers then found one."""
        version = await asyncio.to_thread(read_version, self._executable)
        if parse_series(version) < await client.fetch_cluster_version():
            self._unjoinable_generation = generation
            raise Unavailable(f"etcd {version} is older than the peers' etcd cluster")

    async def _wait_for_unblocked_streams(self) -> None:
        deadline = time.monotonic() + BLOCKED_STREAM_TIMEOUT_S
        while time.monotonic() < deadline:
            replies = await run_all(
                peer.call("stream-backlog", peer.address.etcd_peer_port, bool)
                for peer in self._peers
            )
            if not any(replies):
                return
            self._set_reason("Waiting for a peer's etcd to close its streams to the former member.")
            await asyncio.sleep(BACKLOG_POLL_INTERVAL_S)

    async def _replace_member(self, client: EtcdClient) -> str:
        url = get_peer_url(self._credentials.cluster.get_coordinator(self._name))
        peer_urls = {get_peer_url(peer.address) for peer in self._peers}
        for member in (await client.call("cluster/member/list", {}))["members"]:
            if peer_urls.isdisjoint(member["peerURLs"]):  # This replica, at any earlier address.
                await self._wait_for_unblocked_streams()
                await client.call("cluster/member/remove", {"ID": member["ID"]})
        reply = await client.call("cluster/member/add", {"peerURLs": [url], "isLearner": True})
        return reply["member"]["ID"]

    async def _promote_learner(self, client: EtcdClient, member_id: str) -> None:
        deadline = time.monotonic() + PROMOTION_TIMEOUT_S
        while self._process.is_running and time.monotonic() < deadline:
            with suppress(Unavailable):  # etcd refuses until the learner has caught up.
                await client.call("cluster/member/promote", {"ID": member_id})
            for member in (await client.call("cluster/member/list", {}))["members"]:
                if member["ID"] == member_id and not member.get("isLearner"):
                    return
            await asyncio.sleep(CYCLE_INTERVAL_S)
        raise Unavailable(f"the etcd learner was not promoted; see {self._process.log_path}")
