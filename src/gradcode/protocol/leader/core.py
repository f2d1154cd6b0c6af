"""The leader's state machine for one job: sessions, the join test, exclusions and the deadline.

Every event changes some part's state, and then _advance takes whatever action has become possible.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from math import inf
from typing import cast

from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import Identity
from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.evidence.disputes import Disputes, Verdict
from gradcode.protocol.evidence.exclusions import create_exclusions
from gradcode.protocol.evidence.machines import Machines
from gradcode.protocol.evidence.proofs import AttestedShard, Proof
from gradcode.protocol.evidence.recomputer import Recomputer, WeightSource
from gradcode.protocol.health.probation import Offense
from gradcode.protocol.health.relay_faults import RelayFaults
from gradcode.protocol.leader.attempt import Services
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.events import EventLog
from gradcode.protocol.leader.fleet import Fleet, Member
from gradcode.protocol.leader.loopback import LoopbackEnvironment
from gradcode.protocol.leader.pipeline import Pipeline, describe_outage
from gradcode.protocol.leader.scheduler import Scheduler
from gradcode.protocol.leader.signature_queue import SignatureQueue
from gradcode.protocol.leader.status import project_finish
from gradcode.protocol.leader.verifier import Verifier
from gradcode.protocol.messages import (
    LEADER,
    MAX_UNSAVED_STEPS,
    Accusation,
    Attestation,
    Backlog,
    Bounds,
    BudgetSpent,
    CopyOffer,
    Dismissal,
    Drain,
    ErrorReport,
    JobOffer,
    JoiningUsage,
    Message,
    OwnerOrder,
    OwnerReport,
    OwnerStatus,
    Part,
    Probe,
    Progress,
    Ready,
    RelayAddress,
    RelayOrder,
    StepContext,
    SyncRequest,
    Term,
    Total,
    UpdateSlice,
    Usage,
    VersionBudgetSpent,
    WrongTerms,
)
from gradcode.protocol.parts import IntegerArray
from gradcode.protocol.relay.core import RelayCore
from gradcode.protocol.statements import compute_step_id
from gradcode.schema.job import (
    has_secret_arguments,
    redact_dataset_location,
    redact_job_spec,
    redact_source_paths,
)
from gradcode.schema.records import Exclusion, Readmission
from gradcode.schema.status import NodeState
from gradcode.schema.task import FloatArray
from gradcode.training.chain import Checkpoint
from gradcode.training.shard import JobResources

DIRECTORY_INTERVAL_SECONDS = 1.0
MIN_VERSIONS_FOR_PROJECTION = 5
MAX_DETAIL_LENGTH = 2000
MAX_SHARD_SECONDS = 86_400.0
MAX_KNOWN_WEIGHTS_COUNT = 8
# A dispute that is this many versions old gets a free thread before the steps' own audits do.
OVERDUE_DISPUTE_VERSION_COUNT = 4


@dataclass(frozen=True)
class JobStart:
    job: JobResources
    saved: Checkpoint
    probe_scales: FloatArray
    notes: Mapping[str, bytes]  # That earlier leaders have written.
    is_takeover: bool  # The workers already run this job.


class LeaderCore:
    def __init__(
        self,
        environment: LeaderEnvironment,
        name: str,
        term: int,
        control: ControlWriter,
        events: EventLog,
        start: JobStart,
    ) -> None:
        self._loopback = LoopbackEnvironment(environment, name, self._advance)
        self._environment = environment = cast(LeaderEnvironment, self._loopback)
        self._name, self._control, self._events, self._job = name, control, events, start.job
        scales = start.probe_scales.tobytes()
        spec = redact_source_paths(start.job.spec)
        self._offer = self._first_offer = JobOffer(term, redact_dataset_location(spec), scales)
        self._complete_offer = JobOffer(term, spec, scales)  # After the join test.
        self._redacted_offer = JobOffer(term, redact_job_spec(spec))  # For relays.
        if has_secret_arguments(spec):
            self._first_offer = JobOffer(term, redact_job_spec(spec), has_masked_arguments=True)
        assert control.latest.job is not None
        relay_faults = RelayFaults(environment, control.latest.job, start.notes)
        self.fleet = Fleet(self._add_event, relay_faults)
        self.fleet.has_store = bool(spec.inputs.dataset_location)
        self._recomputer = Recomputer(environment, start.job)
        self._scheduler = Scheduler(environment, self.fleet)
        self._signatures = SignatureQueue(environment)
        self._disputes = Disputes(
            environment, start.job, self._recomputer, self._is_excluded, self._is_live, start.notes
        )
        for context in self._disputes.inherited_contexts:
            if context.version > start.saved.state.version:
                self._disputes.discard_save(context)
        self._initial_readmission_count = len(control.latest.readmissions)
        # By readmission: the attempts that were known when its node first joined again.
        self._earlier_contexts: dict[Readmission, set[StepContext]] = {}
        self._cleared_contexts: dict[str, StepContext] = {}  # Of unprovable lies, by signer.
        parts = (self.fleet, self._scheduler, self._recomputer, self._disputes)
        services = Services(environment, start.job, name, *parts)
        self.pipeline = Pipeline(
            services, control, events.add_event, term, start.saved, start.notes, start.is_takeover
        )
        self._relay = RelayCore(
            environment, start.job.spec, self._list_workers, self._get_reference
        )
        self._saved_weights = WeightSource(environment, start.saved)
        self._machines = Machines(start.job.machine)
        self._ticked_at = self._resumed_at = environment.get_time()
        self._next_directory_at = inf if start.is_takeover else 0.0
        self._has_warned_of_deadline = False

    @property
    def tick_seconds(self) -> float:
        """How often handle_tick should run."""
        return self.fleet.timings.tick_seconds

    def get_blob(self, digest: str) -> Buffer | None:
        """Return a slice of a recent update, or a piece of a snapshot."""
        return self.pipeline.owner.updates.get_blob(digest) or self.pipeline.weights.get_blob(
            digest
        )

    def handle_join(self, identity: Identity, address: RelayAddress | None = None) -> None:
        """Admit a worker, or a relay with its address."""
        if exclusion := self._control.latest.exclusions.get(identity.name):
            self._dismiss_node(exclusion)
            return
        for readmission in self._list_new_readmissions(identity.name):
            if readmission not in self._earlier_contexts:
                contexts = self.pipeline.list_contexts() | self._disputes.list_contexts()
                self._earlier_contexts[readmission] = contexts
                self.fleet.policy.clear_penalties(identity.name)
        self._remove_member(identity.name)
        member = self.fleet.add_member(identity, address)
        self._environment.send(member.name, self._redacted_offer if address else self._first_offer)
        if address is None:
            self.pipeline.planner.send_initial_directory(member)

    def handle_leave(self, name: str) -> None:
        if self.fleet.get_member(name):
            self._add_event("gone", f"{name} has disconnected")
        self._remove_member(name)

    def set_unreachable_names(self, names: frozenset[str]) -> None:
        """These are connected, but their heartbeats have stopped."""
        for name in sorted(names - self.fleet.unreachable_names):
            for step in self.pipeline.steps:
                step.remove_worker(name)
        self.fleet.unreachable_names = names

    def handle_message(self, name: str, message: Message, payload: Buffer = b"") -> None:
        """Handle a frame of a worker or a relay."""
        if isinstance(message, JoiningUsage):
            self.fleet.joining_bytes += message.sent_bytes
            return
        if member := self.fleet.workers.get(name):
            if not (member.is_compatible or isinstance(message, Probe | Drain)):
                return
            # These are most frames. The next tick or callback does the rest.
            if isinstance(message, (Progress, Ready)):
                self._handle_report(member, message)
                if self._scheduler.has_changes:
                    self._scheduler.send_assignments(self.pipeline.live_steps)
                return
            if isinstance(message, Attestation):
                self._check_attestation(name, message, payload)
                return
            self._handle_worker_message(member, message, payload)
        elif member := self.fleet.relays.get(name):
            if isinstance(message, Usage):
                member.step_bytes = message.step_bytes
                if not message.earlier_bytes:
                    return
            self._handle_relay_message(name, message, payload)
        step_id = getattr(message, "step_id", None)
        if step_id is None or self._is_recent(step_id):  # Any other frame enables no action.
            self._advance()

    def handle_peer_message(self, name: str, message: Message, payload: Buffer = b"") -> None:
        """Handle a frame of a follower."""
        self._handle_owner_message(name, message, payload)
        self._advance()

    def handle_tick(self) -> None:
        now, pipeline, timings = self._environment.get_time(), self.pipeline, self.fleet.timings
        if not pipeline.is_started and now >= self._next_directory_at:
            self._next_directory_at = now + DIRECTORY_INTERVAL_SECONDS
            pipeline.planner.send_site_directories()
        self._check_deadline()
        for event in self.fleet.take_due_events(inf if pipeline.is_ending else now):
            self._events.add_event(event.kind, event.version, event.message)
        # After a stall of this process, replies that wait in its sockets are not late.
        has_stalled = now - self._ticked_at > timings.tick_seconds + timings.slack_seconds
        if has_stalled and self._ticked_at >= self._resumed_at + timings.slack_seconds / 2:
            self._resumed_at = now
        self._ticked_at = now
        pipeline.owner.handle_tick()
        if now >= self._resumed_at + timings.slack_seconds / 2 or not pipeline.steps:
            self._scheduler.handle_tick(now)
            pipeline.handle_tick(now)
        self._advance()
        self._recomputer.sweep_results({s.attempt.plan.context.parent_id for s in pipeline.steps})
        self._saved_weights.sweep_weights()

    def _advance(self) -> None:
        pipeline, frames, is_first = self.pipeline, self._loopback.frames, True
        while is_first or frames:
            is_first = False
            while frames:
                self._handle_own_frame(*frames.popleft())
            self._saved_weights.add_version(pipeline.saved)
            self.fleet.version = pipeline.saved.state.version + 1
            self._apply_verdicts()
            overdue_version = pipeline.saved.state.version - OVERDUE_DISPUTE_VERSION_COUNT
            self._disputes.judge_cases(overdue_version, self._saved_weights)
            pipeline.advance()
            are_saved = self._are_verdicts_saved()
            self._disputes.advance(pipeline.saved.state.version, self._saved_weights, are_saved)
            self._clear_unjudged_probations()
        self._scheduler.send_assignments(pipeline.live_steps)

    # Frames.

    def _handle_worker_message(self, member: Member, message: Message, payload: Buffer) -> None:
        pipeline, name = self.pipeline, member.name
        if isinstance(message, Probe):
            self._handle_probe(member, message)
        elif isinstance(message, Drain):
            self._add_event("drained", f"{name} has handed over its tasks and is leaving")
            self._remove_member(name, detail="drained")
        elif isinstance(message, Part):
            self._relay.handle_frame(name, message, payload)
        elif isinstance(message, SyncRequest):
            member.has_synced = False
            pipeline.weights.add_request(
                name, SyncRequest(message.known_ids[:MAX_KNOWN_WEIGHTS_COUNT])
            )
        elif isinstance(message, BudgetSpent | ErrorReport):
            self._handle_report(member, message)
        elif isinstance(message, VersionBudgetSpent):
            self._record_spent_version(member, message.version, message.sent_bytes)

    def _record_spent_version(self, member: Member, version: int, size: int) -> None:
        saved_version = self.pipeline.saved.state.version
        if not saved_version < version <= saved_version + MAX_UNSAVED_STEPS:
            return
        versions = {n: count for n, count in member.spent_versions.items() if n > saved_version}
        member.spent_versions = {version: min(max(size, 0), self._job.spec.byte_budget)} | versions
        member.unacknowledged_since = None
        for step in self.pipeline.steps:
            step.remove_spent_workers([member])

    def _handle_report(
        self, member: Member, report: Ready | Progress | BudgetSpent | ErrorReport
    ) -> None:
        pipeline = self.pipeline
        step = pipeline.find_step(report.step_id)
        if step or self._is_recent(report.step_id):
            member.has_synced, member.unacknowledged_since = True, None
        if step is None or isinstance(report, Ready):
            return
        if isinstance(report, Progress) and report.fetched_slices:
            step.record_fetches(member, report.fetched_slices)
        step.handle_worker_report(member.name, report)
        if pipeline.is_committing and step is pipeline.steps[0]:
            step.verifier.record_save()

    def _find_verifier(self, step_id: bytes) -> tuple[Verifier | None, bool]:
        """Also return whether the save of its attempt has started."""
        pipeline = self.pipeline
        if step := pipeline.find_step(step_id):
            return step.verifier, pipeline.is_committing and step is pipeline.steps[0]
        retired = pipeline.retired.get(step_id)
        return (retired.verifier, retired.is_saved) if retired else (None, False)

    def _check_attestation(self, name: str, message: Attestation, payload: Buffer) -> None:
        def accept_attestation(is_valid: bool) -> None:
            verifier, is_saved = self._find_verifier(message.step_id)
            if verifier:
                verifier.handle_attestation(name, message, payload, is_valid)
                if is_saved:
                    verifier.record_save()

        verifier, _ = self._find_verifier(message.step_id)
        if statement := verifier and verifier.expect_attestation(name, message):
            self._signatures.add_statement(statement, accept_attestation)

    def _is_recent(self, step_id: bytes) -> bool:
        pipeline = self.pipeline
        return (
            step_id in pipeline.live_steps
            or step_id in pipeline.retired
            or bool(pipeline.find_step(step_id))
        )

    def _handle_relay_message(self, name: str, message: Message, payload: Buffer) -> None:
        if isinstance(message, Term):
            self.pipeline.owner.handle_term(name, message, payload)
        elif isinstance(message, Backlog | Accusation | Usage) and (
            step := self.pipeline.find_step(message.step_id)
        ):
            step.handle_relay_report(name, message)
        elif isinstance(message, Accusation) and message.step_id in self.pipeline.retired:
            accusations = self.pipeline.retired[message.step_id].accusations
            if message.traced_lane is None:
                accusations.handle_parity_error(name, message)
            else:
                accusations.accept_reply(name, message)

    def _handle_owner_message(self, name: str, message: Message, payload: Buffer) -> None:
        if isinstance(message, Total | CopyOffer):
            self.pipeline.owner.handle_total(name, message, payload)
            if step := self.pipeline.find_step(message.step_id):
                step.routes.heard_at[name] = self._environment.get_time()
        elif isinstance(message, UpdateSlice):
            self._relay.push_update(message, payload)
        elif isinstance(message, OwnerStatus):
            if name != self._name and message.job_id == self._job.spec.job_id:
                self.fleet.owner_versions[name] = message.version
        elif isinstance(message, OwnerReport | WrongTerms) and (
            step := self.pipeline.find_step(message.step_id)
        ):
            step.handle_owner_reply(name, message)

    def _handle_own_frame(self, message: Message, payload: Buffer) -> None:
        if isinstance(message, OwnerOrder):
            self.pipeline.owner.handle_order(message)
        elif isinstance(message, RelayOrder):
            self._relay.handle_order(message)
        else:
            self._handle_relay_message(LEADER, message, payload)
            self._handle_owner_message(self._name, message, payload)

    # The leader as a relay.

    def _list_workers(self, sites: tuple[str, ...]) -> Iterable[str]:
        return (m.name for m in self.fleet.list_compatible_workers() if m.identity.site in sites)

    def _get_reference(
        self, step_id: bytes, bundle: Bounds, segments: range
    ) -> IntegerArray | None:
        step = self.pipeline.find_step(step_id)
        if not (step and step.references):
            return None
        reference = step.references[bundle[0] // self._job.spec.shards_per_group]
        return self._job.layout.gather_segments(reference, segments)

    # Membership.

    def _add_event(self, kind: str, message: str) -> None:
        self._events.add_event(kind, self.pipeline.saved.state.version + 1, message)

    def _remove_member(self, name: str, state: NodeState = "gone", detail: str = "") -> None:
        for step in self.pipeline.steps:
            step.remove_worker(name)
        self._scheduler.remove_worker(name)
        self.fleet.remove_member(name, state, detail)

    def _handle_probe(self, member: Member, probe: Probe) -> None:
        pipeline, record = self.pipeline, self.pipeline.record
        if probe.job_id != record.spec.job_id:
            return
        if member.is_compatible:
            if probe.is_unavailable and record.spec.inputs.dataset_location:
                self.fleet.record_store_delay(member, self._environment.get_time())
        elif probe.is_unavailable:
            member.outage = describe_outage(probe.error[:MAX_DETAIL_LENGTH])
        elif probe.is_preliminary:
            if self._first_offer.has_masked_arguments:
                self._environment.send(member.name, self._offer)
        elif probe.digest != record.probe_digest:
            cause = f"it computes different bits for a known gradient: {probe.platform}"
            cause = (probe.error or cause)[-MAX_DETAIL_LENGTH:]
            version = pipeline.saved.state.version
            self._events.add_event("incompatible", version, f"{member.name}: {cause}")
            dismissal = Dismissal(f"incompatible: {cause}", self._offer.term, answers_probe=True)
            self._environment.send(member.name, dismissal)
            self._remove_member(member.name, "incompatible", cause)
        else:
            member.is_compatible, member.gradient_capacity = True, probe.gradient_capacity
            member.held_shards = probe.held_shards[: self._job.spec.shard_count]
            if self._complete_offer != self._offer:
                self._environment.send(member.name, self._complete_offer)
            member.has_synced = pipeline.saved.weights_id in probe.weights_ids
            for version in probe.spent_versions[-2 * MAX_UNSAVED_STEPS :]:
                self._record_spent_version(member, version, self._job.spec.byte_budget)
            self._machines.add_worker(member.name, probe.machine)
            self._machines.keep_workers(self.fleet.workers.keys() | self.fleet.departed.keys())
            if not pipeline.is_started and 0 < probe.seconds < MAX_SHARD_SECONDS:
                self.fleet.timings.probe.add_sample(probe.seconds)
            if pipeline.planner.newest_plan:
                self._environment.send(member.name, pipeline.planner.newest_plan)

    # Exclusions.

    def _is_excluded(self, name: str) -> bool:
        return name in self._control.latest.exclusions

    def _is_live(self, context: StepContext) -> bool:
        return any(step.attempt.plan.context == context for step in self.pipeline.steps)

    def _are_verdicts_saved(self) -> bool:
        """Return whether the exclusions and the job's invalid_version are durable."""
        saved, latest = self._control.saved, self._control.latest
        saved_version, latest_version = (s.job and s.job.invalid_version for s in (saved, latest))
        return saved.exclusions is latest.exclusions and saved_version == latest_version

    def _list_new_readmissions(self, name: str) -> list[Readmission]:
        readmissions = self._control.latest.readmissions[self._initial_readmission_count :]
        return [item for item in readmissions if item.exclusion.name == name]

    def _is_lifted(self, proof: Proof) -> bool:
        """Return whether proof is about an attempt that precedes its signer's readmission."""
        name, context = proof.statement.signer.name, proof.context
        for item in self._list_new_readmissions(name):
            if item not in self._earlier_contexts or context in self._earlier_contexts[item]:
                return True
        return context in self._disputes.inherited_contexts and any(
            (item.exclusion.name, item.exclusion.job_id) == (name, context.job_id)
            and context.version <= item.saved_version + MAX_UNSAVED_STEPS
            for item in self._control.latest.readmissions
        )

    def _clear_unjudged_probations(self) -> None:
        """A liar on probation gets no task, and so would never sign a lie that can be proven.

        Each name is cleared for one step of a term, which bounds the cost of repeated lies.
        """
        policy, now = self.fleet.policy, self._environment.get_time()
        for name, context in self._disputes.take_unjudged_signers().items():
            probation = policy.find_probation(name, now)
            is_contradicted = probation and probation.reason == Offense.CONTRADICTED.value[0]
            if is_contradicted and self._cleared_contexts.setdefault(name, context) == context:
                policy.clear_penalties(name)

    def _apply_verdicts(self) -> None:
        """The only way to an exclusion. Verdicts that end during one write share the next."""
        verdicts, control = self._disputes.verdicts, self._control
        if not verdicts:
            return
        for verdict in verdicts:
            self._apply_verdict(verdict)
        if control.pending_blob:
            return
        proofs = [proof for verdict in verdicts for proof in verdict.proofs]
        proofs = [proof for proof in proofs if not self._is_lifted(proof)]
        exclusions, evidence = create_exclusions(proofs, self._machines, self._is_excluded)
        verdicts.clear()
        if exclusions:
            self.pipeline.count_events("convictions", len(exclusions))
            self.fleet.record_exclusion(self._environment.get_time())
            announce = self._loopback.wrap_callback(partial(self._announce_exclusions, exclusions))
            control.update(announce, evidence, exclusions=control.latest.exclusions | exclusions)

    def _apply_verdict(self, verdict: Verdict) -> None:
        """Do what need not wait for the write. Repeating it changes nothing."""
        pipeline, dispute, now = self.pipeline, verdict.dispute, self._environment.get_time()
        version, saved_version = verdict.context.version, pipeline.saved.state.version
        # The attempt may have been discarded since the verdict, which resets saved_summary.
        is_invalid = verdict.invalidates_version and dispute.saved_summary is not None
        is_saved = version <= saved_version + pipeline.is_committing
        if (shard := verdict.irreproducible_shard) is not None:
            message = (
                f"shard {shard} of version {version}: two computations on the leader differ, so "
                "the model or its dataset has hidden state; no worker was excluded for that shard"
            )
            if is_invalid and is_saved:
                pipeline.end_job("failed", f"{message}; only earlier versions may be used", version)
            else:
                pipeline.end_job("failed", message)
            return
        binding_proofs = [proof for proof in verdict.proofs if not self._is_lifted(proof)]
        for proof in binding_proofs:
            self._remove_member(proof.statement.signer.name)
        if verdict.proofs and dispute.accusers:
            step_id = compute_step_id(verdict.context)
            if accused := pipeline.find_step(step_id) or pipeline.retired.get(step_id):
                accused.accusations.handle_conviction(dispute.shards)
        while dispute.accusers and not verdict.proofs:
            if (name := dispute.accusers.pop()) != LEADER and verdict.decides_parts:
                self.fleet.penalize(name, Offense.FALSE_ACCUSATION, now)
        if is_invalid and is_saved:
            message = (
                f"a conflict that was decided after the save proves version {version} wrong; "
                f"only earlier versions may be used"
            )
            pipeline.end_job("failed", message, version)
        elif is_invalid and (step := pipeline.find_step(compute_step_id(verdict.context))):
            pipeline.refuse_wrong_step(step)
        if any(isinstance(proof.statement, AttestedShard) for proof in verdict.proofs):
            for step in pipeline.steps:
                if step.attempt.plan.context == verdict.context:
                    step.verifier.trusted.add(dispute.shards[0])
            for statement in dispute.statements:
                probation = self.fleet.policy.find_probation(statement.signer.name, now)
                has_proof = any(proof.statement is statement for proof in binding_proofs)
                if (
                    probation
                    and probation.reason == Offense.CONTRADICTED.value[0]
                    and not has_proof
                ):
                    self.fleet.policy.clear_penalties(statement.signer.name)

    def _announce_exclusions(self, exclusions: dict[str, Exclusion]) -> None:
        for name, exclusion in exclusions.items():
            kind = "exclusion" if exclusion.state == "excluded" else "incompatible"
            self._events.add_event(kind, exclusion.version, f"{name} {exclusion.reason}")
            self._remove_member(name)
            self._dismiss_node(exclusion)

    def _dismiss_node(self, exclusion: Exclusion) -> None:
        self._environment.send(
            exclusion.name, Dismissal(f"{exclusion.state}: it {exclusion.reason}", self._offer.term)
        )

    def _check_deadline(self) -> None:
        pipeline, unix_time = self.pipeline, self._environment.get_unix_time()
        deadline, version = pipeline.record.deadline, pipeline.saved.state.version
        if deadline is None or version >= pipeline.record.target_version:
            return
        if unix_time >= deadline:
            pipeline.end_job("deadline", f"the deadline came at version {version}")
        elif len(pipeline.recent_records) >= MIN_VERSIONS_FOR_PROJECTION:
            excess_seconds = (project_finish(pipeline, unix_time) or deadline) - deadline
            if excess_seconds > 0 and not self._has_warned_of_deadline:
                self._has_warned_of_deadline = True
                message = f"the projected finish is {excess_seconds:.0f} s after the deadline"
                self._events.add_event("deadline_warning", version, message)
