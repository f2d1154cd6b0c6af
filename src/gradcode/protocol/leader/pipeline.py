"""The leader's sequence of steps: plans each on its parent's candidate, and saves in order."""

from collections import defaultdict, deque
from dataclasses import dataclass
from functools import partial
from math import inf

from msgspec.structs import replace

from gradcode.common.hashing import Buffer, compute_digest, compute_identifier
from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.leader.attempt import Attempt, GroupPlacement
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.events import EventLog
from gradcode.protocol.leader.fleet import Fleet, Member
from gradcode.protocol.leader.planner import Planner
from gradcode.protocol.leader.recompute import Conviction
from gradcode.protocol.leader.saving import (
    EncodedVersion,
    VersionHistory,
    encode_version,
    measure_step,
)
from gradcode.protocol.leader.step import OpenAudit, Step
from gradcode.protocol.messages import Dismissal, Plan, UpdateManifest
from gradcode.schema.records import Exclusion, JobRecord, JobState, VersionRecord
from gradcode.schema.task import FloatArray
from gradcode.training.chain import Checkpoint
from gradcode.training.numerics import NonFiniteGradient, TrainingState
from gradcode.training.shard import JobResources, ShardFailure

# One step computes while its parent is audited and its grandparent is saved.
MAX_UNSAVED_STEPS = 3
# Saved steps that still accept, and adjudicate, the dissent of a replaced auditor or voucher.
RETIRED_STEP_COUNT = 2
MIN_STALL_SECONDS = 1.0
# A phase is stuck after this multiple of the longest time that honest workers should need.
STUCK_FACTOR = 2
MAX_BACKOFF_FACTOR = 64


@dataclass(frozen=True)
class Parent:
    """What a step is planned on."""

    state: TrainingState
    weights_id: str
    scales: FloatArray
    update: UpdateManifest | None = None
    chunks: tuple[Buffer, ...] = ()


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
        open_audits: list[OpenAudit],
    ) -> None:
        self._environment = environment
        self._job = job
        self._term = term
        self.control = control
        self._fleet = fleet
        self._events = events
        self.saved = saved
        self.open_audits = {a.version: a for a in open_audits if a.job_id == job.spec.job_id}
        self.steps: list[Step] = []
        self.steps_by_id: dict[bytes, Step] = {}
        self.recent_records: deque[VersionRecord] = deque(maxlen=50)
        self.wait_reason: str | None = None
        self.is_started = self.is_ended = False
        self._planner = Planner(job.spec, fleet, control, self._retry_planning)
        self._retired: deque[Step] = deque()
        self._histories: defaultdict[int, VersionHistory] = defaultdict(VersionHistory)
        self._enlarged_scales: dict[str, FloatArray] = {}  # By parent weights_id.
        self._refinement_counts: dict[str, int] = {}  # By parent weights_id.
        self._is_saving = self._is_committing = self._is_planning_blocked = False
        self._ending: tuple[JobState, str, int | None] | None = None

    @property
    def record(self) -> JobRecord:
        assert self.control.latest.job is not None
        return self.control.latest.job

    @property
    def is_ending(self) -> bool:
        return self._ending is not None

    def end_job(self, state: JobState, message: str, invalid_version: int | None = None) -> None:
        """Stop stepping, and record why once a commit in progress has finished."""
        known_version = (self._ending and self._ending[2]) or inf
        if self._ending is None or ((invalid_version or inf) < known_version and not self.is_ended):
            self._ending = (state, message, invalid_version)
            self._discard_steps(1 if self._is_committing else 0)
            self.advance()

    def handle_tick(self, now: float) -> None:
        self._fleet.timings.refresh()
        self._is_planning_blocked = False
        for step in list(self.steps):
            if step.is_discarded:  # With an ancestor that this tick has refused.
                break
            step.hedge(now)
            if not step.collection.is_complete and not step.has_objections:
                self._retry_if_blocked(step, now)
            if not step.is_discarded and step.awaits_workers:
                self._retry_if_stuck(step, now)
        self.advance()

    def advance(self) -> None:
        if self._ending is not None:
            self._record_ending(*self._ending)
            return
        for step in (*self._retired, *self.steps):
            if not step.is_discarded:
                step.advance()
        if self.is_started and not self._is_planning_blocked and (parent := self._find_parent()):
            self._plan_step(parent)
        if self._is_saving or not all(step.is_settled for step in self._retired):
            return
        if self.saved.state.version >= self.record.target_version:
            self.end_job("finished", "")
        elif self.steps and self._may_save(self.steps[0]):
            self._save_step(self.steps[0])

    def send_live_plans(self, member: Member) -> None:
        for step in self.steps:
            live_steps = self.steps[-1].attempt.plan.live_steps
            self._send_plan(member, replace(step.attempt.plan, live_steps=live_steps))

    # The interface that steps call.

    def has_saved_parent(self, step: Step) -> bool:
        return step.version <= self.saved.state.version + 1

    def handle_rejection(self, step: Step) -> None:
        if step in self.steps and not (self._is_committing and step is self.steps[0]):
            self._discard_steps(self.steps.index(step) + (0 if step.is_forgotten else 1))
        else:
            self._halt_on_late_dissent(step)

    def handle_conviction(self, step: Step, conviction: Conviction) -> None:
        name, exclusions = conviction.signer.name, self.control.latest.exclusions
        if name in exclusions:
            return
        evidence = conviction.encode_evidence(step.attempt)
        exclusion = Exclusion(
            name, self._job.spec.job_id, step.version, conviction.reason, compute_digest(evidence)
        )

        def announce_exclusion() -> None:
            self._events.add_event("exclusion", step.version, f"{name} {conviction.reason}")
            self._environment.send(name, Dismissal(f"excluded: it {conviction.reason}"))
            self.advance()

        self.control.update(announce_exclusion, evidence, exclusions=exclusions | {name: exclusion})
        self._fleet.remove_member(name)

    def handle_shard_failure(self, step: Step, shard: int, failure: ShardFailure) -> None:
        is_saved = step not in self.steps or (self._is_committing and step is self.steps[0])
        if is_saved and failure.kind != "error":
            self._halt_on_late_dissent(step)
        elif failure.kind == "overflow":
            attempt = step.attempt
            try:
                scales = self._job.numerics.enlarge_scales(
                    attempt.scales, failure.overflow_segments
                )
            except NonFiniteGradient as error:
                self.end_job("failed", f"shard {shard} of version {step.version}: {error}")
                return
            self._enlarged_scales[attempt.plan.parent_id] = scales
            self._refuse_step(step, f"shard {shard} needs larger scales")
        else:
            self.end_job("failed", f"shard {shard} of version {step.version}: {failure.detail}")

    # Planning.

    def _retry_planning(self) -> None:
        self._is_planning_blocked = False
        self.advance()

    def _find_parent(self) -> Parent | None:
        """Return the parent of the next step, or None if that step cannot start yet."""
        numerics, saved = self._job.numerics, self.saved
        version = saved.state.version + len(self.steps) + 1
        if len(self.steps) >= MAX_UNSAVED_STEPS or version > self.record.target_version:
            return None
        if not self.steps:
            scales = numerics.get_scales(saved.state, saved.previous_ratios)
            return Parent(saved.state, saved.weights_id, scales)
        claim, previous_ratios = self.steps[-1].claim, saved.ratios
        if claim is None or claim.candidate is None:
            return None
        if len(self.steps) > 1:
            previous_claim = self.steps[-2].claim
            if previous_claim is None or previous_claim.ratios is None:
                return None
            previous_ratios = previous_claim.ratios
        candidate = claim.candidate
        scales = numerics.get_scales(candidate.state, previous_ratios)
        update = UpdateManifest(candidate.parent_id, candidate.chunk_digests)
        return Parent(
            candidate.state, candidate.weights_id, scales, update, tuple(candidate.chunks)
        )

    def _plan_step(self, parent: Parent) -> None:
        environment, now = self._environment, self._environment.get_time()
        if parent.update:
            environment.publish_update(parent.weights_id, parent.update, list(parent.chunks))
        placements = self._planner.place_groups(now)
        if isinstance(placements, str):
            self.wait_reason, self._is_planning_blocked = placements, True
            return
        self.wait_reason = None
        version = parent.state.version + 1
        scales = self._enlarged_scales.get(parent.weights_id, parent.scales)
        history = self._histories[version]
        history.attempt_count += 1
        slice_count = self._planner.choose_slice_count(placements, self._job.layout.padded_length)
        context = (version, parent.weights_id, parent.update, scales.tobytes(), slice_count)
        step_id = compute_identifier(
            self._job.spec.job_id, self._term, history.attempt_count, context
        )
        for step in self.steps:
            step.is_forgotten |= step.is_verified
        open_steps = (step for step in self.steps if not step.is_forgotten)
        plan = Plan(step_id, *context, (*(s.attempt.plan.step_id for s in open_steps), step_id))
        checked = [s.version for s in self.steps if s.claim and s.claim.ratios is not None]
        attempt = Attempt(
            environment,
            self._job,
            self._fleet,
            plan,
            parent.state,
            scales,
            placements,
            now,
            max(checked, default=self.saved.state.version),
        )
        step = self.steps_by_id[step_id] = Step(attempt, self)
        self.steps.append(step)
        self._push_update(parent, placements)
        self._planner.send_directories(environment, placements)
        for member in self._fleet.list_compatible_workers():
            self._send_plan(member, plan, now)
        step.collection.start(now)

    def _push_update(self, parent: Parent, placements: list[GroupPlacement]) -> None:
        if parent.update is None:
            return
        relay_sets = dict.fromkeys(p.relays for p in placements if p.relays)
        for index, chunk in enumerate(parent.chunks):
            names = [relays[index % len(relays)].name for relays in relay_sets]
            self._environment.publish_chunk(parent.update.parent_id, index, chunk, names)

    def _send_plan(self, member: Member, plan: Plan, now: float | None = None) -> None:
        if member.unacknowledged_since is None:
            member.unacknowledged_since = now or self._environment.get_time()
        self._environment.send(member.name, plan)

    # Refusals.

    def _get_stall_timeout(self) -> float:
        timings = self._fleet.timings
        return max(MIN_STALL_SECONDS, 3 * timings.step.median, timings.shard.get_timeout(8))

    def _retry_if_blocked(self, step: Step, now: float) -> None:
        """Start a new attempt when this one cannot finish and another placement could."""
        attempt, collection = step.attempt, step.collection
        if collection.is_over_budget:
            self._refuse_step(step, "a resend would exceed the bit budget")
            return
        history, timeout = self._histories[step.version], self._get_stall_timeout()
        blocked = [
            rounds
            for rounds in collection.list_unfinished_groups()
            if (rounds.is_blocked and not rounds.may_recover(now))
            or (rounds.scheduler and now - rounds.progress_at > timeout)
        ]
        late = {rounds: rounds.list_late_workers(now) for rounds in blocked}
        blocked = [rounds for rounds in blocked if rounds.is_blocked or late[rounds]]
        self.wait_reason = None
        if not blocked:
            return
        for rounds in blocked:
            for member in late[rounds]:
                self._fleet.add_strike(member.name, now, 2)
        rounds = blocked[0]
        members = attempt.placements[rounds.group].members
        missing = [m.name for m in members if m in late[rounds] or not attempt.is_available(m)]
        self.wait_reason = (
            f"group {rounds.group} has too few replies: {len(missing)} of its {len(members)} "
            f"workers are late or gone ({', '.join(missing)})"
        )
        placements = self._planner.place_groups(now)
        if isinstance(placements, str):
            self.wait_reason = placements
        elif any(
            placements[rounds.group].members != attempt.placements[rounds.group].members
            for rounds in blocked
        ):
            self._refuse_step(step, self.wait_reason)
        elif (
            any(rounds.is_blocked for rounds in blocked)
            and now - attempt.started_at > timeout * history.backoff_factor
        ):
            self._retry_with_backoff(step, self.wait_reason)

    def _retry_if_stuck(self, step: Step, now: float) -> None:
        """Refill a group that lacks vouchers, and retry a phase that no hedge has finished."""
        attempt, timeout = step.attempt, self._get_stall_timeout()
        idle_seconds = now - max([attempt.started_at, *step.milestones.values()])
        if step.claim and step.claim.verifier.describe_wait():
            for member in step.claim.verifier.list_late_vouchers():
                if idle_seconds > timeout:
                    self._fleet.add_strike(member.name, now, 2)
            self._planner.place_groups(now)
        timings = self._fleet.timings
        timeout += timings.shard.get_timeout(attempt.max_backlog) + timings.part.get_timeout(8)
        if any(placement.relays for placement in attempt.placements):
            timeout += timings.relay.get_timeout(3)
        timeout *= STUCK_FACTOR * self._histories[step.version].backoff_factor
        if idle_seconds > timeout and not isinstance(self._planner.place_groups(now), str):
            self._retry_with_backoff(step, f"no phase has finished for {idle_seconds:.0f} s")

    def _retry_with_backoff(self, step: Step, reason: str) -> None:
        history = self._histories[step.version]
        history.backoff_factor = min(2 * history.backoff_factor, MAX_BACKOFF_FACTOR)
        self._refuse_step(step, reason)

    def _refuse_step(self, step: Step, reason: str) -> None:
        self._events.add_event("refusal", step.version, f"version {step.version}: {reason}")
        self._histories[step.version].refused_count += 1
        self._discard_steps(self.steps.index(step))

    def _discard_steps(self, start: int) -> None:
        for step in self.steps[start:]:
            self._histories[step.version].add_attempt(step)
            self._release_step(step)
        del self.steps[start:]

    def _release_step(self, step: Step) -> None:
        step.is_discarded = True
        del self.steps_by_id[step.attempt.plan.step_id]

    def _halt_on_late_dissent(self, step: Step) -> None:
        message = (
            f"dissent that arrived after the save proves version {step.version} wrong; "
            f"only earlier versions may be used"
        )
        self.end_job("failed", message, step.version)

    # Saving.

    def _may_save(self, step: Step) -> bool:
        are_exclusions_saved = self.control.saved.exclusions is self.control.latest.exclusions
        return step.is_verified and are_exclusions_saved

    def _save_step(self, step: Step) -> None:
        claim = step.claim
        assert claim and claim.candidate and claim.ratios is not None
        candidate, ratios = claim.candidate, claim.ratios
        parent_id = step.attempt.plan.parent_id
        count = self._refinement_counts.get(parent_id, 0)
        energies = candidate.total_energies
        refined = self._job.numerics.refine_scales(step.attempt.scales, energies, ratios, count)
        if refined is not None:
            self._enlarged_scales[parent_id] = refined
            self._refinement_counts[parent_id] = count + 1
            self._refuse_step(step, "its error bound needs finer scales")
            self.advance()
            return
        checkpoint = Checkpoint(candidate.state, candidate.weights_id, ratios, self.saved.ratios)
        self._is_saving = True

        def commit_version(encoded: EncodedVersion) -> None:
            # Dissent may have arrived while the payload was encoded.
            is_clear = all(retired.is_settled for retired in self._retired)
            if (
                step.is_discarded
                or step.claim is not claim
                or not (is_clear and self._may_save(step))
            ):
                self._is_saving = False
                self.advance()
                return
            self._is_committing = True
            record = VersionRecord(
                step.version,
                self._term,
                encoded.model_digest,
                candidate.weights_id,
                encoded.error_bound,
                measure_step(step, self._histories[step.version]),
            )
            finish = partial(self._finish_save, record, checkpoint)
            self._environment.save_version(record, encoded.payload, checkpoint, finish)

        encode = partial(encode_version, step.attempt, candidate, ratios)
        self._environment.submit("check", encode, commit_version)

    def _finish_save(self, record: VersionRecord, checkpoint: Checkpoint) -> None:
        self._is_saving = self._is_committing = False
        self.saved = checkpoint
        self.recent_records.append(record)
        step = self.steps.pop(0)
        if step.rejected_count and step.attempt.event_counts["convictions"]:
            message = f"version {step.version} was saved after a forged sum had been refused"
            self._events.add_event("refusal", step.version, message)
        elif step.rejected_count and step.attempt.event_counts["repair"]:
            message = f"version {step.version}: a sum that wrapped around was repaired exactly"
            self._events.add_event("repair", step.version, message)
        self._fleet.timings.step.add_sample(step.milestones["upload"] - step.attempt.started_at)
        self._fleet.decay_strikes(self._environment.get_time())
        del self._histories[record.version]
        self.open_audits.pop(record.version, None)
        self._enlarged_scales.pop(step.attempt.plan.parent_id, None)
        self._refinement_counts.pop(step.attempt.plan.parent_id, None)
        self._retired.append(step)
        while len(self._retired) > RETIRED_STEP_COUNT and self._retired[0].is_settled:
            self._release_step(self._retired.popleft())
        self.advance()

    def _record_ending(self, state: JobState, message: str, invalid_version: int | None) -> None:
        if self._is_committing or self.is_ended:
            return
        self.is_ended = True
        record = replace(self.record, state=state, message=message, invalid_version=invalid_version)
        self.control.update(job=record)
        self._events.add_event(state, self.saved.state.version, message or f"the job is {state}")
