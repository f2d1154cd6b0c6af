"""Which member of a group computes which shard next, over all steps that are in flight.

A worker has at most QUEUE_DEPTH tasks of a kind, and gets another when it reports one, so faster
workers compute more without any estimate of their speed. Critical tasks are the copies that a cut
needs. Audits are all other copies.
"""

from collections import Counter, deque
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import takewhile
from math import ceil
from statistics import median

from gradcode.compression.quantizer import choose_storage_type
from gradcode.protocol.group.attempt import GroupAttempt
from gradcode.protocol.messages import Assign
from gradcode.protocol.timing import compute_timeout
from gradcode.verification.summary import get_summary_type

QUEUE_DEPTH = 2
MAX_BACKLOG_PER_WORKER = 0.5  # Audits that have not started, and yield to the next step.
# In median shard durations. Past the first, idle workers race for a task and no cut waits for it.
# Past the second, it is dealt again. Past the third, the group stops counting on the worker.
OVERDUE_FACTOR, STALLED_FACTOR, LOST_FACTOR = 1.4, 3, 6
# A shard that the coordinator audits has no spare copy, so a cut waits less for its last one.
TRUSTED_LATE_FACTOR = 1.15
MIN_LOST_SECONDS = 0.5
# A group's median may differ from the fleet's by this factor, so a coalition cannot move it far.
MAX_MEDIAN_RATIO = 2
# Until the sum is checked, a worker keeps its gradients. It gets no audit beyond these limits.
MAX_RETAINED_BYTES, MIN_RETAINED_COUNT = 800 << 20, 3
# While others can take them, a worker gets no audits beyond this multiple of an equal share.
MAX_SHARE_FACTOR = 1.4
REPORT_BYTES = 280  # Of a shard's Progress and Attestation, without the summary.
SAMPLE_COUNT = 5
# A step that takes this multiple of a worker's computation has time for wasted copies.
IDLE_STEP_FACTOR = 1.5
# The weight of the newest task in a worker's share of overdue ones.
OVERDUE_SHARE_RATE = 0.1


@dataclass(eq=False)
class WorkerQueue:
    name: str
    tasks: list["Task"] = field(default_factory=list)  # In the order in which they run.
    busy_since: float = 0.0
    samples: deque[float] = field(default_factory=lambda: deque(maxlen=SAMPLE_COUNT))
    is_overdue: bool = False  # With its running task.
    is_slow: bool = False  # With its running task or the one before.
    is_stalled: bool = False  # Until its next report.
    silent_since: float | None = None  # Unlike busy_since, a cancellation does not reset it.
    overdue_share: float = 0.0
    late_version: int | None = None  # The last one in which a step had to replace its message.

    def add_sample(self, seconds: float) -> None:
        self.samples.append(seconds)
        self.overdue_share += OVERDUE_SHARE_RATE * (self.is_overdue - self.overdue_share)


@dataclass(eq=False)
class Task:
    step: "StepTasks"
    queue: WorkerQueue
    shard: int
    is_critical: bool
    is_ordered: bool = False  # A coded message needs it, so it is never moved or cancelled.

    @property
    def priority(self) -> tuple[bool, int]:
        return not self.is_critical, self.step.attempt.plan.version


class StepTasks:
    def __init__(self, attempt: GroupAttempt) -> None:
        self.attempt = attempt
        self.by_shard: dict[int, dict[str, Task]] = {shard: {} for shard in attempt.signer_counts}
        self.dealt: set[tuple[str, int]] = set()  # Not yet reported, even if cancelled.
        self.finished_counts: Counter[str] = Counter()
        self.critical_names: set[str] = set()
        self.delayed_shards: set[int] = set()  # A critical copy was overdue or lost.
        self.copy_count = min(attempt.spec.contributor_count, len(attempt.order.holders[0]))
        # With this many copies of each shard, every member computes one.
        self.span = max(self.copy_count, len(attempt.members) // len(attempt.holders))
        # Ranks rotate, so that no worker is always the spare.
        ranked: dict[str, list[tuple[int, int]]] = {name: [] for name in attempt.members}
        for shard, holders in attempt.holders.items():
            for rank, name in enumerate(holders):
                rotated = (rank + attempt.plan.version) % self.span if rank < self.span else rank
                ranked[name].append((rotated, shard))
        self.held = {name: [shard for _, shard in sorted(ranked[name])] for name in ranked}
        self.names = sorted(ranked, key=lambda name: min(ranked[name], default=(1 << 20, 0)))
        vector_bytes = choose_storage_type(attempt.spec).itemsize * attempt.layout.padded_length
        self.retention_limit = max(MIN_RETAINED_COUNT, MAX_RETAINED_BYTES // vector_bytes)
        summary_bytes = get_summary_type(attempt.layout.segment_count).itemsize
        self.report_bytes = REPORT_BYTES + summary_bytes
        task_count = sum(attempt.signer_counts.values()) / len(attempt.members)
        self.share_limit = max(MIN_RETAINED_COUNT, ceil(MAX_SHARE_FACTOR * task_count))
        busy_seconds = task_count * attempt.latencies.shard
        self.has_idle_time = 0 < IDLE_STEP_FACTOR * busy_seconds < attempt.latencies.step

    def list_copies(self, shard: int) -> list[str]:
        """Return the largest set of holders whose copies of shard agree, earliest first."""
        return self.attempt.select_agreeing(shard, self.list_all_copies(shard))

    def list_all_copies(self, shard: int) -> list[str]:
        """Return the holders that have computed shard, earliest first."""
        holders = self.attempt.holders[shard]
        return [name for name in self.attempt.finished[shard] if name in holders]

    def has_running_copy(self, shard: int) -> bool:
        return any(not task.queue.is_overdue for task in self.by_shard[shard].values())

    def has_undealt(self) -> bool:
        finished = self.attempt.finished
        counts = self.attempt.signer_counts.items()
        return any(len(finished[s]) + len(self.by_shard[s]) < count for s, count in counts)

    def may_take(self, name: str, shard: int) -> bool:
        return name not in self.by_shard[shard] and name not in self.attempt.finished[shard]


class TaskScheduler:
    def __init__(self) -> None:
        self.steps: dict[GroupAttempt, StepTasks] = {}
        self.queues: dict[str, WorkerQueue] = {}
        self.shard_seconds = 0.0
        self.separated_names: list[str] = []  # The last workers that delayed a shard together.
        self._changed: dict[tuple[GroupAttempt, str], None] = {}
        self._is_stale = False
        self._deferred: dict[WorkerQueue, StepTasks] = {}  # Idle at the share_limit of that step.
        self._is_holding = False  # The newest step has not been dealt yet.

    def add_attempt(self, attempt: GroupAttempt, shards: Mapping[str, int] | None = None) -> None:
        """With shards, each worker is dealt that critical shard only."""
        step = self.steps[attempt] = StepTasks(attempt)
        if shards:
            step.held = {name: [shard] for name, shard in shards.items()}
        names = {name for step in self.steps for name in step.members}
        self.queues = {name: self.queues.get(name) or WorkerQueue(name) for name in sorted(names)}
        fleet_seconds = attempt.latencies.shard
        seconds = self.measure_shard_seconds() or fleet_seconds
        self.shard_seconds = min(seconds, MAX_MEDIAN_RATIO * fleet_seconds)
        self._is_stale = self._is_holding = True

    def remove_attempt(self, attempt: GroupAttempt, now: float) -> None:
        for tasks in self.steps.pop(attempt).by_shard.values():
            for task in list(tasks.values()):
                self._cancel_task(task, now)
        self._is_stale = True

    def measure_shard_seconds(self) -> float | None:
        samples = [queue.samples[-1] for queue in self.queues.values() if queue.samples]
        return median(samples) if 2 * len(samples) > len(self.queues) else None

    def order_shards(
        self, attempt: GroupAttempt, name: str, shards: Iterable[int], now: float
    ) -> None:
        """Record the shards that a worker must compute for a coded message."""
        step = self.steps[attempt]
        for shard in shards:
            if step.may_take(name, shard):
                self._add_task(step, self.queues[name], shard, True, now)
            if task := step.by_shard[shard].get(name):
                task.is_critical = task.is_ordered = True
                self._changed[attempt, name] = None
                if not task.queue.tasks[0].is_critical:
                    self._cancel_task(task.queue.tasks[0], now)

    def handle_ready(self, attempt: GroupAttempt, name: str, now: float) -> None:
        """Cancel an audit that delays a critical task, unless computation limits the rate."""
        tasks = self.queues[name].tasks
        is_delayed = len(tasks) > 1 and tasks[1].is_critical and not tasks[0].is_critical
        if is_delayed and self.steps[attempt].has_idle_time:
            self._cancel_task(tasks[0], now)

    def end_critical_phase(self, attempt: GroupAttempt, now: float, ends_orders: bool) -> None:
        """Turn the critical tasks of attempt into audits, and cancel those that are not needed."""
        step = self.steps[attempt]
        for shard, tasks in step.by_shard.items():
            for task in tasks.values():
                if task.is_critical and (ends_orders or not task.is_ordered):
                    task.is_critical = task.is_ordered = False
                    self._changed[attempt, task.queue.name] = None
            self._cancel_surplus(step, shard, now)
        self._is_stale = True

    def update_signer_counts(self, attempt: GroupAttempt, now: float) -> None:
        step = self.steps[attempt]
        for shard in attempt.signer_counts:
            step.by_shard.setdefault(shard, {})
            self._cancel_surplus(step, shard, now)
        self._is_stale = True

    def remove_worker(self, attempt: GroupAttempt, name: str, now: float) -> None:
        step = self.steps[attempt]
        for task in [task for task in self.queues[name].tasks if task.step is step]:
            self._cancel_task(task, now)
        step.delayed_shards.update(step.held[name])
        self._is_stale = True

    def handle_progress(
        self, attempt: GroupAttempt, name: str, shard: int, is_computed: bool, now: float
    ) -> None:
        """Only the first report of a dealt task has any effect."""
        step, queue = self.steps[attempt], self.queues[name]
        if (name, shard) not in step.dealt:
            return
        step.dealt.remove((name, shard))
        attempt.finished[shard][name] = now
        step.finished_counts[name] += 1
        task = step.by_shard[shard].get(name)
        if task is None:  # It crossed its cancellation.
            self._cancel_surplus(step, shard, now)
            return
        if task.is_critical:
            attempt.finished_at[name] = now
        if is_computed:
            queue.add_sample(now - max(queue.busy_since, attempt.ready_at.get(name, 0.0)))
        was_slow = queue.is_slow
        queue.is_slow, queue.is_overdue, queue.is_stalled = queue.is_overdue, False, False
        self._remove_task(task)
        queue.busy_since = now
        queue.silent_since = now if queue.tasks else None
        self._cancel_surplus(step, shard, now)
        self._is_stale |= was_slow
        # A worker cannot postpone a critical task by reporting one new audit after another.
        if task.is_critical or not any(other.is_critical for other in queue.tasks):
            self._deal_tasks([queue], now)

    def get_age(self, name: str, now: float) -> float:
        """Return for how long the worker could have been computing its running task."""
        queue = self.queues[name]
        if not queue.tasks:
            return 0.0
        start = min(task.step.attempt.get_start_time(name) for task in queue.tasks)
        return now - max(queue.busy_since, start)

    def is_lost(self, attempt: GroupAttempt, name: str, now: float) -> bool:
        since = self.queues[name].silent_since
        timeout = max(MIN_LOST_SECONDS, LOST_FACTOR * self.shard_seconds)
        return since is not None and now - max(since, attempt.get_start_time(name)) > timeout

    def check_timeouts(self, now: float) -> None:
        overdue_seconds = compute_timeout(self.shard_seconds, OVERDUE_FACTOR)
        stalled_seconds = compute_timeout(self.shard_seconds, STALLED_FACTOR)
        for queue in self.queues.values():
            if not queue.tasks or (queue.is_overdue and queue.is_stalled):
                continue
            age = self.get_age(queue.name, now)
            if age > overdue_seconds and not queue.is_overdue:
                queue.is_overdue = queue.is_slow = self._is_stale = True
                for task in list(filter(_is_waiting_audit, queue.tasks)):
                    self._cancel_task(task, now)
            if age > stalled_seconds and not queue.is_stalled:
                queue.is_stalled = self._is_stale = True
        if not all(self._has_busy_peer(step, queue) for queue, step in self._deferred.items()):
            self._deferred, self._is_stale = {}, True

    def may_exhaust_memory(self, attempt: GroupAttempt) -> bool:
        return len(attempt.signer_counts) >= self.steps[attempt].retention_limit

    def request_deal(self) -> None:
        self._is_stale = True

    def send_assignments(self, now: float) -> None:
        """Deal what has become possible, and send each queue that has changed."""
        if self._is_stale and self.steps:
            self._is_stale = False
            self._deal_tasks(self._list_queues(), now)
        for attempt, name in self._changed:
            if attempt in self.steps and attempt.is_available(name):
                step = self.steps[attempt]
                tasks = [task for task in self.queues[name].tasks if task.step is step]
                tasks.sort(key=lambda task: not task.is_critical)
                shards = tuple(task.shard for task in tasks)
                critical_count = sum(task.is_critical for task in tasks)
                attempt.environment.send(name, Assign(attempt.plan.step_id, shards, critical_count))
        self._changed = {}

    def select_cut(self, attempt: GroupAttempt, now: float) -> dict[int, list[str]] | None:
        """Return the contributors of each shard, once waiting for more copies would not pay."""
        step, stripe_count = self.steps[attempt], attempt.spec.code.stripe_count
        cut = {}
        for shard in attempt.holders:
            copies = cut[shard] = step.list_copies(shard)
            if len(copies) < stripe_count and not step.has_running_copy(shard):
                copies = cut[shard] = step.list_all_copies(shard)  # The leader will correct it.
            if len(copies) < step.copy_count and (
                len(copies) < stripe_count or self._awaits_copy(step, shard, now)
            ):
                return None
        count = min(step.copy_count, *map(len, cut.values()))
        if count < step.copy_count:
            responsive = (n for n in attempt.ready_at if not self.queues[n].is_overdue)
            if sum(map(attempt.is_available, responsive)) < attempt.spec.min_group_size:
                return None
        return {shard: copies[:count] for shard, copies in cut.items()}

    def count_obtainable(self, attempt: GroupAttempt, now: float) -> Iterator[tuple[int, int]]:
        """Yield each shard that lacks signers, with the number that the group can still get."""
        step, usable = self.steps[attempt], None
        for shard, count in attempt.signer_counts.items():
            if len(finished := attempt.finished[shard]) < count:
                if usable is None:
                    usable = {n for n in attempt.members if not self.is_lost(attempt, n, now)}
                    affordable = {n for n in usable if self._may_audit(step, n)}
                running = usable & step.by_shard[shard].keys()
                yield shard, len(finished.keys() | running | affordable)

    def _awaits_copy(self, step: StepTasks, shard: int, now: float) -> bool:
        tasks = step.by_shard[shard].values()
        attempt = step.attempt
        others = (name for name in attempt.holders[shard] if name not in attempt.finished[shard])
        has_no_spare = not attempt.signer_counts[shard]

        def is_late(task: Task) -> bool:
            age = self.get_age(task.queue.name, now)
            return task.queue.is_overdue or (
                has_no_spare and age > TRUSTED_LATE_FACTOR * self.shard_seconds
            )

        if (
            shard not in step.delayed_shards
            and not any(map(is_late, tasks))
            and not all(self.queues[name].is_overdue for name in others)
        ):
            return True
        step.delayed_shards.add(shard)
        return any(
            task.is_critical
            and task is task.queue.tasks[0]
            and not is_late(task)
            and self.get_age(task.queue.name, now) > self.shard_seconds / 2
            for task in tasks
        )

    def _deal_tasks(self, queues: list[WorkerQueue], now: float) -> None:
        """Deal rank by rank, so that no worker has two tasks while another has none."""
        steps = list(self.steps.values())
        if self._is_behind():
            steps.pop()
        elif self._is_holding:
            self._is_holding, queues = False, self._list_queues()
        for step in steps:
            for depth in range(0 if step.attempt.is_cut else QUEUE_DEPTH):
                for queue in queues:
                    if sum(task.is_critical for task in queue.tasks) == depth:
                        self._deal_critical_task(step, queue, depth == 0, now)
        for depth in range(QUEUE_DEPTH):
            for queue in queues:
                if len(queue.tasks) == depth and not (depth and queue.is_slow):
                    for step in steps:
                        # A newer audit is not queued ahead of one that only awaits free memory.
                        if self._deal_audit(step, queue, now) or (depth and step.has_undealt()):
                            break

    def _is_behind(self) -> bool:
        """Return whether the newest step must wait for the audits of the one before it.

        With that many left, computation limits the rate and not latency. An earlier cut would then
        only delay the verification, while every node holds the memory of one more version.
        """
        if not self._is_holding or len(self.steps) < 2:
            return False
        *_, previous, newest = self.steps.values()
        waiting_count = 0
        for shard, count in previous.attempt.signer_counts.items():
            running = (t for t in previous.by_shard[shard].values() if t is t.queue.tasks[0])
            waiting_count += max(0, count - len(previous.attempt.finished[shard]) - len([*running]))
        return not newest.attempt.is_cut and waiting_count > MAX_BACKLOG_PER_WORKER * len(
            newest.attempt.members
        )

    def _list_queues(self) -> list[WorkerQueue]:
        names = dict.fromkeys([*next(reversed(self.steps.values())).names, *self.queues])
        return sorted(map(self.queues.__getitem__, names), key=_is_slow)

    def _deal_critical_task(
        self, step: StepTasks, queue: WorkerQueue, is_free: bool, now: float
    ) -> None:
        attempt, name = step.attempt, queue.name
        if name not in attempt.members or not attempt.is_available(name):
            return
        if queue.is_slow and not is_free:
            return
        spare = movable = None
        for shard in step.held[name]:
            tasks, copy_count = step.by_shard[shard], len(step.list_copies(shard))
            own_task = tasks.get(name)
            if name in attempt.finished[shard] or (own_task and own_task.is_critical):
                continue
            counted = [t for t in tasks.values() if t.is_critical and not t.queue.is_slow]
            if copy_count + len(counted) < step.copy_count:
                if own_task:
                    own_task.is_critical, self._changed[attempt, name] = True, None
                else:
                    self._add_task(step, queue, shard, True, now)
                return
            if own_task or not is_free:
                continue
            if copy_count + len(tasks) < min(attempt.signer_counts[shard], step.span):
                spare = shard if spare is None else spare
            if copy_count + len(counted) == step.copy_count and not queue.is_slow:
                movable = movable or next(filter(_is_behind_critical_task, counted), None)
        if movable:
            self._move_task(movable, queue, now)
        elif spare is not None and name not in step.critical_names:
            self._add_task(step, queue, spare, True, now)

    def _may_audit(self, step: StepTasks, name: str) -> bool:
        attempt = step.attempt
        if name in attempt.dropped or name in attempt.unresponsive or name not in attempt.members:
            return False
        unattested_count = QUEUE_DEPTH + (0 if attempt.is_released else step.finished_counts[name])
        return attempt.get_spare_bytes(name, unattested_count * step.report_bytes) >= 0

    def _has_busy_peer(self, step: StepTasks, queue: WorkerQueue) -> bool:
        """Return whether another worker that is below its share will soon ask for a task."""
        return any(
            other is not queue
            and not other.is_stalled
            and any(task.step is step for task in other.tasks)
            and step.finished_counts[other.name] + len(other.tasks) < step.share_limit
            for other in self.queues.values()
        )

    def _deal_audit(self, step: StepTasks, queue: WorkerQueue, now: float) -> bool:
        attempt, name, is_idle = step.attempt, queue.name, not queue.tasks
        retained_count = step.finished_counts[name] + len(queue.tasks)
        earlier_count = sum(
            other.finished_counts[name]
            for other in takewhile(lambda other: other is not step, self.steps.values())
            if not other.attempt.is_released
        )
        # The steps together may have one gradient more than each of them.
        retained_count += max(0, earlier_count - 1)
        if retained_count >= step.share_limit and self._has_busy_peer(step, queue):
            if is_idle:
                self._deferred.setdefault(queue, step)
            return False
        is_full = retained_count >= step.retention_limit and not attempt.is_released
        is_full = is_full and self.may_exhaust_memory(attempt)
        least_count = attempt.spec.config.coding.max_liars + 1
        is_urgent = attempt is not next(reversed(self.steps))  # The step after next waits for it.
        best: tuple[int, int] = (0, -1)
        raced, movable = None, None
        for shard, count in attempt.signer_counts.items():
            finished_count = len(attempt.finished[shard])
            if is_full:  # The check of the sum, which frees the memory, needs this many.
                count = min(count, least_count) if shard in attempt.own_shards else 0
            if finished_count >= count or not step.may_take(name, shard):
                continue
            counted = [
                task
                for task in step.by_shard[shard].values()
                if not (task.queue.is_stalled or (is_urgent and task.queue.is_overdue))
            ]
            missing_count = count - finished_count - len(counted)
            if missing_count > best[0]:
                best = (missing_count, shard)
            elif is_idle and not queue.is_slow:
                if missing_count + sum(task.queue.is_overdue for task in counted) > 0:
                    raced = shard if raced is None else raced
                elif missing_count == 0:
                    movable = movable or next(filter(_is_waiting_audit, counted), None)
        if not (best[0] or raced is not None or movable) or not self._may_audit(step, name):
            return False
        if best[0]:
            self._add_task(step, queue, best[1], False, now)
        elif raced is not None:
            attempt.count_event("raced_copies")
            self._add_task(step, queue, raced, False, now)
        elif movable:
            self._move_task(movable, queue, now)
        return True

    def _add_task(
        self, step: StepTasks, queue: WorkerQueue, shard: int, is_critical: bool, now: float
    ) -> None:
        task = step.by_shard[shard][queue.name] = Task(step, queue, shard, is_critical)
        if not queue.tasks:
            queue.busy_since = now
        if queue.silent_since is None:
            queue.silent_since = now
        # The running task is not interrupted.
        queue.tasks[1:] = sorted([*queue.tasks[1:], task], key=lambda other: other.priority)
        step.dealt.add((queue.name, shard))
        if is_critical:
            step.critical_names.add(queue.name)
        self._changed[step.attempt, queue.name] = None

    def _move_task(self, task: Task, queue: WorkerQueue, now: float) -> None:
        task.step.attempt.count_event("moved_copies")
        self._cancel_task(task, now)
        self._add_task(task.step, queue, task.shard, task.is_critical, now)

    def _remove_task(self, task: Task) -> None:
        task.queue.tasks.remove(task)
        del task.step.by_shard[task.shard][task.queue.name]

    def _cancel_task(self, task: Task, now: float) -> None:
        queue = task.queue
        if task is queue.tasks[0]:
            if queue.is_overdue:  # The speed of a worker that never finishes a shard.
                queue.add_sample(self.get_age(queue.name, now))
                queue.is_stalled = True
            queue.busy_since, queue.is_overdue = now, False
        self._remove_task(task)
        if not queue.tasks and not queue.is_stalled:
            queue.silent_since = None
        self._changed[task.step.attempt, queue.name] = None
        self._is_stale = True

    def _cancel_surplus(self, step: StepTasks, shard: int, now: float) -> None:
        attempt = step.attempt
        if len(attempt.finished[shard]) >= attempt.signer_counts[shard]:
            for task in list(step.by_shard[shard].values()):
                is_needed = task.is_critical and len(step.list_copies(shard)) < step.copy_count
                if not (task.is_ordered or is_needed):
                    self._cancel_task(task, now)


def _is_slow(queue: WorkerQueue) -> bool:
    return queue.is_slow


def _is_behind_critical_task(task: Task) -> bool:
    return task is not next(other for other in task.queue.tasks if other.is_critical)


def _is_waiting_audit(task: Task) -> bool:
    return not task.is_critical and task is not task.queue.tasks[0]
