"""The amount of work in one step without faults, by the protocol's own rules."""

from math import ceil

from msgspec import Struct

from gradcode.planning.fleet import COORDINATOR_COUNT, Fleet
from gradcode.protocol.group.shard_rounds import can_code_per_shard
from gradcode.protocol.leader.dispatchers import count_dispatchers
from gradcode.protocol.leader.planner import MAX_SLICE_LENGTH, count_hosted_relays
from gradcode.schema.job import JobSpec


class Workload(Struct, frozen=True):
    copy_count: int  # The copies of a shard that enter the coded messages.
    audit_count: int  # Further copies by workers, unless the leader recomputes the shard.
    trusted_count: int  # The shards that the leader recomputes.
    critical_per_worker: float  # The mean number of shards that a worker computes before the cut.
    copies_per_worker: float  # With the audits.
    sender_count: int  # The workers that send a coded message.
    message_bytes: float
    slice_count: int
    relay_count: int  # Those in use, separate or on workers.
    relay_set_count: int  # Each set decodes all slices of its groups, and passes on the update.
    sum_count: int  # The full-length sums that relays send to the leader.
    dispatcher_count: int  # On each coordinator. With none, the leader dispatches.

    @property
    def wave_count(self) -> int:
        """The slices that each relay handles in turn, which is the depth of the streaming."""
        set_size = self.relay_count // self.relay_set_count if self.relay_count else 1
        return self.slice_count // set_size

    @property
    def total_dispatcher_count(self) -> int:
        return COORDINATOR_COUNT * self.dispatcher_count


def _count_relays(spec: JobSpec, fleet: Fleet) -> tuple[int, int]:
    """Return the number of relay sets and the size of a set."""
    config = spec.config
    if config.compression.reference != "none" or not (fleet.relay_count or fleet.has_hosted_relays):
        return 0, 0
    pool_count = 1 if spec.routing == "fleet" else fleet.site_count
    set_count = min(pool_count, spec.group_count)
    if fleet.relay_count:
        return min(set_count, fleet.relay_count), max(1, fleet.relay_count // pool_count)
    limit = count_hosted_relays(spec.inputs.parameter_count)
    return set_count, min(limit, fleet.worker_count // pool_count)


def measure_workload(spec: JobSpec, fleet: Fleet, trusted_count: int = 0) -> Workload:
    """The leader recomputes trusted_count shards, or all if the fleet lacks the signers."""
    coding, code, worker_count = spec.config.coding, spec.code, fleet.worker_count
    group_size = worker_count // spec.group_count
    if can_code_per_shard(spec, group_size):
        # Every worker computes one shard, and the first copy_count workers of each shard send it.
        copy_count, critical_count = code.stripe_count, worker_count
    else:
        copy_count = code.holder_count if coding.schedule == "static" else spec.contributor_count
        copy_count = min(copy_count, group_size)
        critical_count = spec.shard_count * copy_count
    audit_count = max(0, coding.signer_count - copy_count)
    if coding.signer_count > worker_count:
        audit_count, trusted_count = 0, spec.shard_count
    remaining_per_shard = max(0, coding.signer_count - critical_count / spec.shard_count)
    total_count = critical_count + (spec.shard_count - trusted_count) * remaining_per_shard
    set_count, set_size = _count_relays(spec, fleet)
    wave_count = ceil(spec.inputs.parameter_count / MAX_SLICE_LENGTH / (set_size or 1))
    return Workload(
        copy_count=copy_count,
        audit_count=audit_count,
        trusted_count=trusted_count,
        critical_per_worker=critical_count / worker_count,
        copies_per_worker=total_count / worker_count,
        sender_count=min(spec.shard_count * copy_count, worker_count),
        message_bytes=spec.inputs.parameter_count * code.symbol_bits / code.stripe_count / 8,
        slice_count=wave_count * (set_size or 1),
        relay_count=set_count * set_size,
        relay_set_count=set_count,
        sum_count=min(set_count, 1) if spec.routing == "merged" else set_count,
        dispatcher_count=count_dispatchers(
            spec.group_count, COORDINATOR_COUNT, fleet.coordinator_cores
        ),
    )
