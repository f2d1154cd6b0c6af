"""Requests the fingerprints of one Check from holders and auditors, and replaces late ones."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.pki.credentials import verify_signature
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.messages import FingerprintRequest, Vouch, encode_vouch_statement
from gradcode.verification.auditors import AuditorDeck, Candidate
from gradcode.verification.check import SUMMARY_BYTES_PER_SEGMENT, Check, SignedVouch

# A worker that is slow now and then must not end up on probation; one that always withholds must.
LATE_REPLY_STRIKE = 0.34
AUDIT_TIMEOUT_STEPS = 0.3
MIN_POOL_TIMEOUT_SECONDS = 1.0


@dataclass
class Request:
    member: Member
    shards: tuple[int, ...]
    sent_at: float
    is_audit: bool
    is_cached: bool
    is_expired: bool = False


class Verifier:
    def __init__(self, attempt: Attempt, control: ControlWriter, check: Check) -> None:
        self._attempt = attempt
        self._control = control
        self.check = check
        self.is_auditing = False
        self._audit_at = 0.0
        self.unauditable: set[int] = set()  # No worker is eligible; the coordinator audits.
        self._requests: dict[tuple[str, tuple[int, ...]], Request] = {}
        self._asked: defaultdict[int, set[Member]] = defaultdict(set)
        # Requests that are answered or still within their deadline.
        self._voucher_counts: Counter[int] = Counter()
        self._auditor_counts: Counter[int] = Counter()
        self._late_names: set[str] = set()
        self._short_of_vouchers: set[int] = set()
        self._short_of_auditors: set[int] = set()
        self._voucher_sites: defaultdict[int, set[str]] = defaultdict(set)

    @property
    def is_settled(self) -> bool:
        """Whether no dispute is open and an audit that has started has finished."""
        is_audit_open = self.is_auditing and self.check.unaudited - self.check.unvouched
        return not self.check.disputed and not is_audit_open

    def start_vouching(self, now: float, is_cached: bool) -> None:
        attempt = self._attempt
        orders: defaultdict[Member, list[int]] = defaultdict(list)
        for shard in range(attempt.spec.shard_count):
            for member in filter(attempt.is_available, attempt.finished[shard]):
                orders[member].append(shard)
        self._send_requests(orders, now, is_audit=False, is_cached=is_cached)
        self._short_of_vouchers = set(self.check.unvouched)
        self._request_vouchers(now)

    def start_audit(self, now: float) -> None:
        self.is_auditing, self._audit_at = True, now
        for vouch in self.check.vouches:
            for shard in vouch.shards:
                self._voucher_sites[shard].add(vouch.signer.site)
        self._short_of_auditors = self.check.unaudited - self.check.unvouched
        self._request_auditors(now)

    def handle_vouch(self, member: Member, message: Vouch, payload: Buffer, now: float) -> None:
        request = self._requests.get((member.name, message.shards))
        size = SUMMARY_BYTES_PER_SEGMENT * self._attempt.layout.segment_count
        if request is None or len(payload) != size * len(message.shards):
            return
        summaries = [bytes(payload[start : start + size]) for start in range(0, len(payload), size)]
        digests = tuple(map(compute_short_digest, summaries))
        fields = (message.step_id, message.key, message.shards, digests)
        statement = encode_vouch_statement(*fields)
        if not verify_signature(member.identity.public_key, message.signature, statement):
            return
        del self._requests[member.name, message.shards]
        if request.is_cached:
            self._attempt.timings.vouch.add_sample(now - request.sent_at)
        # A replaced auditor can still dissent, but can no longer approve.
        is_assigned_auditor = request.is_audit and not request.is_expired
        vouch = SignedVouch(member.identity, *fields, message.signature)
        self.check.add_vouch(vouch, summaries, is_assigned_auditor)

    def hedge(self, now: float) -> None:
        for request in self._requests.values():
            if not request.is_expired and self._is_late(request, now):
                self._expire_request(request, now)
        self._request_vouchers(now)
        self._request_auditors(now)

    def describe_wait(self) -> str | None:
        if self._short_of_vouchers:
            group = min(self._short_of_vouchers) // self._attempt.spec.shards_per_group
            required_count = self._attempt.spec.config.coding.max_liars + 1
            return f"group {group} has fewer than the {required_count} workers needed to vouch"
        return None

    def list_late_vouchers(self) -> list[Member]:
        return [
            request.member
            for request in self._requests.values()
            if request.is_expired and not self._short_of_vouchers.isdisjoint(request.shards)
        ]

    def _is_late(self, request: Request, now: float) -> bool:
        attempt = self._attempt
        if not attempt.is_available(request.member):
            return True
        reply_timeout = attempt.timings.vouch.get_timeout(2)
        if request.is_cached:
            # A replacement must compute the shards, so a wait of half a shard is cheap.
            return now - request.sent_at > reply_timeout + attempt.timings.shard.median / 2
        grace_seconds = reply_timeout / 2
        if request.is_audit:  # Off the critical path, so a needless replacement costs more.
            least_timeout = AUDIT_TIMEOUT_STEPS * attempt.timings.step.median
            grace_seconds += max(0.0, least_timeout - request.member.shard_timeout)
        return attempt.is_overdue(request.member, now - grace_seconds, request.sent_at)

    def _expire_request(self, request: Request, now: float) -> None:
        request.is_expired = True
        if request.is_audit:
            self._auditor_counts.subtract(request.shards)
            shards = self.check.unaudited.intersection(request.shards)
            self._short_of_auditors |= shards
        else:
            self._voucher_counts.subtract(request.shards)
            shards = self.check.unvouched.intersection(request.shards)
            self._short_of_vouchers |= shards
        if shards:
            attempt, member = self._attempt, request.member
            attempt.event_counts["replaced_auditors" if request.is_audit else "late_vouchers"] += 1
            if member.name not in self._late_names:  # One delay expires all of its requests.
                self._late_names.add(member.name)
                attempt.fleet.add_strike(member.name, now, LATE_REPLY_STRIKE)
            attempt.fleet.mark_slow(member, now)

    def _list_candidates(self) -> list[Member]:
        return list(filter(self._attempt.is_available, self._attempt.ready_at))

    def _request_vouchers(self, now: float) -> None:
        attempt = self._attempt
        required_count = attempt.spec.config.coding.max_liars + 1
        self._short_of_vouchers = {
            shard
            for shard in self._short_of_vouchers & self.check.unvouched
            if self._voucher_counts[shard] < required_count
        }
        if not self._short_of_vouchers:
            return
        members: defaultdict[int | None, list[Member]] = defaultdict(list)
        for member in self._list_candidates():
            members[self._control.saved.groups.get(member.group_key)].append(member)
        orders: defaultdict[Member, list[int]] = defaultdict(list)
        for shard in sorted(self._short_of_vouchers):
            group, index = divmod(shard, attempt.spec.shards_per_group)
            holders, signers = (
                attempt.placements[group].holders[index],
                self.check.get_signers(shard),
            )
            candidates = sorted(
                (
                    m
                    for m in members[group]
                    if m not in self._asked[shard] and m.name not in signers
                ),
                key=lambda m: (m.slow_until > now, len(orders.get(m, ())), m not in holders),
            )
            for member in candidates[: required_count - self._voucher_counts[shard]]:
                orders[member].append(shard)
        self._send_requests(orders, now, is_audit=False, is_cached=False)

    def _request_auditors(self, now: float) -> None:
        attempt = self._attempt
        shards = sorted(self._short_of_auditors & self.check.unaudited)
        self._short_of_auditors = set()
        if not shards:
            return
        members = {
            member.name: member
            for member in self._list_candidates()
            if attempt.fleet.is_reliable(member, now) and member.is_responsive
        }
        if self._is_pool_incomplete(members, now):
            self._short_of_auditors = set(shards)
            return
        groups = self._control.saved.groups
        deck = AuditorDeck(
            {
                name: Candidate(member.identity.site, groups.get(member.group_key))
                for name, member in members.items()
            },
            attempt.environment.random,
        )
        attempt.environment.random.shuffle(shards)
        orders: defaultdict[Member, list[int]] = defaultdict(list)
        for shard in shards:
            group = shard // attempt.spec.shards_per_group
            ineligible = self.check.get_signers(shard) | {m.name for m in self._asked[shard]}
            for _ in range(attempt.spec.config.coding.audits - self._auditor_counts[shard]):
                name = deck.draw_auditor(group, self._voucher_sites[shard], ineligible)
                if name is None:
                    self.unauditable.add(shard)
                    break
                ineligible.add(name)
                orders[members[name]].append(shard)
        self._send_requests(orders, now, is_audit=True, is_cached=False)

    def _is_pool_incomplete(self, pool: Collection[str], now: float) -> bool:
        """Return whether the draw must wait for workers that are only slightly behind.

        A coalition needs no weights to forge a sum. Without the wait, it could finish a step
        before any honest worker is ready, and would be the only source of auditors.
        """
        attempt, fleet = self._attempt, self._attempt.fleet
        tolerated_count = attempt.spec.group_count * attempt.spec.config.coding.max_stragglers
        timeout = max(MIN_POOL_TIMEOUT_SECONDS, attempt.timings.shard.get_timeout(8))
        if len(fleet.workers) - len(pool) <= tolerated_count or now - self._audit_at > timeout:
            return False
        absent_count = sum(
            member.name not in pool
            and attempt.is_available(member)
            and not fleet.is_on_probation(member.name, now)
            and now - (member.unacknowledged_since or member.missed_request_at) < timeout
            for member in fleet.workers.values()
        )
        return absent_count > tolerated_count

    def _send_requests(
        self, orders: Mapping[Member, Iterable[int]], now: float, *, is_audit: bool, is_cached: bool
    ) -> None:
        step_id = self._attempt.plan.step_id
        for member, ordered_shards in orders.items():
            shards = tuple(ordered_shards)
            (self._auditor_counts if is_audit else self._voucher_counts).update(shards)
            for shard in shards:
                self._asked[shard].add(member)
            self._requests[member.name, shards] = Request(member, shards, now, is_audit, is_cached)
            request = FingerprintRequest(step_id, self.check.key, shards, is_audit)
            self._attempt.environment.send(member.name, request)
