"""Judges every dispute, also if its step is refused or the leader changes, and excludes liars."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np

from gradcode.common.hashing import compute_digest, compute_short_digest
from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.disputes import (
    Dispute,
    FaultProof,
    Verdict,
    judge_dispute,
    prove_false_attestations,
)
from gradcode.protocol.leader.events import EventLog
from gradcode.protocol.leader.recomputer import AuditCapacity, Recomputer, Results
from gradcode.protocol.messages import Dismissal
from gradcode.schema.records import Exclusion
from gradcode.training.shard import JobResources

NOTE_KEY = "disputes-1"
MAX_NOTE_BYTES = 3 << 20
RETRY_SECONDS = 1.0


def decode_disputes(notes: dict[str, bytes]) -> list[Dispute]:
    return msgspec.msgpack.decode(notes[NOTE_KEY], type=list[Dispute]) if NOTE_KEY in notes else []


@dataclass(eq=False)
class Case:
    dispute: Dispute
    recomputer: Recomputer
    callback: Callable[[Verdict], None]
    retry_at: float | None = None


class Adjudicator:
    def __init__(
        self,
        environment: LeaderEnvironment,
        job: JobResources,
        control: ControlWriter,
        events: EventLog,
        inherited: Iterable[Dispute],
        remove_member: Callable[[str], None],
        advance: Callable[[], None],
    ) -> None:
        self._environment, self._job = environment, job
        self._control, self._events = control, events
        self._remove_member, self._advance = remove_member, advance
        self.capacity = AuditCapacity(environment, job)
        self.outage: str | None = None  # Why the coordinator cannot read a batch.
        self._inherited = [dispute for dispute in inherited if dispute.job_id == job.spec.job_id]
        self._cases: list[Case] = []
        self._judged: list[Dispute] = []  # Their exclusions are not yet durable.
        self._is_note_stale = self._is_writing = False

    @property
    def are_exclusions_saved(self) -> bool:
        return self._control.saved.exclusions is self._control.latest.exclusions

    def has_open_evidence(self, saved_version: int) -> bool:
        """Return whether a dispute about a saved version, or about the next, awaits a verdict."""
        disputes = [*self._inherited, *(case.dispute for case in self._cases)]
        return any(d.has_evidence and d.version <= saved_version + 1 for d in disputes)

    def submit(
        self, dispute: Dispute, recomputer: Recomputer, callback: Callable[[Verdict], None]
    ) -> None:
        case = Case(dispute, recomputer, callback)
        self._cases.append(case)
        if dispute.has_evidence:
            self.store_disputes()
        self._start_case(case)

    def resume_inherited(self, saved_version: int) -> None:
        """Start the disputes of earlier leaders whose parents are saved."""
        while dispute := next((d for d in self._inherited if d.version <= saved_version + 1), None):
            self._inherited.remove(dispute)
            context = (
                dispute.version,
                dispute.parent_id,
                np.frombuffer(dispute.scales, np.float32),
            )
            recomputer = Recomputer(self._environment, self._job, self.capacity, *context, None)
            self.submit(dispute, recomputer, lambda verdict: None)

    def handle_tick(self, now: float) -> None:
        for case in list(self._cases):
            if case.retry_at is not None and now >= case.retry_at:
                case.retry_at = None
                self._start_case(case)

    def exclude(self, proof: FaultProof, version: int, parent_id: str) -> None:
        name, exclusions = proof.signer.name, self._control.latest.exclusions
        if name in exclusions:
            return
        job_id = self._job.spec.job_id
        evidence = proof.encode_evidence(job_id, version, parent_id)
        exclusion = Exclusion(name, job_id, version, proof.reason, compute_digest(evidence))

        def announce_exclusion() -> None:
            self._events.add_event("exclusion", version, f"{name} {proof.reason}")
            self._environment.send(name, Dismissal(f"excluded: it {proof.reason}"))
            self._forget_judged()
            self._advance()

        self._control.update(
            announce_exclusion, evidence, exclusions=exclusions | {name: exclusion}
        )
        self._remove_member(name)

    def store_disputes(self) -> None:
        """Write the open evidence where the next leader reads it."""
        self._is_note_stale = True
        if self._is_writing:
            return
        disputes = [*self._inherited, *self._judged, *(case.dispute for case in self._cases)]
        disputes = [dispute for dispute in disputes if dispute.has_evidence]
        while len(note := msgspec.msgpack.encode(disputes)) > MAX_NOTE_BYTES:
            disputes.pop()  # It is stored once earlier ones have a verdict.
        self._is_note_stale, self._is_writing = False, True

        def finish_write() -> None:
            self._is_writing = False
            if self._is_note_stale:
                self.store_disputes()

        self._environment.save_note(NOTE_KEY, note, finish_write)

    def _start_case(self, case: Case) -> None:
        def judge_results(results: Results | None) -> None:
            if results is None:
                self._close_case(case, Verdict())
            else:
                judge = partial(judge_dispute, self._job, case.dispute, results)
                self._environment.submit("check", judge, partial(self._close_case, case))

        case.recomputer.request(case.dispute.shards, judge_results)

    def _close_case(self, case: Case, verdict: Verdict) -> None:
        dispute, failure = case.dispute, verdict.failure
        if failure and failure[1].kind == "unavailable":
            self.outage = failure[1].detail
            case.retry_at = self._environment.get_time() + RETRY_SECONDS
            return
        self.outage = None
        digests = {shard: compute_short_digest(s) for shard, s in verdict.summaries.items()}
        if failure and failure[1].kind != "error":
            digests[failure[0]] = b""
        for shard, digest in digests.items():
            verdict.proofs += prove_false_attestations(dispute.attestations, shard, digest)
        self._cases.remove(case)
        for proof in verdict.proofs:
            self.exclude(proof, dispute.version, dispute.parent_id)
        if dispute.has_evidence:
            self._judged.append(dispute)
            self._forget_judged()
        case.callback(verdict)
        self._advance()

    def _forget_judged(self) -> None:
        if self._judged and self.are_exclusions_saved:
            self._judged = []
            self.store_disputes()
