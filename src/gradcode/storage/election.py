"""Acquires, watches and releases the leader lease."""

import asyncio
import logging
import time
from contextlib import suppress
from math import inf

from gradcode.storage.copier import Copier
from gradcode.storage.decisions import decide_takeover
from gradcode.storage.entry import LeadershipLost, Unavailable
from gradcode.storage.handover import (
    Handover,
    compute_cooldown,
    decide_handover,
    describe_disadvantage,
    plan_probe,
)
from gradcode.storage.health import HealthMonitor, Workload
from gradcode.storage.ledger import LeaderRecord, Ledger
from gradcode.storage.link import LinkMonitor
from gradcode.storage.majority import MajorityWriter
from gradcode.storage.membership import CYCLE_INTERVAL_S, RENEWAL_INTERVAL_S, Membership
from gradcode.storage.messages import Health
from gradcode.storage.peers import Peer
from gradcode.storage.progress import compute_cut_off_delay
from gradcode.storage.store import LocalStore
from gradcode.storage.term import LeaderTerm

logger = logging.getLogger(__name__)

FAILED_WRITE_BACKOFF_S = 10.0
FAILED_TAKEOVER_BACKOFF_S = 0.5
APPLICATION_TIMEOUT_S = 60.0
TRANSFER_INTERVAL_S = 3.0
RESIGNATION_TIMEOUT_S = 0.6
RECENT_ANSWER_S = 0.4
MAX_CANDIDATE_LAG = 16  # Entries.
MAX_APPLICATION_SILENCE_S = 3.0  # Of a candidate for a handover.
MAX_HEALTH_AGE_S = 4.0  # Of a leader, which may be paused most of the time.
# A vacant lease is left to a much better candidate for this long.
DEFERRAL_S = 2.0
TERM_HISTORY_S = 1800.0  # Terms that ended earlier do not lengthen the cooldown.


class Election:
    def __init__(
        self,
        store: LocalStore,
        peers: list[Peer],
        copier: Copier,
        writer: MajorityWriter,
        membership: Membership,
        monitor: HealthMonitor,
        link_monitor: LinkMonitor,
    ) -> None:
        self.term: LeaderTerm | None = None
        self.application_ran_at = time.monotonic()  # Updated from the caller's event loop.
        self.workload: Workload | None = None  # Likewise.
        self._store = store
        self._monitor = monitor
        self._link_monitor = link_monitor
        self._term_end_times: list[float] = []
        self._peers = {peer.name: peer for peer in peers}
        self._copier = copier
        self._writer = writer
        self._membership = membership
        self._campaign_lock = asyncio.Lock()
        self._claim: LeaderRecord | None = None  # The record that campaign is trying to write.
        self._lease_revisions = (0, 0)
        self._renewed_at = self._observed_at = time.monotonic()
        self._observed_s = 0.0

    async def _wait_for_refresh(self) -> Ledger:
        while (ledger := self._membership.ledger) is None:
            await asyncio.sleep(CYCLE_INTERVAL_S)
        await ledger.refreshed.wait()
        return ledger

    def _get_active_term(self) -> LeaderTerm | None:
        return self.term if self.term and self.term.end_reason is None else None

    async def watch_term(self) -> None:
        """End the term as soon as this replica cannot be sure of its lease."""
        if (term := self._get_active_term()) is None:
            await asyncio.sleep(CYCLE_INTERVAL_S)
            return
        await term.ledger.refreshed.wait()
        if not term.ledger.has_quorum:
            term.end("etcd has no quorum")
        elif term.ledger.leader != term.record:
            term.end(f"the lease has passed to term {term.ledger.leader.term}")
        elif time.monotonic() - self.application_ran_at > APPLICATION_TIMEOUT_S:
            term.end(f"the event loop has been blocked for {APPLICATION_TIMEOUT_S:.0f} s")

    async def release_unused_lease(self) -> None:
        """Release a lease that is left from an ended term or from an earlier process."""
        ledger = await self._wait_for_refresh()
        term, record = self._get_active_term(), ledger.leader
        is_used = record == self._claim or (term is not None and record == term.record)
        if ledger.has_quorum and record.name == ledger.name and not is_used:
            await ledger.release_lease(record)

    async def follow_leader(self) -> None:
        """Move Raft leadership to the leader's member, so that no follower can delay a commit."""
        ledger = await self._wait_for_refresh()
        peer = self._peers.get(ledger.leader.name)
        if not (peer and peer.status and peer.status.has_quorum and peer.is_linked):
            return
        if ledger.has_quorum and peer.silent_s < RECENT_ANSWER_S:
            try:
                await self._transfer_raft_leadership(ledger, ledger.leader.member_id)
            except Unavailable:
                await asyncio.sleep(TRANSFER_INTERVAL_S)

    async def _transfer_raft_leadership(self, ledger: Ledger, member_id: str) -> None:
        if (await ledger.client.call("maintenance/status", {})).get("leader") == ledger.member_id:
            await ledger.client.call("maintenance/transfer-leadership", {"targetID": member_id})

    def _observe_lease(self, ledger: Ledger) -> tuple[bool, str]:
        """Return whether the lease can be taken, and why."""
        now = time.monotonic()
        if (revisions := ledger.get_lease_revisions()) != self._lease_revisions:
            self._lease_revisions, self._observed_s = revisions, 0.0
            self._renewed_at = self._observed_at  # The renewal may precede an outage of etcd.
        else:  # A long gap was an outage of etcd or of this process, not of the leader.
            self._observed_s += min(now - self._observed_at, 1.5 * RENEWAL_INTERVAL_S)
        self._observed_at = now
        record = ledger.leader
        if not record.name or ledger.incarnations.get(record.name) != record.incarnation:
            return True, "there is no leader"
        if (peer := self._peers.get(record.name)) is None:
            return False, "this replica has not released its lease yet"
        has_exited = peer.status is None and peer.refused_at > self._renewed_at
        unanswered_s = peer.silent_s if self.workload and self.workload.is_prepared else 0.0
        return decide_takeover(now - self._renewed_at, self._observed_s, has_exited, unanswered_s)

    def _is_eligible(self, ledger: Ledger) -> bool:
        """A replica that is far behind catches up first, and leaves the lease to its peer."""
        heads = self._store.database.heads
        lag = sum(
            max(head.index - (heads[stream].index if stream in heads else 0), 0)
            for stream, head in ledger.heads.items()
        )
        has_peer = any(peer.status for peer in self._peers.values())
        is_writable = time.monotonic() - self._store.failed_write_at > FAILED_WRITE_BACKOFF_S
        is_connected = has_peer and not self._membership.is_cut_off(ledger.name)
        max_lag = 0 if self._is_disk_full() else MAX_CANDIDATE_LAG
        return is_connected and is_writable and lag <= max_lag

    def _is_disk_full(self) -> bool:
        """Such a replica can still lead, to store the control entries that free space."""
        return self._store.space.has_refused_recently()

    def get_health(self) -> Health | None:
        workload, ledger, now = self.workload, self._membership.ledger, time.monotonic()
        if workload is None or ledger is None:
            return None
        is_running = ledger.has_quorum and now - self.application_ran_at < MAX_APPLICATION_SILENCE_S
        ends, is_prepared = self._term_end_times, workload.is_prepared and not self._is_disk_full()
        return self._monitor.get_health(
            workload,
            is_eligible=is_prepared and is_running and self._is_eligible(ledger),
            is_in_cooldown=bool(ends) and now - ends[-1] < compute_cooldown(len(ends)),
            link=self._link_monitor.get_health(),
        )

    def _collect_follower_healths(self, ledger: Ledger) -> dict[str, Health]:
        healths = {
            name: peer.health
            for name, peer in self._peers.items()
            if name != ledger.leader.name and peer.silent_s < 2 * RECENT_ANSWER_S
        }
        healths[ledger.name] = self.get_health()
        return {name: health for name, health in healths.items() if health}

    def _get_leader_health(self, ledger: Ledger) -> Health | None:
        leader = self._peers.get(ledger.leader.name)
        return leader.health if leader and leader.silent_s <= MAX_HEALTH_AGE_S else None

    def _find_handover(self, ledger: Ledger) -> Handover | None:
        holder = self._peers.get(ledger.leader.name)
        # Such a holder still renews its lease in etcd, but can write to no majority.
        if holder and holder.is_incompatible and self._is_eligible(ledger):
            return Handover(ledger.name, f"{holder.name} runs another release")
        name, health = ledger.leader.name, self._get_leader_health(ledger)
        followers = self._collect_follower_healths(ledger)
        if health and (handover := decide_handover(name, health, followers)):
            return handover
        if self._membership.is_cut_off(name) and self._is_eligible(ledger):
            reason = f"{name} exchanges large messages with neither peer's storage port"
            return Handover(ledger.name, reason, compute_cut_off_delay(len(self._list_term_ends())))
        return None

    def _list_term_ends(self) -> list[float]:
        return [end for end in self._term_end_times if time.monotonic() - end < TERM_HISTORY_S]

    async def probe_follower_link(self) -> None:
        """Measure the rate to the other follower if the leader waits for its own link."""
        ledger = await self._wait_for_refresh()
        if (leader := self._get_leader_health(ledger)) is None:
            return
        if plan := plan_probe(ledger.name, leader, self._collect_follower_healths(ledger)):
            (name,) = self._peers.keys() - {ledger.leader.name}
            await self._link_monitor.probe_if_due(self._peers[name], plan)

    def _has_better_candidate(self, ledger: Ledger) -> bool:
        # No probe shows whether the fault that stalled its etcd member is over.
        if (
            time.monotonic() - self._membership.suspended_at < TERM_HISTORY_S
            or self._is_disk_full()
        ):
            return True
        healths = self._collect_follower_healths(ledger)
        own = healths.get(ledger.name)
        return own is not None and any(
            other.is_eligible and describe_disadvantage(own, other) for other in healths.values()
        )

    async def _wait_for_claim(self) -> tuple[Ledger, str, bool]:
        """Return once this replica should lead: with the reason, and whether it is a handover."""
        term_number, held_at, justified_at = None, 0.0, inf
        while True:
            ledger = await self._wait_for_refresh()
            now = time.monotonic()
            if ledger.leader.term != term_number or not ledger.has_quorum:
                term_number, held_at, justified_at = ledger.leader.term, now, inf
            if not ledger.has_quorum:
                continue
            is_vacant, reason = self._observe_lease(ledger)
            handover = None if is_vacant else self._find_handover(ledger)
            held_at = held_at if is_vacant else now
            # The delay starts at the first evidence: a stall of the leader also stalls this loop.
            justified_at = min(justified_at, now) if handover else inf
            if handover and now - justified_at >= handover.delay_s:
                if handover.successor == ledger.name:
                    return ledger, handover.reason, True
            elif is_vacant and self._is_eligible(ledger):
                is_deferred = now - held_at < DEFERRAL_S and self._has_better_candidate(ledger)
                if not is_deferred:
                    return ledger, reason, False

    async def _start_term(
        self, ledger: Ledger, reason: str, is_handover: bool
    ) -> LeaderTerm | None:
        known_terms = [peer.status.term for peer in self._peers.values() if peer.status]
        number = max(ledger.leader.term, self._store.state.term, *known_terms) + 1
        record = self._claim = LeaderRecord(
            number, ledger.name, ledger.incarnation, ledger.member_id
        )
        try:
            await ledger.acquire_lease(record, ignore_renewals=is_handover)
        finally:
            self._claim = None
        if ledger.leader != record or ledger.is_closed:
            return None
        term = self.term = LeaderTerm(record, ledger, self._store, self._copier, self._writer)
        term.start_reason = reason
        try:
            await term.run(term.take_over())
        except BaseException:
            term.end("the takeover was interrupted")
            raise
        return term

    async def campaign(self) -> LeaderTerm:
        async with self._campaign_lock:
            if self.term is not None:
                self._term_end_times = [*self._list_term_ends(), time.monotonic()]
            while True:
                ledger, reason, is_handover = await self._wait_for_claim()
                try:
                    if term := await self._start_term(ledger, reason, is_handover):
                        logger.info("leading in term %d: %s", term.record.term, reason)
                        return term
                except (Unavailable, LeadershipLost) as error:
                    logger.warning("the takeover failed: %s", error)
                    await asyncio.sleep(FAILED_TAKEOVER_BACKOFF_S)

    async def resign(self) -> None:
        """Hand over the lease and Raft leadership, so that the peers need no timeout."""
        if self.term:
            self.term.end("the replica is stopping")
        ledger = self._membership.ledger
        peers = [peer for peer in self._peers.values() if peer.status and peer.status.has_quorum]
        if ledger is None or not ledger.has_quorum or not peers:
            return
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(RESIGNATION_TIMEOUT_S):
                if ledger.leader.name == ledger.name:
                    await ledger.release_lease(ledger.leader)
                successor = max(peers, key=lambda peer: peer.answered_at).name
                for member in (await ledger.client.call("cluster/member/list", {}))["members"]:
                    if member.get("name") == successor:
                        await self._transfer_raft_leadership(ledger, member["ID"])
