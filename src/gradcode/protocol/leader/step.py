"""One attempt at a version: collect the sum, apply it, check it, audit it, settle disputes."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from math import isfinite
from typing import Literal, Protocol, TypeVar

import msgspec

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.pki.credentials import Identity, verify_signature
from gradcode.protocol.environment import Executor
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.candidate import check_candidate, create_candidate
from gradcode.protocol.leader.collection import Collection, Piece
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.leader.recompute import Conviction, Recomputation, recompute_shards
from gradcode.protocol.leader.verifier import Verifier
from gradcode.protocol.messages import (
    Objection,
    Part,
    Progress,
    Ready,
    Receipt,
    RelayStepMessage,
    SliceSum,
    TracedPart,
    Vouch,
    WorkerStepMessage,
    encode_objection_statement,
    encode_vouch_statement,
)
from gradcode.schema.task import FloatArray
from gradcode.training.shard import ShardFailure
from gradcode.training.step_builder import Candidate
from gradcode.verification.check import KEY_SIZE, Check, SignedVouch

Result = TypeVar("Result")
AUDIT_NOTE_COUNT = 4  # Exceeds the number of unsaved steps.


class OpenAudit(msgspec.Struct, frozen=True):
    """Stored before auditors are drawn, so that no retry or failover cancels an audit."""

    job_id: str
    version: int
    parent_id: str
    scales: bytes
    vouches: list[SignedVouch]
    format: Literal[1] = 1


class StepOwner(Protocol):
    control: ControlWriter
    open_audits: dict[int, OpenAudit]

    def advance(self) -> None: ...

    def has_saved_parent(self, step: "Step") -> bool: ...

    def handle_rejection(self, step: "Step") -> None: ...

    def handle_conviction(self, step: "Step", conviction: Conviction) -> None: ...

    def handle_shard_failure(self, step: "Step", shard: int, failure: ShardFailure) -> None: ...


@dataclass
class Claim:
    """One claimed sum and the progress of its verification."""

    verifier: Verifier
    candidate: Candidate | None = None
    is_checking: bool = False
    ratios: FloatArray | None = None  # Set once the sum has matched the vouched fingerprints.


class Step:
    def __init__(self, attempt: Attempt, owner: StepOwner) -> None:
        self.attempt = attempt
        self.version = attempt.plan.version
        self.collection = Collection(attempt, owner.advance)
        self.claim: Claim | None = None
        self.is_discarded = False
        self.is_forgotten = False  # A later plan has told workers and relays to drop this step.
        self.rejected_count = 0
        self.losses: defaultdict[int, list[float]] = defaultdict(list)
        self.milestones: dict[str, float] = {}  # When each phase last ended.
        self._owner = owner
        self._environment = attempt.environment
        self._verifiers: dict[bytes, Verifier] = {}
        self._resumed: list[Verifier] = []
        self._failed_check: Check | None = None
        self._objections: defaultdict[int, list[tuple[Identity, Objection]]] = defaultdict(list)
        self._objector_names: set[str] = set()
        self._lying_groups: set[int] = set()
        self._is_diagnosing = self._is_recomputing = False
        self._resume_open_audit()

    @property
    def is_settled(self) -> bool:
        """Whether no dispute, objection or audit is open."""
        return (
            not (self._objections or self.collection.disputed_groups or self._is_recomputing)
            and not self._resumed
            and all(verifier.is_settled for verifier in self._verifiers.values())
        )

    @property
    def is_verified(self) -> bool:
        claim = self.claim
        if claim is None or claim.ratios is None:
            return False
        return not claim.verifier.check.unaudited and self.is_settled

    @property
    def awaits_workers(self) -> bool:
        """Whether parts or vouches are missing, and a refusal would end no dispute or audit."""
        claim, collection = self.claim, self.collection
        return (
            bool(claim.verifier.check.unvouched if claim else not collection.is_complete)
            and not (self._objections or collection.disputed_groups or self._is_recomputing)
            and all(verifier.is_settled for verifier in self._verifiers.values())
        )

    @property
    def has_objections(self) -> bool:
        return bool(self._objections)

    def handle_message(
        self,
        member: Member,
        message: WorkerStepMessage | RelayStepMessage,
        payload: Buffer,
        wire_size: int,
    ) -> None:
        attempt, now = self.attempt, self._environment.get_time()
        if member.address is not None:
            match message:
                case Receipt():
                    self.collection.handle_receipt(member, message, now)
                case SliceSum():
                    self.collection.handle_sum(member, message, payload, now)
                case TracedPart():
                    self.collection.handle_traced_part(member, message, payload, now)
            return
        used_bytes = attempt.used_bytes[member.name]
        if isinstance(message, Ready):
            wire_size += max(message.download_request_bytes, 0)
        if used_bytes + wire_size > attempt.spec.byte_budget:
            attempt.dropped.add(member)
            attempt.fleet.add_strike(member.name, now)
            return
        member.last_message_at = now
        match message:
            case Ready() if member not in attempt.ready_at:
                attempt.ready_at[member] = now
                attempt.add_sample(attempt.timings.ready, member, now - attempt.started_at)
            case Progress():
                self._handle_progress(member, message, now)
            case Part():
                self.collection.handle_part(member, message, payload, now)
            case Vouch() if message.key in self._verifiers:
                self._verifiers[message.key].handle_vouch(member, message, payload, now)
            case Objection():
                self._handle_objection(member, message)
        attempt.used_bytes[member.name] = used_bytes + wire_size

    def hedge(self, now: float) -> None:
        if not self.collection.is_complete:
            self.collection.hedge(now)
        for verifier in self._verifiers.values():
            if verifier.is_auditing or (self.claim and verifier is self.claim.verifier):
                verifier.hedge(now)

    def advance(self) -> None:
        claim = self.claim
        if claim is None and self.collection.is_complete and not self._is_diagnosing:
            if self._failed_check:
                self._start_diagnosis(self._failed_check)
            else:
                self._claim_sum()
        elif claim and not (claim.is_checking or claim.verifier.check.unvouched):
            self._start_sum_check(claim)
        if not self._is_recomputing and self._owner.has_saved_parent(self):
            while self.collection.convictions:
                self._convict(self.collection.convictions.pop())
            self._start_recomputation()

    def _submit(
        self, executor: Executor, function: Callable[[], Result], callback: Callable[[Result], None]
    ) -> None:
        def finish(result: Result) -> None:
            if not self.is_discarded:
                callback(result)
                self._owner.advance()

        self._environment.submit(executor, function, finish)

    def _handle_progress(self, member: Member, message: Progress, now: float) -> None:
        attempt, shard = self.attempt, message.shard
        if not 0 <= shard < attempt.spec.shard_count:
            return
        member.last_progress_at = now
        if (seconds := min(message.seconds, now - attempt.started_at)) > 0:
            member.add_shard_sample(seconds)
            attempt.add_sample(attempt.timings.shard, member, seconds)
        group, index = divmod(shard, attempt.spec.shards_per_group)
        is_holder = member in attempt.placements[group].holders[index]
        if is_holder and member not in attempt.finished[shard]:
            attempt.finished[shard][member] = None
            attempt.finished_at[member] = now
            if isfinite(message.loss):
                self.losses[shard].append(message.loss)
            self.collection.groups[group].handle_progress(member, shard, now)

    def _handle_objection(self, member: Member, message: Objection) -> None:
        statement = encode_objection_statement(message.step_id, message.shard, message.kind)
        if (
            0 <= message.shard < self.attempt.spec.shard_count
            and member not in self.attempt.dropped
            and verify_signature(member.identity.public_key, message.signature, statement)
        ):
            self.attempt.dropped.add(member)
            # By name: each objection blocks the save, and a reconnection creates a new Member.
            if member.name not in self._objector_names:
                self._objector_names.add(member.name)
                self._objections[message.shard].append((member.identity, message))

    def _claim_sum(self) -> None:
        """Fix the claimed sum, and only then draw the key."""
        attempt, now = self.attempt, self._environment.get_time()
        self.milestones["compute"] = max(rounds.cut_at for rounds in self.collection.groups)
        self.milestones["upload"] = now
        pieces = self.collection.list_pieces()
        check = Check(attempt.spec, self._environment.random.randbytes(KEY_SIZE))
        verifier = self._verifiers[check.key] = Verifier(attempt, self._owner.control, check)
        claim = self.claim = Claim(verifier)

        def accept_candidate(candidate: Candidate) -> None:
            claim.candidate = candidate
            self.milestones["optimizer"] = self._environment.get_time()

        self._submit("optimizer", partial(create_candidate, attempt, pieces), accept_candidate)
        # Workers drop their gradients once a sum has matched its fingerprints.
        verifier.start_vouching(now, is_cached="fingerprints" not in self.milestones)

    def _start_sum_check(self, claim: Claim) -> None:
        if claim.candidate is None:
            return
        claim.is_checking = True
        claims = claim.verifier.check.get_claims(self.attempt.layout)

        def accept_result(ratios: FloatArray | None) -> None:
            if claim is not self.claim:
                return
            if ratios is None:
                self._reject_claim(claim)
                return
            claim.ratios = ratios
            self.milestones["fingerprints"] = self._environment.get_time()
            if self.attempt.spec.config.coding.audits:
                self._store_open_audit(claim.verifier)

        check = partial(check_candidate, self.attempt, claim.candidate, claims)
        self._submit("check", check, accept_result)

    def _store_open_audit(self, verifier: Verifier) -> None:
        attempt = self.attempt
        verifiers = [v for v in self._verifiers.values() if v.is_auditing or v in self._resumed]
        unfinished = [v for v in verifiers if v.check.unaudited - v.check.unvouched]
        vouches = [vouch for v in (*unfinished, verifier) for vouch in v.check.vouches]
        plan = attempt.plan
        audit = OpenAudit(attempt.spec.job_id, self.version, plan.parent_id, plan.scales, vouches)
        self._owner.open_audits[self.version] = audit

        def draw_auditors() -> None:
            if not self.is_discarded:
                for pending in (*self._resumed, verifier):
                    pending.start_audit(self._environment.get_time())
                self._resumed = []
                self._owner.advance()

        key = f"audit-{self.version % AUDIT_NOTE_COUNT}"
        self._environment.save_note(key, msgspec.msgpack.encode(audit), draw_auditors)

    def _resume_open_audit(self) -> None:
        audit, plan = self._owner.open_audits.get(self.version), self.attempt.plan
        if audit is None or (audit.parent_id, audit.scales) != (plan.parent_id, plan.scales):
            return
        for vouch in audit.vouches:
            if vouch.key not in self._verifiers:
                check = Check(self.attempt.spec, vouch.key)
                self._verifiers[vouch.key] = Verifier(self.attempt, self._owner.control, check)
                self._resumed.append(self._verifiers[vouch.key])
            self._verifiers[vouch.key].check.add_vouch(vouch)

    def _reject_claim(self, claim: Claim) -> None:
        self.claim, self._failed_check = None, claim.verifier.check
        self.rejected_count += 1
        self._owner.handle_rejection(self)

    def _start_diagnosis(self, check: Check) -> None:
        """Find the wrong pieces. The old key may reject a sum, but only a new one accepts it."""
        self._is_diagnosing = True
        claims, slices = check.get_claims(self.attempt.layout), self.attempt.slices
        pieces = self.collection.list_pieces()  # A recomputed one fails only on false vouches.

        def find_wrong_segments() -> list[tuple[int, ...]]:
            return [
                claims.find_wrong_segments(piece.values, piece.groups, slices[piece.slice_index])
                for piece in pieces
            ]

        def reject_pieces(wrong_segments: list[tuple[int, ...]]) -> None:
            self._is_diagnosing = False
            if not any(wrong_segments):
                self._failed_check = None
            for piece, segments in zip(pieces, wrong_segments, strict=True):
                if segments:
                    self._reject_piece(piece, segments)

        self._submit("check", find_wrong_segments, reject_pieces)

    def _reject_piece(self, piece: Piece, segments: tuple[int, ...]) -> None:
        may_repair = self._lying_groups.isdisjoint(piece.groups)
        self.collection.reject_piece(piece, segments, may_repair, self._environment.get_time())

    def _start_recomputation(self) -> None:
        shards = set(self._objections)
        for verifier in self._verifiers.values():
            shards |= verifier.check.disputed | (verifier.unauditable & verifier.check.unaudited)
        group, parts, collection = None, None, self.collection
        # A complete collection is not hedged, so its traces have no timeout.
        if collection.disputed_groups and (collection.is_complete or not collection.is_tracing):
            group = min(collection.disputed_groups)
            shards = set(self.attempt.spec.get_group_shards(group))
            parts = collection.list_signed_parts(group)
        if shards:
            self._is_recomputing = True
            self.attempt.event_counts["recomputed_shards"] += len(shards)
            keys = list(self._verifiers)
            recompute = partial(recompute_shards, self.attempt, sorted(shards), keys, parts)
            self._submit("gradient", recompute, partial(self._settle_disputes, shards, group))

    def _settle_disputes(self, shards: set[int], group: int | None, result: Recomputation) -> None:
        self._is_recomputing = False
        if result.failure:
            failed_shard, failure = result.failure
            if failure.kind != "error":
                for verifier in self._verifiers.values():
                    self._settle_shard(verifier.check, failed_shard, b"")
            self._owner.handle_shard_failure(self, failed_shard, failure)
            return
        for (key, shard), summary in result.summaries.items():
            self._settle_shard(self._verifiers[key].check, shard, summary)
        for conviction in result.convictions:
            self._convict(conviction)
        for shard in sorted(shards):
            for signer, objection in self._objections.pop(shard, ()):
                self._overrule_objection(signer, objection)
        if group is not None and result.total is not None:
            self.collection.accept_recomputed_sum(group, result.total)
        claim = self.claim
        if claim and claim.verifier.check.take_false_claim() and claim.is_checking:
            self._reject_claim(claim)

    def _settle_shard(self, check: Check, shard: int, summary: bytes) -> None:
        for vouch in check.settle_shard(shard, summary):
            self._lying_groups.add(shard // self.attempt.spec.shards_per_group)
            details = {
                "shard": shard,
                "key": vouch.key,
                "signed_digest": vouch.digests[vouch.shards.index(shard)].hex(),
                "recomputed_digest": compute_short_digest(summary).hex(),
            }
            statement = encode_vouch_statement(
                vouch.step_id, vouch.key, vouch.shards, vouch.digests
            )
            reason = f"signed a wrong fingerprint of shard {shard}"
            self._convict(Conviction(vouch.signer, reason, statement, vouch.signature, details))

    def _overrule_objection(self, signer: Identity, objection: Objection) -> None:
        if objection.kind == "error":  # A local fault, such as a failed read, is not a lie.
            self.attempt.fleet.add_strike(signer.name, self._environment.get_time(), 2)
            return
        shard = objection.shard
        statement = encode_objection_statement(objection.step_id, shard, objection.kind)
        reason = f"signed a false report of {objection.kind} values in shard {shard}"
        self._convict(Conviction(signer, reason, statement, objection.signature, {"shard": shard}))

    def _convict(self, conviction: Conviction) -> None:
        self.attempt.event_counts["convictions"] += 1
        self._owner.handle_conviction(self, conviction)
