"""Keeps the gradients of each worker within the capacity that it has reported.

A worker holds a bundle until its step is verified, since it may have to send it again. It holds an
audit until it has attested it. A bundle is assigned only if it leaves room for one audit, and a
step's key needs only bundles. So every audit gets a key, and then makes room for the next.
"""

from collections.abc import Sequence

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


def count_excess_audits(member: Member, steps: Sequence[StepTasks]) -> int:
    """Return for how many of its audits the worker has no room, beside two steps' bundles."""
    capacity, count = member.gradient_capacity, count_held_gradients(member.name, steps)
    reserved_count = 2 * steps[-1].bundle_length if steps else 0
    if count + reserved_count <= capacity:
        return 0
    bundle_count = _count_bundle_gradients(member.name, steps)
    if reserved_count >= capacity:  # The next plan waits for the verification of this step.
        reserved_count = 0
    return max(count - bundle_count - max(capacity - max(bundle_count, reserved_count), 1), 0)


def release_audits(name: str, steps: Sequence[StepTasks]) -> list[tuple[bytes, int]]:
    """Stop counting the worker's attested audits. Return the step_id and the shard of each."""
    result = []
    for step in steps:
        for shard in sorted(step.attested_audits.pop(name, ())):
            step.released[name].add(shard)
            result.append((step.step_id, shard))
    return result
