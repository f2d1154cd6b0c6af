"""Open disputes: durable before the save of their version, and decided off the critical path."""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial

import msgspec
from msgspec import Struct, field

from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.evidence.proofs import (
    AttestedShard,
    Proof,
    Recomputation,
    Statement,
    check_proof,
    get_disputed_shards,
)
from gradcode.protocol.evidence.recomputer import Recomputer, Results, WeightSource
from gradcode.protocol.messages import LEADER, Bounds, StepContext
from gradcode.training.shard import JobResources

NOTE_KEY = "disputes-2"  # The suffix is the format.
MAX_NOTE_BYTES = 3 << 20
MAX_JUDGED_COUNT = 256  # Of the cases whose true digests are kept for late attestations.


class Dispute(Struct, array_like=True):
    """Statements about some shards of a step, of which at least one is said to be false."""

    shards: Bounds
    statements: list[Statement] = field(default_factory=list)
    accusers: list[str] = field(default_factory=list)  # Relays, or the leader, that say so.
    saved_summary: tuple[bytes, bytes] | None = None  # The key and digest that a save relied on.


@dataclass(eq=False)
class Case:
    context: StepContext
    dispute: Dispute
    is_judging: bool = False


@dataclass(frozen=True)
class Verdict:
    context: StepContext
    dispute: Dispute
    proofs: list[Proof]  # Those that check_proof has accepted.
    invalidates_version: bool  # The saved summary is false, so more workers collude than allowed.
    irreproducible_shard: int | None = None  # The leader's two computations of it differ.
    # By the key of each attestation: the result of Recomputation.get_summary_digest.
    true_digests: Mapping[bytes, bytes | None] | None = None
    decides_parts: bool = True  # See Recomputation. Otherwise no accusation is refuted.


class Disputes:
    def __init__(
        self,
        environment: LeaderEnvironment,
        job: JobResources,
        recomputer: Recomputer,
        is_excluded: Callable[[str], bool],
        is_live: Callable[[StepContext], bool],
        notes: Mapping[str, bytes],
    ) -> None:
        """is_live tells whether an attempt still collects signatures."""
        self._environment, self._job, self._recomputer = environment, job, recomputer
        self._is_excluded, self._is_live = is_excluded, is_live
        self.verdicts: list[Verdict] = []  # The caller removes each that it has acted on.
        self._unprovable: list[Case] = []  # Closed because their parent was never saved.
        self._cases: dict[tuple[StepContext, Bounds], Case] = {}
        self._closed: list[Case] = []  # They stay in the note until their outcomes are durable.
        self._true_digests: dict[tuple[StepContext, Bounds], Mapping[bytes, bytes | None]] = {}
        self._change_count = 0  # Of the changes that add evidence.
        self._unwritten_changes: dict[int, int] = {}  # By version: the count at its last change.
        self._is_writing = self._is_note_stale = False
        stored_type = list[tuple[StepContext, list[Dispute]]]
        for context, disputes in msgspec.msgpack.decode(
            notes.get(NOTE_KEY, b"\x90"), type=stored_type
        ):
            if context.job_id == job.spec.job_id:
                self._cases.update({(context, d.shards): Case(context, d) for d in disputes})
        self.inherited_contexts = {context for context, _ in self._cases}  # Of earlier terms.

    def is_durable(self, version: int) -> bool:
        """Return whether the next leader would read every open dispute up to version."""
        return all(other > version for other in self._unwritten_changes)

    def has_open_case(self, saved_version: int) -> bool:
        """Return whether a dispute about a saved version, or about the next, awaits its outcome."""
        versions = (case.context.version for case in self._cases.values())
        return bool(self.verdicts) or any(version <= saved_version + 1 for version in versions)

    def add_statements(
        self, context: StepContext, statements: Iterable[Statement], accuser: str | None = None
    ) -> None:
        """Add statements whose signatures are valid."""
        for statement in statements:
            shards = get_disputed_shards(statement)
            case = self._cases.setdefault((context, shards), Case(context, Dispute(shards)))
            if statement not in case.dispute.statements:
                case.dispute.statements.append(statement)
                self._record_change(context.version)
            if accuser is not None and accuser not in case.dispute.accusers:
                case.dispute.accusers.append(accuser)
                self._record_change(context.version)

    def record_save(self, context: StepContext, key: bytes, digests: Mapping[int, bytes]) -> None:
        """Note which summary of each disputed shard the step's save relies on."""
        for case in self._cases.values():
            dispute, (shard, stop) = case.dispute, case.dispute.shards
            summary = (key, digests[shard])
            if case.context == context and stop == shard + 1 and dispute.saved_summary != summary:
                dispute.saved_summary = summary
                self._record_change(context.version)

    def discard_save(self, context: StepContext) -> None:
        """Undo record_save for an attempt that will not be saved.

        The change is durable before the next save, so no verdict invalidates another attempt.
        """
        for case in (*self._closed, *self._cases.values()):
            if case.context == context:
                case.dispute.saved_summary = None
        self._record_change(0)  # The stored note can also have cases that _closed lacks.

    def advance(self, saved_version: int, source: WeightSource, are_outcomes_saved: bool) -> None:
        """Judge the disputes whose parent is saved, since only those can be checked again."""
        if self._closed and are_outcomes_saved and not self.verdicts:
            self._closed, self._is_note_stale = [], True
        self.judge_cases(saved_version + 1, source)
        self._write_note()

    def judge_cases(self, last_version: int, source: WeightSource) -> None:
        """Request the recomputations for the disputes up to last_version, and judge with them."""
        tried_names: set[str] = set()  # One verdict on a liar closes its other cases.
        for case in list(self._cases.values()):
            if case.context.version > last_version:
                continue
            names = _list_dissenters(case.dispute)
            is_deferred = names and names <= tried_names
            tried_names |= names
            if case.is_judging or is_deferred:
                continue
            is_contested = self._is_contested(case)
            if not is_contested and self._has_unconfirmed_summary(case):
                if self._is_live(case.context):  # Further signers may save the recomputation.
                    tried_names -= names
                    continue
                is_contested = True
            weights = source.find_weights(case.context) if is_contested else False
            if weights is False:
                self._unprovable += [case] * is_contested
                self._close_case(case)
                tried_names -= names
            elif weights is not None:
                shards = range(*case.dispute.shards)
                results = self._recomputer.get_results(case.context, shards, weights)
                repeated = results
                if results is not None and self._job.machine:  # A user's code may have state.
                    repeated = self._recomputer.get_results(case.context, shards, weights, True)
                if results is not None and repeated is not None:
                    self._judge_case(case, results, repeated)

    def list_contexts(self) -> set[StepContext]:
        """Return the attempts with an open dispute or an unapplied verdict."""
        return {context for context, _ in self._cases} | {item.context for item in self.verdicts}

    def take_unjudged_signers(self) -> dict[str, StepContext]:
        """Return the signers of the newly unprovable disputes, except those with an open one."""
        cases, self._unprovable = self._unprovable, []
        signers = {s.signer.name: case.context for case in cases for s in case.dispute.statements}
        for case in self._cases.values() if cases else ():
            for name in _list_dissenters(case.dispute):
                signers.pop(name, None)
        return signers

    def _record_change(self, version: int) -> None:
        self._change_count += 1
        self._unwritten_changes[version] = self._change_count
        self._is_note_stale = True

    def _is_contested(self, case: Case) -> bool:
        """Return whether a recomputation could prove anything that is not yet known."""
        digests: dict[bytes, set[bytes]] = {}
        true_digests = self._true_digests.get((case.context, case.dispute.shards), {})
        for statement in case.dispute.statements:
            if not self._is_excluded(statement.signer.name):
                if not isinstance(statement, AttestedShard) or LEADER in case.dispute.accusers:
                    return True
                if true_digests.get(statement.key, statement.digest) != statement.digest:
                    return True  # Even if only excluded workers contradict it.
                digests.setdefault(statement.key, set()).add(statement.digest)
        excluded = {
            (statement.key, statement.digest)
            for statement in case.dispute.statements
            if isinstance(statement, AttestedShard) and self._is_excluded(statement.signer.name)
        }
        # The others may be accomplices if they agree with a liar, or if the leader alone disagrees.
        remaining = {(key, digest) for key, values in digests.items() for digest in values}
        is_unexplained = not excluded or len(remaining) > len(digests) or remaining & excluded
        is_saved_forgery = case.dispute.saved_summary in excluded
        return bool(remaining and is_unexplained) or is_saved_forgery

    def _has_unconfirmed_summary(self, case: Case) -> bool:
        """Return whether too few remaining workers have signed a summary of unknown truth."""
        true_digests = self._true_digests.get((case.context, case.dispute.shards), {})
        counts = Counter(
            (statement.key, statement.digest)
            for statement in case.dispute.statements
            if isinstance(statement, AttestedShard) and statement.key not in true_digests
            if not self._is_excluded(statement.signer.name)
        )
        least_count, saved = self._job.spec.config.coding.signer_count, case.dispute.saved_summary
        return any(count < least_count and summary != saved for summary, count in counts.items())

    def _judge_case(self, case: Case, results: Results, repeated: Results) -> None:
        case.is_judging = True
        dispute, truth = case.dispute, Recomputation(self._job, case.context, results)
        statements, saved_summary = list(dispute.statements), dispute.saved_summary

        def contradicts_save(recomputation: Recomputation) -> bool:
            return saved_summary is not None and recomputation.get_summary_digest(
                saved_summary[0], dispute.shards[0]
            ) not in (None, saved_summary[1])

        def judge_statements() -> Verdict:
            second = Recomputation(self._job, case.context, repeated)
            for shard in results if repeated is not results else ():
                digests = {item.compute_result_digest(shard) for item in (truth, second)}
                if len(digests - {None}) > 1:
                    return Verdict(case.context, dispute, [], contradicts_save(second), shard)
            proofs = [Proof(case.context, statement) for statement in statements]
            accepted = [proof for proof in proofs if check_proof(proof, truth)]
            keys = {item.key for item in statements if isinstance(item, AttestedShard)}
            true_digests = {key: truth.get_summary_digest(key, dispute.shards[0]) for key in keys}
            fields = (contradicts_save(truth), None, true_digests, truth.decides_parts)
            return Verdict(case.context, dispute, accepted, *fields)

        is_current = partial(_is_unchanged, dispute, len(statements), saved_summary)
        self._environment.submit("check", judge_statements, partial(self._accept, case, is_current))

    def _accept(self, case: Case, is_current: Callable[[], bool], verdict: Verdict) -> None:
        case.is_judging = False
        if is_current():
            self.verdicts.append(verdict)
            if verdict.proofs and verdict.true_digests:
                self._true_digests[case.context, case.dispute.shards] = verdict.true_digests
                self._true_digests = dict(list(self._true_digests.items())[-MAX_JUDGED_COUNT:])
            self._close_case(case)

    def _close_case(self, case: Case) -> None:
        del self._cases[case.context, case.dispute.shards]
        self._closed.append(case)

    def _write_note(self) -> None:
        if self._is_writing or not self._is_note_stale:
            return
        by_context: dict[StepContext, list[Dispute]] = {}
        free_bytes, change_count = MAX_NOTE_BYTES, self._change_count
        for case in (*self._closed, *self._cases.values()):
            free_bytes -= len(msgspec.msgpack.encode(case.dispute))
            free_bytes -= 0 if case.context in by_context else len(case.context.scales)
            if free_bytes > 0:  # Others are stored once these have a verdict.
                by_context.setdefault(case.context, []).append(case.dispute)
        self._is_writing, self._is_note_stale = True, False

        def finish_write() -> None:
            changes, self._is_writing = self._unwritten_changes.items(), False
            self._unwritten_changes = {key: n for key, n in changes if n > change_count}

        note = msgspec.msgpack.encode(list(by_context.items()))
        self._environment.save_note(NOTE_KEY, note, finish_write)


def _list_dissenters(dispute: Dispute) -> set[str]:
    """Return the signers of a summary that fewer workers have signed than another."""
    signers: dict[tuple[bytes, bytes], set[str]] = {}
    for statement in dispute.statements:
        if isinstance(statement, AttestedShard):
            signers.setdefault((statement.key, statement.digest), set()).add(statement.signer.name)
    return set().union(*sorted(signers.values(), key=len)[:-1])


def _is_unchanged(dispute: Dispute, count: int, summary: tuple[bytes, bytes] | None) -> bool:
    return (len(dispute.statements), dispute.saved_summary) == (count, summary)
