"""One worker's tasks, and the choice of the workers that will finish further audits first."""

import heapq
from bisect import bisect_right
from collections.abc import Container, Iterator, Sequence
from dataclasses import dataclass, field
from operator import attrgetter
from typing import NamedTuple

from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.leader.tasks import StepTasks
from gradcode.protocol.messages import Task

# An audit of version N runs after the bundles of N + 1, while the worker would otherwise wait for
# the network, and before those of N + 2.
AUDIT_PRIORITY_OFFSET = 1.5
# Of a task. A worker keeps its number of audits unless another would finish this much earlier.
AFFINITY_FRACTION = 0.25

get_priority = attrgetter("priority")


class Entry(NamedTuple):
    priority: float
    step: StepTasks
    task: Task


@dataclass(eq=False, slots=True)
class Queue:
    member: Member
    name: str
    task_seconds: float = 0.0  # The estimate for this worker.
    extra_seconds: float = 0.0  # What its deadlines allow beyond the median task.
    max_held_count: int = 0  # Of the gradients that it keeps until their steps are verified.
    busy_since: float = 0.0
    # A fast worker's task_seconds may be a false claim. So it has allowed_seconds for each task in
    # the mean, and all of entries are due at due_at. For other workers, allowed_seconds is 0.
    allowed_seconds: float = 0.0
    due_at: float = 0.0
    entries: list[Entry] = field(default_factory=list)
    hidden_count: int = 0  # The last entries, which it gets once it has room for their gradients.
    is_overdue: bool = False  # Nothing counts on it until its next report.
    # Its recent audits, oldest first. It has cached their data, and prefetches their next batches.
    recent_shards: dict[int, None] = field(default_factory=dict)
    audit_count: int = 0  # That it got with the last plan.

    @property
    def is_busy(self) -> bool:
        return len(self.entries) > self.hidden_count

    def find_entry(self, step: StepTasks, shard: int) -> Entry | None:
        for entry in self.entries:
            if entry.task.shard == shard and entry.step is step:
                return entry
        return None

    def remove_entry(self, entry: Entry) -> None:
        index = self.entries.index(entry)
        self.hidden_count -= index >= len(self.entries) - self.hidden_count
        del self.entries[index]

    def estimate_finish(self, task_count: int, now: float) -> float:
        """Return the seconds until the worker will have finished its first task_count tasks."""
        is_busy = len(self.entries) > self.hidden_count
        elapsed = min(now - self.busy_since, self.task_seconds) if is_busy else 0.0
        return task_count * self.task_seconds - elapsed


def iterate_auditors(
    step: StepTasks, queues: Sequence[Queue], unfit: Container[Queue], is_newest: bool, now: float
) -> Iterator[Queue]:
    """Yield a queue for each further audit of step, in the order in which those would finish.

    The caller may add to unfit meanwhile. An audit of the newest step may yield to the next bundle.
    """
    priority, extra_count = step.version + AUDIT_PRIORITY_OFFSET, 1 + is_newest * step.bundle_length
    heap = []
    for index, queue in enumerate(queues):
        count = extra_count - (AFFINITY_FRACTION if queue.audit_count else 0)
        seconds = count * queue.task_seconds
        if entries := queue.entries:
            seconds += queue.estimate_finish(bisect_right(entries, priority, key=get_priority), now)
        heap.append((seconds, index, 1, queue.max_held_count - step.held_counts[queue.name]))
    heapq.heapify(heap)
    while heap:
        seconds, index, count, max_count = heap[0]
        queue = queues[index]
        if queue in unfit or count > max_count:
            heapq.heappop(heap)
            continue
        seconds += queue.task_seconds * (1 + AFFINITY_FRACTION * (count == queue.audit_count))
        heapq.heapreplace(heap, (seconds, index, count + 1, max_count))
        yield queue
