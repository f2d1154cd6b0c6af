"""Everything that `gradcode plan` prints."""

from math import e, log2, pi

from msgspec import Struct

from gradcode.common.formatting import format_bytes, format_duration, format_number
from gradcode.compression.scales import HEADROOM
from gradcode.planning.costs import COSTS, Costs
from gradcode.planning.fleet import Fleet, list_group_sizes
from gradcode.planning.resources import Resources, estimate_resources
from gradcode.planning.step_time import StepTime, predict_step_time, predict_workload
from gradcode.planning.workload import Workload
from gradcode.protocol.parts import has_packed_parts
from gradcode.schema.job import CodeParameters, JobSpec, compute_required_bits

PACKING_OVERHEAD_BITS = 0.15  # For each integer, above its entropy.


class Bits(Struct, frozen=True):
    """Bits per parameter that one worker sends for one step."""

    mean: float  # Of a sender, in a step without faults.
    with_resent_parts: float  # With the reserve for parts that go to a second relay.
    worst_case: float  # The enforced budget.


class Placement(Struct, frozen=True):
    group_sizes: list[list[int]]  # Per site.
    shard_count: int
    samples_per_shard: float
    shards_per_worker: float  # Computed per step, before the audit.


class Prediction(Struct, frozen=True):
    """The night's run of `predict`, on one machine."""

    series_count: int = 1_000_000
    core_count: int = 32

    def estimate_seconds(self, parameter_count: int, costs: Costs) -> float:
        parallel_ns = costs.predict_base_ns + costs.predict_ns_per_parameter * parameter_count
        return 1e-9 * self.series_count * (costs.predict_serial_ns + parallel_ns / self.core_count)


DEFAULT_PREDICTION = Prediction()


class Plan(Struct, frozen=True):
    parameter_count: int
    batch_size: int
    steps: int
    fleet: Fleet
    placement: Placement
    code: CodeParameters
    max_stragglers: int
    max_liars: int
    max_colluders: int  # No coalition of this size can get a wrong step saved.
    audits: int
    computed_copies: int  # Of a shard that the leader does not recompute, including audits.
    workload: Workload
    bits: Bits
    resources: Resources
    step_time: StepTime
    steps_per_hour: float
    total_seconds: float  # Of the training.
    prediction: Prediction
    predict_seconds: float


def _estimate_packed_fraction(spec: JobSpec, work: Workload) -> float:
    """Independent shards at the finest scale are the largest that pack without a spike."""
    if not has_packed_parts(spec):
        return 1.0
    bundle_fraction = work.copy_count * spec.group_count / work.sender_count
    variance = (spec.code.prime / (2 * HEADROOM)) ** 2 * bundle_fraction + 1 / 12
    return (log2(2 * pi * e * variance) / 2 + PACKING_OVERHEAD_BITS) / spec.code.symbol_bits


def _estimate_bits(spec: JobSpec, work: Workload, costs: Costs) -> Bits:
    parameter_count = spec.inputs.parameter_count
    sent_bytes = (
        work.message_bytes * _estimate_packed_fraction(spec, work) * costs.framing_overhead
        + work.critical_per_worker * costs.summary_bytes_per_parameter * parameter_count
        + costs.control_bytes
    )
    return Bits(
        mean=8 * sent_bytes / parameter_count,
        with_resent_parts=compute_required_bits(spec.code, spec.inputs.padding_ratio),
        worst_case=8 * spec.byte_budget / parameter_count,
    )


def create_plan(
    spec: JobSpec, fleet: Fleet, costs: Costs = COSTS, prediction: Prediction = DEFAULT_PREDICTION
) -> Plan:
    coding, training = spec.config.coding, spec.config.training
    group_sizes = list_group_sizes(spec.count_worker_groups(fleet.worker_count), fleet)
    work = predict_workload(spec, fleet, costs)
    step_time = predict_step_time(spec, fleet, work, costs)
    return Plan(
        parameter_count=spec.inputs.parameter_count,
        batch_size=spec.batch_size,
        steps=training.steps,
        fleet=fleet,
        placement=Placement(
            group_sizes,
            spec.shard_count,
            spec.batch_size / spec.shard_count,
            work.critical_per_worker,
        ),
        code=spec.code,
        max_stragglers=coding.max_stragglers,
        max_liars=coding.max_liars,
        max_colluders=coding.signer_count - 1,
        audits=work.audit_count,
        computed_copies=work.copy_count + work.audit_count,
        workload=work,
        bits=_estimate_bits(spec, work, costs),
        resources=estimate_resources(spec, fleet, work, training.steps, costs),
        step_time=step_time,
        steps_per_hour=3600 / step_time.seconds,
        total_seconds=training.steps * step_time.seconds,
        prediction=prediction,
        predict_seconds=prediction.estimate_seconds(spec.inputs.parameter_count, costs),
    )


def _list_sections(plan: Plan) -> dict[str, dict[str, str]]:
    fleet, placement, code, bits = plan.fleet, plan.placement, plan.code, plan.bits
    resources, step_time, work = plan.resources, plan.step_time, plan.workload
    relay_kind = f"x {fleet.relay_cores}-core" if fleet.relay_count else "on workers"
    sizes = [size for site in placement.group_sizes for size in site]
    size_range = " to ".join(map(str, sorted({min(sizes), max(sizes)})))
    return {
        "Job": {
            "parameters": f"{plan.parameter_count:,}",
            "batch size": f"{plan.batch_size:,}",
            "steps": f"{plan.steps:,}",
        },
        "Fleet (one machine per node)": {
            "sites": str(fleet.site_count),
            "workers": f"{fleet.worker_count:,} x {fleet.worker_cores}-core",
            "relays": f"{work.relay_count} {relay_kind}" if work.relay_count else "none",
            "coordinators": f"3 x {fleet.coordinator_cores}-core, "
            f"{fleet.disk_megabytes_per_second:g} MB/s disks",
            "links": f"{fleet.link_gbit_per_second:g} Gbit/s",
            "stragglers": f"{fleet.straggler_fraction * 100:g}% at {fleet.straggler_factor:g}x",
        },
        "Placement": {
            "groups": f"{len(sizes)} of {size_range} workers",
            "shards": f"{placement.shard_count:,} of {placement.samples_per_shard:.0f} samples",
            "shards per worker": f"{placement.shards_per_worker:.1f} in its bundle, "
            f"{work.copies_per_worker:.1f} with audits",
            "slices": f"{work.slice_count:,}, on {work.owner_count} of the coordinators",
        },
        "Code": {
            "tolerated per group": f"{plan.max_stragglers} stragglers, {plan.max_liars} liars",
            "tolerated anywhere": f"{plan.max_colluders} colluders",
            "prime (p)": str(code.prime),
            "stripes (m)": str(code.stripe_count),
            "copies computed": f"{plan.computed_copies - plan.audits} + {plan.audits} for audits",
            "trusted audits": f"{work.trusted_count:,} of {placement.shard_count:,} shards",
        },
        "Bits per parameter per worker per step": {
            "mean": f"{bits.mean:.2f}",
            "with resent parts": f"{bits.with_resent_parts:.2f}",
            "worst case": f"{bits.worst_case:.2f} (the enforced budget)",
            "downloaded update": f"{8 * work.update_bytes / plan.parameter_count:.2f}",
        },
        "Memory and disk per node (estimates)": {
            "worker memory": format_bytes(resources.worker_memory_bytes),
            "least worker memory": format_bytes(resources.least_worker_memory_bytes)
            + " with its relay",
            "relay memory": format_bytes(resources.relay_memory_bytes),
            "coordinator memory": f"{format_bytes(resources.leader_memory_bytes)} as leader, "
            f"{format_bytes(resources.follower_memory_bytes)} as follower",
            "coordinator disk": f"{format_bytes(resources.coordinator_disk_bytes)} + the dataset",
        },
        "Critical path of a step (projection)": {
            name: f"{format_duration(phase.seconds):9}{phase.resource}"
            for name, phase in step_time.phases.items()
        },
        "Busy time per step, with the overlapped audit and save (projection)": {
            name: format_duration(seconds) for name, seconds in step_time.busy_seconds.items()
        },
        "Projection": {
            "large-fleet delay": format_duration(step_time.fleet_delay_seconds),
            "step time": format_duration(step_time.seconds),
            "limiting resource": step_time.limiting_resource,
            "steps per hour": format_number(plan.steps_per_hour),
            "whole job": format_duration(plan.total_seconds),
            "predict": f"{format_duration(plan.predict_seconds)} for "
            f"{plan.prediction.series_count:,} series on {plan.prediction.core_count} cores",
            "whole night": format_duration(plan.total_seconds + plan.predict_seconds),
        },
    }


def format_plan(plan: Plan) -> str:
    return "\n\n".join(
        "\n".join([title, *(f"  {label:24}{value}" for label, value in rows.items())])
        for title, rows in _list_sections(plan).items()
    )
