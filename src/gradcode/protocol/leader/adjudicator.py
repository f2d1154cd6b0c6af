"""Judges every dispute, also if its step is refused or the leader changes, and excludes liars."""

from collections.abc import Callable, Set
from dataclasses import dataclass
from functools import partial

import msgspec
from msgspec.structs import replace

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
from gradcode.protocol.leader.machines import Machines
from gradcode.protocol.leader.recomputer import AuditCapacity, Recomputer, Results
from gradcode.protocol.messages import Dismissal
from gradcode.schema.records import Exclusion
from gradcode.training.shard import JobResources

NOTE_PREFIX = "disputes-"
NOTE_KEY = f"{NOTE_PREFIX}1"  # The suffix is the format.
MAX_NOTE_BYTES = 3 << 20
RETRY_SECONDS = 1.0


def decode_disputes(notes: dict[str, bytes]) -> list[Dispute]:
    """Raise ValueError if open disputes have another format, rather than lose their evidence."""
    for key, value in notes.items():
        if key.startswith(NOTE_PREFIX) and key != NOTE_KEY and msgspec.msgpack.decode(value):
            raise ValueError(f"the note {key!r} has an unknown format, expected {NOTE_KEY!r}")
    return msgspec.msgpack.decode(notes[NOTE_KEY], type=list[Dispute]) if NOTE_KEY in notes else []


@dataclass(eq=False)
class Case:
    dispute: Dispute
    recomputer: Recomputer
    callback: Callable[[Verdict], None]
    retry_at: float | None = None
    note_number: int = 0  # Of the first write that has all of its evidence.


class Adjudicator:
    def __init__(
        self,
        environment: LeaderEnvironment,
        job: JobResources,
        control: ControlWriter,
        events: EventLog,
        remove_member: Callable[[str], None],
        advance: Callable[[], None],
    ) -> None:
        self._environment, self._job = environment, job
        self._control, self._events = control, events
        self._remove_member, self._advance = remove_member, advance
        self.machines = Machines(job.machine)
        self.capacity = AuditCapacity(environment, job)
        self.outage: str | None = None  # Why the coordinator cannot read a batch.
        self._cases: list[Case] = []
        self._judged: list[Dispute] = []  # Their exclusions are not yet durable.
        self._pending_evidence: dict[str, bytes] = {}  # By signer, in the next control write.
        self._started_note_count = self._finished_note_count = 0
        self._is_note_stale = False

    @property
    def excluded_names(self) -> Set[str]:
        return self._control.latest.exclusions.keys()

    @property
    def is_durable(self) -> bool:
        """Whether the next leader would read every exclusion and every open dispute."""
        return self._are_exclusions_saved() and all(
            case.note_number <= self._finished_note_count for case in self._cases
        )

    def has_open_evidence(self, saved_version: int) -> bool:
        """Return whether a dispute about a saved version, or about the next, awaits a verdict."""
        disputes = (case.dispute for case in self._cases)
        return any(d.has_evidence and d.version <= saved_version + 1 for d in disputes)

    def add_case(
        self, dispute: Dispute, recomputer: Recomputer, callback: Callable[[Verdict], None]
    ) -> Case:
        """Keep dispute for later leaders. The caller must start or dismiss the case."""
        case = Case(dispute, recomputer, callback)
        self._cases.append(case)
        self.update_case(case)
        return case

    def update_case(self, case: Case) -> None:
        """Call after statements were added to its dispute."""
        if case.dispute.has_evidence:
            case.note_number, self._is_note_stale = self._started_note_count + 1, True

    def start_case(self, case: Case) -> None:
        def judge_results(results: Results | None) -> None:
            if results is None:
                self._close_case(case, Verdict())
            else:
                # Encoding a group's messages again must not delay the checks of sums.
                self._environment.submit(
                    "audit" if case.dispute.group else "check",
                    partial(judge_dispute, self._job, case.dispute, results),
                    partial(self._close_case, case),
                )

        case.recomputer.request(case.dispute.shards, judge_results)

    def dismiss_case(self, case: Case) -> None:
        """Remove a case that can prove nothing about any node that is not yet excluded."""
        self._cases.remove(case)
        if case.dispute.has_evidence:
            self._judged.append(case.dispute)

    def handle_tick(self, now: float) -> None:
        for case in list(self._cases):
            if case.retry_at is not None and now >= case.retry_at:
                case.retry_at = None
                self.start_case(case)

    def exclude(self, proof: FaultProof, version: int, parent_id: str) -> None:
        name, exclusions = proof.signer.name, self._control.latest.exclusions
        if name in exclusions:
            return
        job_id = self._job.spec.job_id
        # The exclusions of one write share a blob, since each blob needs its own stream and fsync.
        pending = self._pending_evidence if self._control.pending_blob else {}
        self._pending_evidence = pending | {name: proof.encode_evidence(job_id, version, parent_id)}
        evidence = b",\n".join(self._pending_evidence.values())
        evidence = b"[%s]" % evidence if pending else evidence
        digest = compute_digest(evidence)
        exclusions = {
            other: replace(item, evidence=digest) if other in pending else item
            for other, item in exclusions.items()
        }
        exclusion = Exclusion(name, job_id, version, proof.reason, digest)
        if proof.signer.role == "worker":
            exclusion = self.machines.classify_exclusion(exclusion)

        def announce_exclusion() -> None:
            kind = "exclusion" if exclusion.state == "excluded" else "incompatible"
            self._events.add_event(kind, version, f"{name} {exclusion.reason}")
            self._environment.send(name, Dismissal(f"{exclusion.state}: it {exclusion.reason}"))
            self._advance()

        self._control.update(
            announce_exclusion, evidence, exclusions=exclusions | {name: exclusion}
        )
        self._remove_member(name)

    def store_disputes(self) -> None:
        """Write the open evidence where the next leader reads it, if it has changed."""
        if self._judged and self._are_exclusions_saved():
            self._judged, self._is_note_stale = [], True
        if not self._is_note_stale or self._started_note_count > self._finished_note_count:
            return
        items, free_bytes = [], MAX_NOTE_BYTES
        for dispute in (*self._judged, *(case.dispute for case in self._cases)):
            if dispute.has_evidence and len(item := msgspec.msgpack.encode(dispute)) <= free_bytes:
                items.append(msgspec.Raw(item))  # Others are stored once these have a verdict.
                free_bytes -= len(item)
        self._is_note_stale = False
        self._started_note_count += 1

        def finish_write() -> None:
            self._finished_note_count += 1
            self._advance()

        self._environment.save_note(NOTE_KEY, msgspec.msgpack.encode(items), finish_write)

    def _are_exclusions_saved(self) -> bool:
        return self._control.saved.exclusions is self._control.latest.exclusions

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
        for proof in verdict.proofs:
            self.exclude(proof, dispute.version, dispute.parent_id)
        self.dismiss_case(case)
        case.callback(verdict)
        self._advance()
