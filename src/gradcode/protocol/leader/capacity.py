"""Keeps the gradients of each worker within the capacity that it has reported.

A worker holds a bundle until its step is verified, since it may have to send it again. It holds an
audit until it has attested it. A bundle is assigned only if it leaves room for one audit, and that
room belongs to the oldest step, whose key needs only bundles. So each audit of that step either has
a deadline, or waits for an attestation that has one.
"""

from collections.abc import Sequence
from itertools import takewhile

from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.leader.queues import Queue
from gradcode.protocol.leader.tasks import StepTasks


def count_held_gradients(name: str, steps: Sequence[StepTasks]) -> int:
    """Return those that the worker has or has been assigned."""
    return sum([s.held_counts.get(name, 0) - len(s.released.get(name, ())) for s in steps])


def _count_bundle_gradients(name: str, steps: Sequence[StepTasks]) -> int:
    return sum([len(step.bundle_shards.get(name, ())) for step in steps])


def has_room(
    member: Member, queue: Queue | None, steps: Sequence[StepTasks], shard_count: int
) -> bool:
    """Return whether a further bundle of shard_count shards fits, once queued audits wait."""
    name, count = member.name, count_held_gradients(member.name, steps)
    if count + shard_count < member.gradient_capacity:
        return True
    waiting = queue.entries[queue.is_busy :] if queue else ()
    count -= sum(entry.task.is_audit for entry in waiting)
    count -= sum(len(step.attested_audits.get(name, ())) for step in steps)
    count = max(count, _count_bundle_gradients(name, steps) + 1)
    return count + shard_count <= member.gradient_capacity


def _get_audit_room(member: Member, steps: Sequence[StepTasks]) -> int:
    """Return how many audits the worker can hold beside the bundles of two steps."""
    capacity, reserved_count = member.gradient_capacity, 2 * steps[-1].bundle_length
    if reserved_count >= capacity:  # The next plan waits for the verification of this step.
        reserved_count = 0
    return max(capacity - max(_count_bundle_gradients(member.name, steps), reserved_count), 1)


def _count_audits(name: str, steps: Sequence[StepTasks]) -> int:
    return count_held_gradients(name, steps) - _count_bundle_gradients(name, steps)


def count_excess_audits(member: Member, steps: Sequence[StepTasks]) -> int:
    """Return for how many of its audits the worker has no room."""
    name, capacity = member.name, member.gradient_capacity
    if not steps or count_held_gradients(name, steps) + 2 * steps[-1].bundle_length < capacity:
        return 0
    count = max(_count_audits(name, steps[:1]), 1) + _count_audits(name, steps[1:])
    return max(count - _get_audit_room(member, steps), 0)


def count_waiting_audits(queue: Queue, steps: Sequence[StepTasks]) -> int:
    """Return how many of the last entries of queue must wait for room."""
    if not (excess_count := count_excess_audits(queue.member, steps)):
        return 0
    audits = list(takewhile(lambda entry: entry.task.is_audit, reversed(queue.entries)))
    later_count = len(list(takewhile(lambda entry: entry.step is not steps[0], audits)))
    # A worker can report audits that it was not shown. They take no room from the oldest step.
    oldest_count = _count_audits(queue.name, steps[:1]) - 1
    return min(excess_count, len(audits), later_count + max(oldest_count, 0))


def release_audits(name: str, steps: Sequence[StepTasks]) -> list[tuple[bytes, int]]:
    """Stop counting the worker's attested audits. Return the step_id and the shard of each."""
    result = []
    for step in steps:
        for shard in sorted(step.attested_audits.pop(name, ())):
            step.released[name].add(shard)
            result.append((step.step_id, shard))
    return result
