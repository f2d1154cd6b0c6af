"""The workers' task queues: each team's bundle first, then audits for whoever is free.

Nothing here affects safety: verification.rule counts whoever signs.
"""

from collections import Counter
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from math import ceil, inf
from typing import NamedTuple

from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.health.lateness import Cohort
from gradcode.protocol.health.probation import Offense
from gradcode.protocol.leader.fleet import Fleet, Member
from gradcode.protocol.leader.placement import Bundle, Placement
from gradcode.protocol.messages import Assign, Progress, Task
from gradcode.schema.job import JobSpec

# An audit of version N runs after the bundles of N + 1, while the worker would otherwise wait for
# the network, and before those of N + 2.
AUDIT_PRIORITY_OFFSET = 1.5
QUEUE_LENGTH = 2  # One task runs while the batch of the next one loads.
# Of the median time between two reports. An audit is raced sooner while workers would be idle.
OVERDUE_FACTOR, RACE_FACTOR, PENALTY_FACTOR = 2, 1.2, 2.5
# A worker holds its gradients until their step is verified: at most this many equal shares.
MAX_HELD_SHARES = 1.8
TICK_TASK_FRACTION = 0.1  # A tick visits every worker, and its deadlines are multiples of a task.


class StepTasks:
    """Who computes each shard of one attempt."""

    def __init__(
        self, spec: JobSpec, step_id: bytes, version: int, placement: Placement, now: float
    ) -> None:
        self.spec, self.step_id, self.version = spec, step_id, version
        self.groups = {m.name: g for g, members in enumerate(placement.groups) for m in members}
        self.group_count = len(placement.groups)
        self.active = set(self.groups)  # They may get further tasks.
        shards = range(spec.shard_count)
        self.assigned: list[set[str]] = [set() for _ in shards]
        # Workers with shards. The report of a task may cross its cancellation, and is not repeated.
        self.withdrawn: set[tuple[str, int]] = set()
        self.counted: list[set[str]] = [set() for _ in shards]  # Expected to sign.
        self.checksums: list[dict[str, bytes]] = [{} for _ in shards]  # Of the finished copies.
        self.majority: list[bytes | None] = [None for _ in shards]
        self.conflicting: list[set[str]] = [set() for _ in shards]  # By their attestations.
        self.settled: set[int] = set()  # These need no further signers.
        self.short: dict[int, None] = {}  # These may.
        self.is_sum_fixed = False
        self.held_counts: Counter[str] = Counter()
        self.reporters: set[str] = set()
        self.penalized: set[str] = set()
        self.cohort = Cohort(len(self.groups), now)  # Of each worker's first report.
        self.share = spec.shard_count * spec.config.coding.signer_count / len(self.groups)
        self.max_held_count = ceil(MAX_HELD_SHARES * self.share)

    def find_group(self, shard: int) -> int:
        return self.spec.find_serving_group(shard, self.group_count)

    def record_checksum(self, name: str, shard: int, checksum: bytes) -> None:
        """The majority changes only if another checksum has strictly more copies."""
        checksums, majority = self.checksums[shard], self.majority[shard]
        checksums[name] = checksum
        if checksum != majority:
            counts = Counter(checksums.values())
            if majority is None or counts[checksum] > counts[majority]:
                self.majority[shard] = checksum
            self.short[shard] = None

    def is_in_majority(self, name: str, shards: Iterable[int]) -> bool:
        return all(self.checksums[s].get(name, b"") == self.majority[s] for s in shards)

    def count_missing(self, shard: int) -> tuple[int, int]:
        """Return how many more signers the shard needs: from anywhere, and from its own group."""
        if shard in self.settled:
            return 0, 0
        checksums, majority = self.checksums[shard], self.majority[shard]
        names = self.counted[shard] - self.conflicting[shard]
        groups = [self.groups[n] for n in names if checksums.get(n, majority) == majority]
        coding, group = self.spec.config.coding, self.find_group(shard)
        local_count = max(coding.max_liars + 1 - groups.count(group), 0)
        return max(coding.signer_count - len(groups) - local_count, 0), local_count

    def may_audit(self, name: str, shard: int) -> bool:
        if name in self.assigned[shard]:
            return False
        any_count, local_count = self.count_missing(shard)
        is_local = self.groups[name] == self.find_group(shard)
        if not (any_count or local_count):
            self.short.pop(shard, None)
        return bool(any_count or (local_count and is_local))

    def discount(self, name: str, shard: int) -> None:
        self.counted[shard].discard(name)
        self.short[shard] = None


def select_contributors(
    step: StepTasks, bundle: Bundle, trusted: set[int], bundle_count: int
) -> list[Member]:
    """Return the members of the team that compute the bundle first.

    A trusted bundle needs no signers, so further copies would only compete for cores that the
    workers share (journal/design/stand-in.md). Idle members rotate, so each one is checked.
    """
    team, spec = bundle.team, step.spec
    if not trusted.issuperset(bundle.shards):
        return team
    offset = step.version % len(team)
    # The stragglers are late only among at least as many peers.
    count = max(spec.contributor_count, ceil(2 * spec.config.coding.max_stragglers / bundle_count))
    return [*team[offset:], *team[:offset]][:count]


class Entry(NamedTuple):
    priority: float
    step: StepTasks
    task: Task


@dataclass(eq=False)
class Queue:
    member: Member
    busy_since: float = 0.0
    entries: list[Entry] = field(default_factory=list)
    is_overdue: bool = False  # Nothing counts on it until its next report.
    # Its recent audits. It has cached their data, and prefetches their next batches.
    recent_shards: dict[int, None] = field(default_factory=dict)


class Scheduler:
    def __init__(self, environment: LeaderEnvironment, fleet: Fleet) -> None:
        self._environment, self._fleet = environment, fleet
        self.steps: list[StepTasks] = []  # The unverified ones, oldest first.
        self._queues: dict[str, Queue] = {}
        self._changed: dict[Queue, None] = {}
        self._ticked_at = -inf

    def start_step(self, step: StepTasks, placement: Placement, trusted: set[int]) -> None:
        self.steps.append(step)
        step.settled.update(trusted)
        shards = [shard for shard in range(step.spec.shard_count) if shard not in trusted]
        self._environment.random.shuffle(shards)
        step.short = dict.fromkeys(shards)
        queues, bundles = [], placement.list_bundles()
        for bundle in bundles:
            names = {m.name for m in select_contributors(step, bundle, trusted, len(bundles))}
            for member in bundle.team:
                queues.append(queue := self._queues.setdefault(member.name, Queue(member)))
                for shard in bundle.shards if member.name in names else ():
                    self._add_task(queue, step, shard, is_audit=False)
        for queue in queues:  # First the audits that each had before, which others would take.
            self._fill_queue(queue, max(QUEUE_LENGTH, int(step.share)), only_recent=True)
        for queue in queues:
            self._fill_queue(queue)
        # Workers without a task never report, and the median must not need a straggler.
        busy_count, straggler_count = len(step.held_counts), step.spec.config.coding.max_stragglers
        size = min(len(step.groups), max(busy_count, 2 * (busy_count - straggler_count)))
        step.cohort = Cohort(size, step.cohort.started_at)

    def end_step(self, step: StepTasks) -> None:
        if step in self.steps:
            self.steps.remove(step)
            for queue in self._queues.values():
                for entry in [entry for entry in queue.entries if entry.step is step]:
                    self._cancel_task(queue, entry)

    def handle_progress(self, step: StepTasks, name: str, report: Progress) -> bool:
        """Return whether the worker has ever had that task, and has not reported it before."""
        shard = report.shard
        if (name, shard) in step.withdrawn and name not in step.assigned[shard]:
            step.assigned[shard].add(name)
            step.held_counts[name] += 1
        if name not in step.assigned[shard] or name in step.checksums[shard]:
            return False
        step.record_checksum(name, shard, report.checksum)
        queue, now = self._queues.get(name), self._environment.get_time()
        if name in step.active:
            step.counted[shard].add(name)
        if name not in step.reporters:
            step.reporters.add(name)
            step.cohort.record_finish(now + report.is_reused * self._fleet.timings.task_seconds)
        if queue and (entry := _find_entry(queue, step, shard)):
            queue.entries.remove(entry)
            if not report.is_reused:
                self._fleet.timings.task.add_sample(now - queue.busy_since)
                self._fleet.record_task_time(queue.member, now - queue.busy_since, now)
            queue.busy_since = now
            if queue.is_overdue:
                queue.is_overdue = False
                for other in queue.entries:
                    other.step.counted[other.task.shard].add(name)
            self._fill_queue(queue)
        return True

    def has_task(self, step: StepTasks, name: str, shard: int) -> bool:
        return name in self._queues and _find_entry(self._queues[name], step, shard) is not None

    def is_expected(self, step: StepTasks, name: str, shards: range) -> bool:
        """Return whether the worker has or will soon have all of shards."""
        return name in step.active and all(name in step.counted[shard] for shard in shards)

    def list_overdue_names(self, step: StepTasks) -> set[str]:
        """Return the workers that are late while most have reported."""
        names = step.active if step.cohort.median_seconds is not None else ()
        return {name for name in names if self._queues[name].is_overdue}

    def recruit_worker(self, step: StepTasks, shards: range, names: Iterable[str]) -> str | None:
        """Give shards, ahead of all audits, to the one of names that is likely to finish first."""
        queues = [self._queues[n] for n in names if n in step.active and n in self._queues]
        group = step.find_group(shards.start)

        def estimate_cost(queue: Queue) -> tuple[int, bool, int]:
            urgent_count = sum(not entry.task.is_audit for entry in queue.entries)
            return urgent_count, step.groups[queue.member.name] != group, len(queue.entries)

        queue = min((q for q in queues if not q.is_overdue), key=estimate_cost, default=None)
        if queue is None:
            return None
        for shard in shards:
            if entry := _find_entry(queue, step, shard):
                self._remove_task(queue, entry)
            if queue.member.name not in step.checksums[shard]:
                self._add_task(queue, step, shard, is_audit=False)
        return queue.member.name

    def settle_shards(self, step: StepTasks, shards: Collection[int]) -> None:
        """Cancel the tasks of shards that need no further signer, unless a message may."""
        step.settled.update(shards)
        for shard in shards:
            for name in sorted(step.assigned[shard] - step.checksums[shard].keys()):
                queue = self._queues.get(name)
                entry = queue and _find_entry(queue, step, shard)
                if queue and entry and (entry.task.is_audit or step.is_sum_fixed):
                    self._cancel_task(queue, entry)

    def request_signers(self, step: StepTasks, shard: int) -> None:
        step.settled.discard(shard)
        step.short[shard] = None

    def reopen_shards(self, step: StepTasks, trusted: set[int]) -> None:
        """Prepare for another key, which the workers that have left will not sign."""
        step.is_sum_fixed, step.settled = False, set(trusted)
        step.short = dict.fromkeys(range(step.spec.shard_count))
        for names in step.counted:
            names &= step.active

    def deactivate_worker(self, step: StepTasks, name: str, attested: Collection[int] = ()) -> None:
        """Count on nothing of the worker in step but what it has attested."""
        if name not in step.active:
            return
        step.active.remove(name)
        if queue := self._queues.get(name):
            for entry in [entry for entry in queue.entries if entry.step is step]:
                self._remove_task(queue, entry)
        for shard, names in enumerate(step.counted):
            if name in names and shard not in attested:
                step.discount(name, shard)

    def remove_worker(self, name: str) -> None:
        """Call after deactivate_worker for every step."""
        if queue := self._queues.pop(name, None):
            self._changed.pop(queue, None)

    def list_unsignable_shards(self, step: StepTasks) -> list[int]:
        """Return the shards for which too few workers are left. If most are late, wait for them."""
        shards = [shard for shard in list(step.short) if any(step.count_missing(shard))]
        if not shards:
            return []
        available = {name for name in step.active if not self._queues[name].is_overdue}
        if 2 * len(available) < len(step.active):
            available = step.active
        available = {name for name in available if step.held_counts[name] < step.max_held_count}
        result, sizes = [], Counter(map(step.groups.__getitem__, available))
        for shard in shards:
            used = [step.groups[name] for name in step.assigned[shard] & available]
            any_count, local_count = step.count_missing(shard)
            group = step.find_group(shard)
            has_few = sizes[group] - used.count(group) < local_count
            if has_few or len(available) - len(used) < any_count + local_count:
                result.append(shard)
        return result

    def handle_tick(self, now: float) -> None:
        timings = self._fleet.timings
        if now < self._ticked_at + TICK_TASK_FRACTION * timings.task.seconds:
            return
        self._ticked_at = now
        timeout = OVERDUE_FACTOR * timings.task_seconds + timings.slack_seconds
        has_work = any(step.short for step in self.steps)
        race_timeout = RACE_FACTOR * timings.task_seconds + timings.slack_seconds
        idle, backlogged, running = [], [], []
        for queue in self._queues.values():
            if queue.entries and not queue.is_overdue and now > queue.busy_since + timeout:
                step = queue.entries[0].step  # Its first task also waits for the update.
                if queue.member.name in step.reporters or now > timings.get_deadline(step.cohort):
                    self._mark_overdue(queue)
            if has_work and len(queue.entries) < QUEUE_LENGTH:
                self._fill_queue(queue)
            if not queue.entries:
                idle.append(queue)
            elif len(queue.entries) > 1 and queue.entries[-1].task.is_audit:
                backlogged.append(queue)
            if queue.entries and not queue.is_overdue and now > queue.busy_since + race_timeout:
                running.append(queue)
        backlogged.sort(key=lambda queue: (len(queue.entries), queue.busy_since))
        for queue in idle:
            if backlogged and any(self._may_take_task(queue, step) for step in self.steps):
                self._steal_task(queue, backlogged)
        idle_count = sum(not queue.entries for queue in idle)
        for queue in sorted(running, key=lambda queue: queue.busy_since)[: idle_count // 2]:
            if queue.entries[0].step.is_sum_fixed:  # Its verification waits for nothing else.
                self._mark_overdue(queue)

    def send_assignments(self, live_steps: tuple[bytes, ...]) -> None:
        for queue in self._changed:
            tasks = tuple(entry.task for entry in queue.entries)
            self._environment.send(queue.member.name, Assign(tasks, live_steps))
        self._changed = {}

    def _steal_task(self, queue: Queue, backlogged: list[Queue]) -> None:
        name = queue.member.name
        for victim in backlogged[: -QUEUE_LENGTH * 4 : -1]:
            _, step, task = entry = victim.entries[-1]
            if self._may_take_task(queue, step) and name not in step.assigned[task.shard]:
                step.discount(victim.member.name, task.shard)
                if step.may_audit(name, task.shard):
                    self._remove_task(victim, entry)
                    self._add_task(queue, step, task.shard, is_audit=True)
                    backlogged.remove(victim)
                    return
                step.counted[task.shard].add(victim.member.name)

    def _mark_overdue(self, queue: Queue) -> None:
        queue.is_overdue = True
        for index, entry in enumerate(list(queue.entries)):
            if index and entry.task.is_audit:
                self._remove_task(queue, entry)
            else:  # It may still finish first.
                entry.step.discount(queue.member.name, entry.task.shard)

    def _may_take_task(self, queue: Queue, step: StepTasks) -> bool:
        name = queue.member.name
        if queue.is_overdue or name not in step.active:
            return False
        # The oldest step ignores the others, which would otherwise be able to starve it.
        count = 0
        for other in (step,) if step is self.steps[0] else self.steps:
            count += other.held_counts.get(name, 0)
        return count < step.max_held_count

    def _fill_queue(
        self, queue: Queue, length: int = QUEUE_LENGTH, only_recent: bool = False
    ) -> None:
        name = queue.member.name
        for step in self.steps:
            while step.short and len(queue.entries) < length and self._may_take_task(queue, step):
                recent = [shard for shard in queue.recent_shards if shard in step.short]
                shard = next((s for s in recent if step.may_audit(name, s)), None)
                if shard is None and not only_recent:
                    shard = next((s for s in list(step.short) if step.may_audit(name, s)), None)
                if shard is None:
                    break
                step.short[shard] = step.short.pop(shard)  # The next worker starts with another.
                self._add_task(queue, step, shard, is_audit=True)

    def _add_task(self, queue: Queue, step: StepTasks, shard: int, is_audit: bool) -> None:
        name, priority = queue.member.name, step.version + AUDIT_PRIORITY_OFFSET * is_audit
        if not queue.entries:
            queue.busy_since, queue.is_overdue = self._environment.get_time(), False
        queue.entries.append(Entry(priority, step, Task(step.step_id, shard, is_audit)))
        queue.entries.sort(key=lambda entry: entry.priority)
        step.assigned[shard].add(name)
        step.held_counts[name] += 1
        if not queue.is_overdue:
            step.counted[shard].add(name)
        if is_audit:
            queue.recent_shards.pop(shard, None)
            queue.recent_shards[shard] = None
            if len(queue.recent_shards) > ceil(step.share):
                del queue.recent_shards[next(iter(queue.recent_shards))]
        self._changed[queue] = None

    def _remove_task(self, queue: Queue, entry: Entry) -> None:
        queue.entries.remove(entry)
        entry.step.discount(queue.member.name, entry.task.shard)
        entry.step.assigned[entry.task.shard].discard(queue.member.name)
        entry.step.withdrawn.add((queue.member.name, entry.task.shard))
        entry.step.held_counts[queue.member.name] -= 1
        self._changed[queue] = None

    def _cancel_task(self, queue: Queue, entry: Entry) -> None:
        """Remove a task that others have made unnecessary."""
        name, step, now = queue.member.name, entry.step, self._environment.get_time()
        timeout = PENALTY_FACTOR * self._fleet.timings.task_seconds
        is_late = queue.is_overdue and now > queue.busy_since + timeout
        is_late = is_late and step.cohort.median_seconds is not None
        if is_late and name not in step.penalized:
            step.penalized.add(name)
            self._fleet.record_task_time(queue.member, now - queue.busy_since, now)
            self._fleet.penalize(name, Offense.LATE_TASK, now)
        elif entry is queue.entries[0]:
            self._fleet.record_abandoned_task(queue.member, now - queue.busy_since, now)
        self._remove_task(queue, entry)
        if queue.is_overdue:  # Its next task is timed afresh.
            queue.is_overdue, queue.busy_since = False, now
            for other in queue.entries:
                other.step.counted[other.task.shard].add(name)


def _find_entry(queue: Queue, step: StepTasks, shard: int) -> Entry | None:
    return next((e for e in queue.entries if e.step is step and e.task.shard == shard), None)
