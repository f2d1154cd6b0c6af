"""Measures the fleet and an attempt for the rule of plan_rule.py. It changes neither."""

from collections import Counter
from collections.abc import Mapping, Sequence
from math import inf

from gradcode.protocol.evidence.recomputer import select_trusted_shards
from gradcode.protocol.leader.attempt import Services
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.leader.placement import shares_slices
from gradcode.protocol.leader.plan_rule import (
    Decision,
    Durations,
    Proposal,
    SizeRange,
    Workload,
    decide_plan,
    estimate_seconds,
)
from gradcode.protocol.leader.step import Step
from gradcode.protocol.leader.versions import VersionHistory
from gradcode.schema.records import VersionRecord
from gradcode.verification.rule import is_count_sufficient

# The least time without an arrival after which a term's first plan omits the missing workers.
NEW_JOB_STEADY_SECONDS, TAKEOVER_STEADY_SECONDS = 2.0, 0.3
# A follower that misses a new leader's first plan of a large model owns no slice for two steps.
FOLLOWER_TIMEOUT_SECONDS = 0.5


def measure_attempt(step: Step) -> Workload:
    """Return what step lacks. The leader computes each shard that has too few possible signers."""
    tasks, verifier, spec = step.attempt.tasks, step.verifier, step.attempt.spec
    signer_count, local_count = spec.config.coding.signer_count, spec.config.coding.max_liars + 1
    done = verifier.recomputed.union(verifier.round.check.verified if verifier.round else ())
    group_sizes = Counter(map(tasks.groups.__getitem__, tasks.active))
    task_count, local_task_counts, leader_count = 0, Counter[int](), 0
    for shard in set(range(spec.shard_count)) - done:
        group, finished = (
            tasks.find_group(shard),
            tasks.counted[shard] & tasks.checksums[shard].keys(),
        )
        local_names = {name for name in finished if tasks.groups[name] == group}
        if (
            shard in verifier.trusted
            or len(tasks.active) + len(finished - tasks.active) < signer_count
            or group_sizes[group] + len(local_names - tasks.active) < local_count
        ):
            leader_count += 1
        else:
            task_count += max(signer_count - len(finished), 0)
            local_task_counts[group] += max(local_count - len(local_names), 0)
    loads = [count / group_sizes[group] for group, count in (+local_task_counts).items()]
    loads.append(task_count / max(len(tasks.active), 1))
    return Workload(max(loads), leader_count, not tasks.is_sum_fixed)


class Replanner:
    def __init__(
        self,
        services: Services,
        control: ControlWriter,
        recent_records: Sequence[VersionRecord],
        is_takeover: bool,
    ) -> None:
        self._services, self._control, self._is_takeover = services, control, is_takeover
        self._fleet, self._spec = services.fleet, services.job.spec
        self._started_at = services.environment.get_time()
        self._sizes = SizeRange(self._started_at)
        self._step_id = b""  # Of the oldest attempt, for which _sizes was reset.
        self._recent_records = recent_records
        # The last result of find_stale_step, with its inputs and its time.
        self._stale_step: tuple[Step, Decision] | None = None
        self._state: object = None
        self._measured_at = -inf

    def decide_start(self, now: float) -> Decision:
        """Decide on the first plan of the term. Only growth postpones it, so churn cannot."""
        fleet, spec, job = self._fleet, self._spec, self._control.latest.job
        assert job is not None
        workers = fleet.list_compatible_workers()
        self._sizes.record_size(len(workers), now)
        loading_count = sum(
            not member.is_compatible and fleet.is_reachable(name)
            for name, member in fleet.workers.items()
        )
        if loading_count and len(workers) < spec.min_group_size:
            return Decision("wait", f"{loading_count} workers are loading the job")
        lacks_follower = self._is_takeover and shares_slices(spec, 1) and not fleet.owner_versions
        if lacks_follower and now < self._started_at + FOLLOWER_TIMEOUT_SECONDS:
            return Decision("wait", "no follower has reported its version")
        absent_count = job.expected_worker_count - len(fleet.workers)
        is_complete = len(workers) >= job.expected_worker_count or (
            not loading_count and absent_count <= spec.config.coding.max_stragglers
        )
        proposal = Proposal(
            self._measure_plan(workers, inf),
            len(workers),
            inf if is_complete else now - self._sizes.changed_at,
            TAKEOVER_STEADY_SECONDS if self._is_takeover else NEW_JOB_STEADY_SECONDS,
        )
        return decide_plan(None, proposal, self._get_durations(), 0)

    def find_stale_step(
        self, steps: Sequence[Step], histories: Mapping[int, VersionHistory], now: float
    ) -> tuple[Step, Decision] | None:
        """Return the first of the unverified steps that a new plan should replace, now or soon."""
        fleet = self._fleet
        state = len(fleet.workers), fleet.unreachable_names, [step.step_id for step in steps]
        if state != self._state or now >= self._measured_at + fleet.timings.slack_seconds:
            self._state, self._measured_at = state, now
            self._stale_step = self._measure_steps(steps, histories, now) if steps else None
        return self._stale_step

    def _measure_steps(
        self, steps: Sequence[Step], histories: Mapping[int, VersionHistory], now: float
    ) -> tuple[Step, Decision] | None:
        fleet, durations, delay_seconds = self._fleet, self._get_durations(), 0.0
        usable = [
            member
            for member in fleet.list_compatible_workers()
            if member.has_synced
            if fleet.is_dependable(member.name, now) and not fleet.is_silent(member, now)
        ]
        self._sizes.record_size(len(usable), now)
        if steps[0].step_id != self._step_id:
            self._step_id = steps[0].step_id
            self._sizes.reset_range()
        changes = [self._has_fleet_changed(step, usable) for step in steps]
        for step, has_changed in zip(steps, changes, strict=True) if any(changes) else ():
            remaining = measure_attempt(step)
            workers = [member for member in usable if step.version not in member.spent_versions]
            if has_changed and len(workers) >= self._spec.min_group_size:
                proposal = Proposal(
                    self._measure_plan(workers, self._count_free_messages(step, workers)),
                    len(workers),
                    now - self._sizes.changed_at,
                    fleet.timings.slack_seconds,
                    delay_seconds,
                )
                replan_count = histories[step.version].event_counts["replans"]
                decision = decide_plan(remaining, proposal, durations, replan_count)
                if decision.action != "keep":
                    return step, decision
            delay_seconds = estimate_seconds(remaining, durations)
        return None

    def _has_fleet_changed(self, step: Step, usable: Sequence[Member]) -> bool:
        members, unreachable_names = step.attempt.members, self._fleet.unreachable_names
        return any(members.get(member.name) is not member for member in usable) or any(
            not member.is_connected or name in unreachable_names for name, member in members.items()
        )

    def _get_durations(self) -> Durations:
        timings = self._fleet.timings
        task_seconds = timings.task_seconds
        if not timings.task.seconds:
            task_seconds = timings.probe.seconds or task_seconds
        leader_seconds = self._services.recomputer.estimate_shard_interval(task_seconds)
        return Durations(task_seconds, leader_seconds, timings.upload_seconds, timings.step_seconds)

    def _count_free_messages(self, step: Step, workers: Sequence[Member]) -> int:
        """Return how many of workers have room for another message in the budget of the version."""
        earlier_sizes, ordered_sizes = step.attempt.earlier_bytes, step.senders.ordered_bytes
        message_size = step.senders.message_size
        # An order does not tell the packed size. A version without resends does.
        bits = min((record.metrics.bits_mean for record in self._recent_records), default=inf)
        ratio = min(bits * self._spec.inputs.parameter_count / 8 / message_size, 1)
        max_size = self._spec.part_byte_budget - message_size
        return sum(
            earlier_sizes[member.name] + ratio * ordered_sizes[member.name] <= max_size
            for member in workers
        )

    def _measure_plan(self, workers: Sequence[Member], message_count: float) -> Workload:
        """The leader computes what message_count messages, or the signers, cannot cover."""
        spec, timings, count = self._spec, self._fleet.timings, max(len(workers), 1)
        coding, shard_count = spec.config.coding, spec.shard_count
        capacity = self._services.recomputer.count_shards(
            timings.step_seconds, timings.task_seconds
        )
        leader_count = len(select_trusted_shards(spec, capacity))
        home_count = self._count_home_signers(workers)
        if count < coding.signer_count or not home_count:
            leader_count = shard_count
        bundle_count = min(max(count // spec.contributor_count, 1), shard_count)
        sent_fraction = min(message_count / (bundle_count * spec.code.stripe_count), 1)
        leader_count = max(leader_count, round((1 - sent_fraction) * shard_count))
        signed_count = shard_count - leader_count
        task_count = signed_count * coding.signer_count + leader_count * spec.contributor_count
        home_load = signed_count * (coding.max_liars + 1) / max(home_count, 1)
        return Workload(max(min(task_count / count, shard_count), home_load), leader_count, True)

    def _count_home_signers(self, workers: Sequence[Member]) -> int:
        """Return the workers whose home group has enough others, or is still to be assigned."""
        coding, homes = self._spec.config.coding, self._control.latest.home_groups
        sizes = Counter(homes.get(member.group_key) for member in workers)
        newcomer_count = sizes.pop(None, 0)
        if is_count_sufficient(coding, len(sizes)):
            return len(workers)
        return newcomer_count + sum(size for size in sizes.values() if size > coding.max_liars)
