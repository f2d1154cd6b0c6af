"""The leader's sequence of steps: plans each on its parent's candidate, and saves in order."""

from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from math import inf

from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.protocol.dispatch_messages import (
    LATE_STEP_COUNT,
    MAX_UNSAVED_STEPS,
    Departure,
    GroupReport,
)
from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.inbox import PartInbox
from gradcode.protocol.leader.adjudicator import Adjudicator
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.dispatchers import Dispatchers
from gradcode.protocol.leader.disputes import Dispute
from gradcode.protocol.leader.events import EventLog
from gradcode.protocol.leader.fleet import Fleet, Member
from gradcode.protocol.leader.inheritance import InheritedDisputes
from gradcode.protocol.leader.launcher import Launcher, Parent
from gradcode.protocol.leader.planner import Planner
from gradcode.protocol.leader.saving import (
    EncodedVersion,
    VersionHistory,
    encode_version,
    measure_step,
)
from gradcode.protocol.leader.stalls import (
    describe_outage,
    find_unreachable_group,
    judge_blockage,
    judge_partition,
    lacks_signers,
    list_isolated_names,
    list_unready_names,
    measure_stuck_seconds,
)
from gradcode.protocol.leader.step import Step
from gradcode.protocol.leader.verifier import Verifier
from gradcode.protocol.messages import PartDigest, Release, Round, UpdateManifest
from gradcode.schema.records import JobRecord, JobState, VersionRecord
from gradcode.training.chain import Checkpoint
from gradcode.training.numerics import NonFiniteGradient
from gradcode.training.shard import JobResources, ShardFailure

MAX_UNSAVED_CANDIDATES = 2
# Saved or refused attempts that may keep their parents. Older ones are dormant until a report.
RETIRED_ATTEMPT_COUNT = 4
MAX_RETIRED_WEIGHT_BYTES = 128 << 20  # A larger parent is restored from the log for a dispute.
MAX_BACKOFF_FACTOR = 64


@dataclass(frozen=True)
class RetiredAttempt:
    attempt: Attempt
    verifier: Verifier
    is_parent_verified: bool
    saved_revision: int | None  # Of its last check, if it was saved.


class Pipeline:
    def __init__(
        self,
        environment: LeaderEnvironment,
        job: JobResources,
        term: int,
        control: ControlWriter,
        fleet: Fleet,
        events: EventLog,
        saved: Checkpoint,
        disputes: Iterable[Dispute],
    ) -> None:
        self._environment = environment
        self._job = job
        self._term = term
        self.control = control
        self._fleet = fleet
        self._events = events
        self.saved = saved
        self.steps: list[Step] = []
        self.steps_by_id: dict[bytes, Step] = {}
        self.recent_records: deque[VersionRecord] = deque(maxlen=50)
        self.is_started = self.is_ended = False
        self.dispatchers = Dispatchers(environment, job.spec)
        self.inbox = PartInbox(environment, job.spec, job.layout, self._accept_part)
        self._adjudicator = Adjudicator(
            environment, job, control, events, self.remove_member, self.advance
        )
        self.inherited = InheritedDisputes(environment, job, control, self._adjudicator, disputes)
        self.machines = self._adjudicator.machines
        self.planner = Planner(job.spec, fleet, control, self.advance)
        self._launcher = Launcher(
            environment, job, term, fleet, self.dispatchers, self._adjudicator, self.advance
        )
        self._retired: dict[bytes, RetiredAttempt] = {}
        self._dormant: dict[bytes, RetiredAttempt] = {}
        self._traced_steps: dict[bytes, Step] = {}  # Refused while a sum was checked or traced.
        self._histories: defaultdict[int, VersionHistory] = defaultdict(VersionHistory)
        self._wait_reason: str | None = None
        self._is_saving = self._is_committing = self._is_advancing = self._is_stale = False
        self._ending: tuple[JobState, str, int | None] | None = None

    @property
    def record(self) -> JobRecord:
        assert self.control.latest.job is not None
        return self.control.latest.job

    @property
    def is_ending(self) -> bool:
        return self._ending is not None

    @property
    def wait_reason(self) -> str | None:
        outage = self._adjudicator.outage
        return describe_outage(outage) if outage else self._wait_reason

    def end_job(self, state: JobState, message: str, invalid_version: int | None = None) -> None:
        """Stop stepping, and record why once a commit in progress has finished."""
        known_version = (self._ending and self._ending[2]) or inf
        if self._ending is None or ((invalid_version or inf) < known_version and not self.is_ended):
            self._ending = (state, message, invalid_version)
            self._discard_steps(1 if self._is_committing else 0)
            self.advance()

    def remove_member(self, name: str) -> None:
        member = self._fleet.remove_member(name)
        is_excluded = name in self._adjudicator.excluded_names
        if is_excluded or (member and member.address is None):
            names = (other for step in self.steps for other in step.attempt.dispatcher_names)
            for dispatcher in dict.fromkeys(names):
                self.dispatchers.send_order(dispatcher, Departure(name, is_excluded))
        for step in self.steps if is_excluded else ():
            step.handle_exclusion(name, self._adjudicator.excluded_names)

    def get_relayed_step(self, step_id: bytes) -> Step | None:
        """Return the step if it reads the replies of relays."""
        return self.steps_by_id.get(step_id) or self._traced_steps.get(step_id)

    def send_live_plans(self, member: Member) -> None:
        if self.steps:
            self._launcher.send_standby_plan(member, self.steps[-1].attempt.plan)

    def handle_tick(self, now: float) -> None:
        self._fleet.timings.refresh()
        self.dispatchers.handle_tick(self._fleet.timings.latencies.step, now)
        self._adjudicator.handle_tick(now)
        self._handle_reports()
        self._wait_reason = None
        for step in list(self.steps):
            if step in self.steps and step.phase != "verified":
                step.collection.relays.hedge(now)
                self._handle_stall(step, now)
        for step in self._traced_steps.values():
            step.collection.relays.hedge(now)
        self.advance()

    def advance(self) -> None:
        """Take every action that has become possible. Calls from within it are deferred."""
        self._is_stale = True
        if self._is_advancing:
            return
        self._is_advancing = True
        try:
            while self._is_stale or self.dispatchers.reports:
                self._is_stale = False
                self._handle_reports()
                self._advance_steps()
            self._adjudicator.store_disputes()
        finally:
            self._is_advancing = False

    def _advance_steps(self) -> None:
        self.inherited.start_next_case(self.saved.state.version)
        for step_id, step in list(self._traced_steps.items()):
            step.continue_traces()
            if not step.is_tracing:
                del self._traced_steps[step_id]
        for retired in list(self._retired.values()):
            self._advance_retired(retired)
        self._expire_attempts()
        if self.dispatchers.lost_names:
            self._retry_without_dispatchers()
        if self._ending is not None:
            self._record_ending(*self._ending)
            return
        candidate_count = MAX_UNSAVED_CANDIDATES - self._environment.count_held_states()
        for index, step in enumerate(self.steps):
            is_parent_verified = index == 0 or self.steps[index - 1].phase == "verified"
            step.advance(is_parent_verified, index < candidate_count)
            if not self._review_step(index, step):
                self._is_stale = True
                return
        if self.is_started and (parent := self._find_parent()):
            self._plan_step(parent)
        if self._is_saving or not self._adjudicator.is_durable:
            return
        if self.saved.state.version >= self.record.target_version:
            if not self._adjudicator.has_open_evidence(self.saved.state.version):
                self.end_job("finished", "")
        elif self.steps and self._may_save(self.steps[0]):
            self._save_step(self.steps[0])

    # Inputs.

    def _handle_reports(self) -> None:
        now = self._environment.get_time()
        while self.dispatchers.reports:
            report = self.dispatchers.reports.popleft()
            if report.step_id in self._dormant:
                self._retired[report.step_id] = self._dormant.pop(report.step_id)
            if step := self.steps_by_id.get(report.step_id):
                step.handle_report(report, now)
                self._handle_report(step.attempt, step.verifier, report, now)
                for coded in report.rounds:
                    self.inbox.handle_round(coded.header)
            elif retired := self._retired.get(report.step_id):
                self._handle_report(retired.attempt, retired.verifier, report, now)

    def _handle_report(
        self, attempt: Attempt, verifier: Verifier, report: GroupReport, now: float
    ) -> None:
        verifier.handle_report(report)
        attempt.event_counts.update(report.event_counts)
        if not (verifier.outage and report.blockage):
            for penalty in report.penalties:
                self._fleet.add_penalty(penalty.name, now, penalty.weight, penalty.reason)
        if report.measurement:
            members = attempt.groups[report.group].members
            self._fleet.add_measurement(report.measurement, members, attempt.started_at)

    def _accept_part(self, header: Round, part: PartDigest, payload: Buffer) -> None:
        if step := self.steps_by_id.get(header.step_id):
            step.collection.handle_part(header, part, payload)
        for name, receipt in self.inbox.take_receipts():
            self.dispatchers.send_order(name, receipt)

    # Planning.

    def _find_parent(self) -> Parent | None:
        """Return the parent of the next step, or None if that step cannot start yet."""
        numerics, saved, steps = self._job.numerics, self.saved, self.steps
        version = saved.state.version + len(steps) + 1
        if len(steps) >= MAX_UNSAVED_STEPS or version > self.record.target_version:
            return None
        if not steps:
            scales = numerics.get_scales(saved.state, saved.previous_ratios)
            return Parent(saved.state, saved.weights_id, scales)
        candidate, previous_ratios = steps[-1].candidate, saved.ratios
        if candidate is None:
            return None
        if len(steps) > 1:  # Only verified values enter the scales.
            if steps[-2].phase != "verified" or steps[-2].match is None:
                return None
            previous_ratios = steps[-2].match.ratios
        scales = numerics.get_scales(candidate.state, previous_ratios)
        update = UpdateManifest(candidate.parent_id, candidate.chunk_digests)
        self._environment.publish_update(candidate.weights_id, update, list(candidate.chunks))
        return Parent(candidate.state, candidate.weights_id, scales, update)

    def _plan_step(self, parent: Parent) -> None:
        placement = self.planner.place_groups(self._environment.get_time())
        if isinstance(placement, str):
            self._wait_reason = placement
            return
        scales = self._histories[parent.state.version + 1].scales.get(parent.weights_id)
        if scales is not None:
            parent = Parent(parent.state, parent.weights_id, scales, parent.update)
        slice_count = self.planner.choose_slice_count(placement, self._job.layout.padded_length)
        live_steps = [s.attempt.plan.step_id for s in self.steps if s.phase != "verified"]
        step = self._launcher.create_step(parent, placement, slice_count, live_steps)
        plan, step.attempt.traced_steps = step.attempt.plan, tuple(self._traced_steps)
        self.steps.append(step)
        self.steps_by_id[plan.step_id] = step
        self.inbox.open_step(plan.step_id, slice_count, plan.live_steps)
        self._launcher.start_step(step, placement)

    # Refusals.

    def _retry_without_dispatchers(self) -> None:
        lost_names, self.dispatchers.lost_names = self.dispatchers.lost_names, set()
        for step in self.steps:
            names = lost_names.intersection(step.attempt.dispatcher_names)
            if names and step.phase != "verified":
                self._refuse_step(step, f"the dispatcher {min(names)} does not answer")
                return

    def _review_step(self, index: int, step: Step) -> bool:
        """Act on what step has found. Return False if that changed the pipeline."""
        if step.phase == "correcting" and index + 1 < len(self.steps):
            self._discard_steps(index + 1)
        elif step.phase == "verified" and (step.verifier.failure or not step.is_verified):
            if index == 0 and self._is_committing:
                return True  # Its retirement halts the job.
            self._refuse_step(step, "a late conflict has proved its sum wrong")
        elif step.verifier.failure and index == 0:
            self._handle_failure(step, *step.verifier.failure)
        elif step.is_over_budget and not step.collection.is_complete:
            self._refuse_step(step, "a resend would exceed the bit budget")
        else:
            return not (step.phase == "verified" and self._refine_scales(step))
        return False

    def _refine_scales(self, step: Step) -> bool:
        """Refuse a verified step whose error bound is useless."""
        if step.has_final_scales:
            return False
        assert step.candidate and step.match
        history, parent_id = self._histories[step.version], step.attempt.plan.parent_id
        scales = self._job.numerics.refine_scales(
            step.attempt.scales,
            step.candidate.total_energies,
            step.match.ratios,
            history.refinement_counts[parent_id],
        )
        step.has_final_scales = scales is None
        if scales is not None:
            history.scales[parent_id] = scales
            history.refinement_counts[parent_id] += 1
            self._refuse_step(step, "its error bound needs finer scales")
        return scales is not None

    def _handle_failure(self, step: Step, shard: int, failure: ShardFailure) -> None:
        detail = failure.detail
        if failure.kind == "overflow":
            attempt, segments = step.attempt, failure.overflow_segments
            try:
                scales = self._job.numerics.enlarge_scales(attempt.scales, segments)
                self._histories[step.version].scales[attempt.plan.parent_id] = scales
                self._refuse_step(step, f"shard {shard} needs larger scales")
                return
            except NonFiniteGradient as error:
                detail = str(error)
        self.end_job("failed", f"shard {shard} of version {step.version}: {detail}")

    def _handle_stall(self, step: Step, now: float) -> None:
        history, stall = self._histories[step.version], None
        if (group := find_unreachable_group(step, history.backoff_factor, now)) is not None:
            stall = judge_partition(step, group, self.planner.place_groups(now))
        if not stall and step.blockages and not step.verifier.has_error_reports:
            for name in list_unready_names(step, now):
                self._fleet.add_penalty(name, now, 2, "a step could not finish without it")
            placement = self.planner.place_groups(now)
            stall = judge_blockage(step, placement, history.backoff_factor, now)
        if stall:
            self._wait_reason = stall.reason
        if stall and stall.is_refusal:
            self._refuse_step(step, stall.reason, stall.needs_backoff)
        elif step.check and self._adjudicator.excluded_names and lacks_signers(step, now):
            step.verifier.trust_shards(sorted(step.check.unverified))
        elif step.verifier.is_settled and (
            seconds := measure_stuck_seconds(step, history.backoff_factor, now)
        ):
            if step.check and step.collection.is_complete:
                step.verifier.trust_shards(sorted(step.check.unverified))
            elif not step.collection.is_complete and not isinstance(
                self.planner.place_groups(now), str
            ):
                for name in list_isolated_names(step, now):
                    self._fleet.add_penalty(name, now, 2, "a step could not finish without it")
                self._refuse_step(step, f"no phase has finished for {seconds:.0f} s", True)

    def _refuse_step(self, step: Step, reason: str, needs_backoff: bool = False) -> None:
        history = self._histories[step.version]
        history.backoff_factor = min(history.backoff_factor << needs_backoff, MAX_BACKOFF_FACTOR)
        history.refused_count += 1
        self._events.add_event("refusal", step.version, f"version {step.version}: {reason}")
        self._discard_steps(self.steps.index(step))

    def _discard_steps(self, start: int) -> None:
        for index, step in reversed(list(enumerate(self.steps))[start:]):
            is_parent_verified = index == 0 or self.steps[index - 1].has_final_scales
            step.cancel()
            if is_parent_verified:
                step.open_disputes()
                if step.is_tracing:
                    self._traced_steps[step.attempt.plan.step_id] = step
            if self._ending:  # Otherwise the next plan ends it, and workers keep their gradients.
                step.attempt.send_to_all_groups(Release(step.attempt.plan.step_id, is_final=True))
            self._histories[step.version].add_attempt(step)
            self._retire_step(step, is_parent_verified, None)

    def _retire_step(self, step: Step, is_parent_verified: bool, revision: int | None) -> None:
        step_id = step.attempt.plan.step_id
        self.steps.remove(step)
        del self.steps_by_id[step_id]
        is_small = 4 * self._job.layout.parameter_count <= MAX_RETIRED_WEIGHT_BYTES
        # A refused attempt's parent may not be in the log yet. An unverified one has no disputes.
        is_needed = revision is None and is_parent_verified
        step.verifier.recomputer.retire(keeps_weights=is_small or is_needed)
        self._retired[step_id] = RetiredAttempt(
            step.attempt, step.verifier, is_parent_verified, revision
        )

    def _expire_attempts(self) -> None:
        for key, retired in list(self._retired.items())[:-RETIRED_ATTEMPT_COUNT]:
            if not retired.verifier.has_open_cases and key not in self._traced_steps:
                retired.verifier.recomputer.retire(keeps_weights=False)
                self._dormant[key] = self._retired.pop(key)
        for key in list(self._dormant)[: -LATE_STEP_COUNT - MAX_UNSAVED_STEPS]:
            del self._dormant[key]

    def _advance_retired(self, retired: RetiredAttempt) -> None:
        verifier, version = retired.verifier, retired.attempt.plan.version
        if retired.is_parent_verified:
            verifier.open_disputes()
        if retired.saved_revision is None:
            return
        is_contradicted = next(reversed(verifier.checks.values())).revision > retired.saved_revision
        if is_contradicted or (verifier.failure and verifier.failure[1].kind != "error"):
            # More workers have colluded than the count allows for.
            message = (
                f"a conflict that arrived after the save proves version {version} wrong; "
                f"only earlier versions may be used"
            )
            self.end_job("failed", message, version)

    # Saving.

    def _may_save(self, step: Step) -> bool:
        return (
            step.has_final_scales
            and step.is_verified
            and step.verifier.is_settled
            and self._adjudicator.is_durable
        )

    def _save_step(self, step: Step) -> None:
        candidate, match = step.candidate, step.match
        assert candidate and match
        checkpoint = Checkpoint(
            candidate.state, candidate.weights_id, match.ratios, self.saved.ratios
        )
        self._is_saving = True

        def commit_version(encoded: EncodedVersion) -> None:
            # A conflict may have arrived while the payload was encoded.
            if step not in self.steps or not self._may_save(step):
                self._is_saving = False
                self.advance()
                return
            self._is_committing = True
            history = self._histories[step.version]
            for retired in self._retired.values():
                history.event_counts += retired.attempt.event_counts
                retired.attempt.event_counts.clear()
            record = VersionRecord(
                step.version,
                self._term,
                encoded.model_digest,
                candidate.weights_id,
                encoded.error_bound,
                measure_step(step, history),
            )
            finish = partial(self._finish_save, record, checkpoint)
            self._environment.save_version(record, encoded.payload, checkpoint, finish)

        encode = partial(encode_version, step.attempt, candidate, match.ratios)
        self._environment.submit("check", encode, commit_version)

    def _finish_save(self, record: VersionRecord, checkpoint: Checkpoint) -> None:
        self._is_saving = self._is_committing = False
        self.saved = checkpoint
        self.recent_records.append(record)
        step, now = self.steps[0], self._environment.get_time()
        assert step.match is not None
        if step.rejected_count and step.verifier.liar_names:
            message = f"version {step.version} was saved after a forged sum had been corrected"
            self._events.add_event("correction", step.version, message)
        elif step.rejected_count and "repair" in record.metrics.event_counts:
            message = f"version {step.version}: a sum that wrapped around was repaired exactly"
            self._events.add_event("repair", step.version, message)
        self._fleet.timings.add_sample("step", step.milestones["upload"] - step.attempt.started_at)
        self._fleet.forgive_penalties(now)
        del self._histories[record.version]
        self._retire_step(step, True, step.match.revision)
        self.advance()

    def _record_ending(self, state: JobState, message: str, invalid_version: int | None) -> None:
        if self._is_committing or self.is_ended:
            return
        # Evidence is judged first, unless that needs a store that does not answer.
        has_evidence = self._adjudicator.has_open_evidence(self.saved.state.version)
        if (has_evidence or self._traced_steps) and not self._adjudicator.outage:
            return
        self.is_ended = True
        record = replace(self.record, state=state, message=message, invalid_version=invalid_version)
        self.control.update(job=record)
        self._events.add_event(state, self.saved.state.version, message or f"the job is {state}")
