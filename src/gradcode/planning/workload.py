"""The amount of work in one step without faults, by the protocol's own rules."""

from math import ceil

from msgspec import Struct

from gradcode._native.kernels import MAX_SEGMENT_LENGTH
from gradcode.compression.layout import Layout
from gradcode.planning.fleet import COORDINATOR_COUNT, Fleet
from gradcode.protocol.leader.placement import count_bundles, count_slices, shares_slices
from gradcode.schema.job import JobSpec
from gradcode.training.update_format import create_update_formats


class Workload(Struct, frozen=True):
    copy_count: int  # The copies of a shard that enter the coded messages.
    audit_count: int  # Further copies by workers, unless the leader recomputes the shard.
    trusted_count: int  # The shards that the leader recomputes.
    critical_per_worker: float  # The mean number of shards in a worker's bundle.
    copies_per_worker: float  # With the audits.
    sender_count: int  # The workers that send a coded message.
    message_bytes: float
    update_bytes: int
    slice_count: int
    relay_count: int  # Those in use, separate or on workers.
    relay_set_count: int  # One per lane. It decodes the lane's slices, and passes on the update.
    sum_count: int  # The full-length sums that the owners receive together.
    owner_count: int  # The coordinators that share the slices.

    @property
    def wave_count(self) -> int:
        """The slices that each relay handles in turn, which is the depth of the streaming."""
        set_size = self.relay_count // self.relay_set_count if self.relay_count else 1
        return self.slice_count // set_size


def _count_relays(spec: JobSpec, fleet: Fleet) -> tuple[int, int]:
    """Return the number of relay sets and the size of a set."""
    config = spec.config
    if config.compression.reference != "none" or not (fleet.relay_count or fleet.has_hosted_relays):
        return 0, 0
    set_count = min(fleet.site_count, spec.count_worker_groups(fleet.worker_count))
    if fleet.relay_count:
        return min(set_count, fleet.relay_count), max(1, fleet.relay_count // fleet.site_count)
    return set_count, min(
        ceil(spec.inputs.parameter_count / MAX_SEGMENT_LENGTH),
        fleet.worker_count // fleet.site_count,
    )


def measure_workload(spec: JobSpec, fleet: Fleet, trusted_count: int = 0) -> Workload:
    """The leader recomputes trusted_count shards, or all if the fleet lacks the signers."""
    coding, code, worker_count = spec.config.coding, spec.code, fleet.worker_count
    group_count = spec.count_worker_groups(worker_count)
    group_size = worker_count // group_count
    # Every worker computes its team's bundle, and the first of each team send it.
    bundle_count = count_bundles(spec, ceil(spec.shard_count / group_count), group_size)
    copy_count = min(code.stripe_count + coding.spare_senders, group_size // bundle_count)
    critical_count = worker_count * spec.shard_count / group_count / bundle_count
    audit_count = max(0, coding.signer_count - copy_count)
    if coding.signer_count > worker_count:
        audit_count, trusted_count = 0, spec.shard_count
    remaining_per_shard = max(0, coding.signer_count - critical_count / spec.shard_count)
    total_count = critical_count + (spec.shard_count - trusted_count) * remaining_per_shard
    set_count, set_size = _count_relays(spec, fleet)
    _, update_offsets = create_update_formats(spec, Layout(spec.inputs.regions))
    lane_count = min(fleet.site_count, spec.count_worker_groups(fleet.worker_count))
    return Workload(
        copy_count=copy_count,
        audit_count=audit_count,
        trusted_count=trusted_count,
        critical_per_worker=critical_count / worker_count,
        copies_per_worker=total_count / worker_count,
        sender_count=group_count * bundle_count * copy_count,
        message_bytes=spec.inputs.parameter_count * code.symbol_bits / code.stripe_count / 8,
        update_bytes=update_offsets[-1],
        slice_count=count_slices(spec, [set_size or 1]),
        relay_count=set_count * set_size,
        relay_set_count=set_count,
        sum_count=min(set_count, 1) if spec.routing == "merged" else set_count,
        owner_count=COORDINATOR_COUNT if shares_slices(spec, lane_count) else 1,
    )
