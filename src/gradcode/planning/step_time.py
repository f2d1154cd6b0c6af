"""A cost model of one step.

The phases of a step follow each other. Within a phase, data is streamed, so the phase lasts as
long as its slowest stage. Audits, fingerprints and the save overlap with the next step: they
limit the step only if they saturate a resource.
"""

from math import ceil

from msgspec import Struct

from gradcode.planning.costs import COSTS, Costs
from gradcode.planning.fleet import COORDINATOR_COUNT, Fleet
from gradcode.planning.resources import (
    compute_message_bytes,
    compute_shards_per_worker,
    estimate_payload_bytes,
    get_audit_count,
)
from gradcode.schema.job import JobSpec


class Duration(Struct, frozen=True):
    seconds: float
    resource: str  # The resource that determines seconds.


class StepTime(Struct, frozen=True):
    seconds: float
    limiting_resource: str
    phases: dict[str, Duration]  # The critical path, in order.
    busy_seconds: dict[str, float]  # Per step, including the work that overlaps with the next.


def _select_slowest(seconds_by_resource: dict[str, float], extra_seconds: float = 0) -> Duration:
    resource = max(seconds_by_resource, key=seconds_by_resource.__getitem__)
    return Duration(seconds_by_resource[resource] + extra_seconds, resource)


class _StepModel:
    def __init__(self, spec: JobSpec, fleet: Fleet, costs: Costs) -> None:
        self.spec, self.fleet, self.costs = spec, fleet, costs
        self.parameter_count = spec.inputs.parameter_count
        self.worker_speed = self.compute_speed(fleet.worker_cores)
        self.leader_speed = min(
            self.compute_speed(fleet.coordinator_cores), costs.optimizer_max_speedup
        )
        self.shards_per_worker = compute_shards_per_worker(spec, fleet)
        sample_count = spec.config.training.batch_size / spec.shard_count
        gradient_ns = costs.gradient_ns_per_sample * sample_count + costs.gradient_ns_per_shard
        self.shard_seconds = self.time_pass(gradient_ns + costs.quantize_ns, self.worker_speed)
        self.encode_seconds = self.time_pass(
            costs.encode_ns * self.shards_per_worker, self.worker_speed
        )
        self.apply_seconds = self.time_pass(costs.apply_update_ns, self.worker_speed)
        # Under the adaptive schedule a straggler still contributes, at its own speed.
        self.mean_speed = 1 - fleet.straggler_fraction * (1 - 1 / fleet.straggler_factor)

    def compute_speed(self, core_count: int) -> float:
        return 1 + (core_count - 1) * self.costs.thread_efficiency

    def time_pass(self, ns_per_parameter: float, speed: float = 1) -> float:
        """Return the seconds of one pass over the parameters."""
        return ns_per_parameter * 1e-9 * self.parameter_count / speed

    def time_transfer(self, role: str, byte_count: float) -> dict[str, float]:
        return {
            f"{role} link": byte_count * 8e-9 / self.fleet.link_gbit_per_second,
            f"{role} event loop": byte_count * self.costs.transfer_ns_per_byte * 1e-9,
        }

    def time_download(self) -> dict[str, float]:
        fleet, update_bytes = self.fleet, self.costs.update_bytes * self.parameter_count
        if not fleet.relay_count:
            return self.time_transfer("leader", update_bytes * fleet.worker_count)
        return (
            self.time_transfer("leader", update_bytes * fleet.site_count)
            | self.time_transfer("relay", update_bytes * fleet.worker_count / fleet.relay_count)
            | self.time_transfer("worker", update_bytes)
        )

    def time_compute(self) -> float:
        if self.spec.config.coding.schedule == "static":
            return ceil(self.shards_per_worker) * self.shard_seconds
        shard_count = max(ceil(self.shards_per_worker), self.shards_per_worker / self.mean_speed)
        return shard_count * self.shard_seconds * self.costs.schedule_overhead

    def time_upload(self) -> dict[str, float]:
        fleet, costs, message_bytes = self.fleet, self.costs, compute_message_bytes(self.spec)
        decode_ns = costs.decode_ns * fleet.worker_count
        if not fleet.relay_count:
            return self.time_transfer("leader", message_bytes * fleet.worker_count) | {
                "leader CPU": self.time_pass(decode_ns, self.leader_speed)
            }
        sum_ns = costs.sum_ns * fleet.site_count
        relay_speed = self.compute_speed(fleet.relay_cores) * fleet.relay_count
        sum_bytes = costs.site_sum_bytes * self.parameter_count * fleet.site_count
        stages = self.time_transfer("relay", message_bytes * fleet.worker_count / fleet.relay_count)
        # A relay's event loop shares the relay's cores with the decoder.
        stages["relay CPU"] = self.time_pass(decode_ns + sum_ns, relay_speed)
        stages["relay CPU"] += stages["relay event loop"] / fleet.relay_cores
        return (
            stages
            | self.time_transfer("worker", message_bytes)
            | self.time_transfer("leader", sum_bytes)
            | {"leader CPU": self.time_pass(sum_ns, self.leader_speed)}
        )

    def time_phases(self) -> dict[str, Duration]:
        fleet, costs = self.fleet, self.costs
        round_trip_seconds = costs.local_round_trip_seconds
        if fleet.site_count > 1:
            round_trip_seconds = fleet.site_round_trip_milliseconds / 1000
        control_seconds = fleet.worker_count * costs.frames_per_worker * costs.frame_ns * 1e-9
        optimizer_seconds = self.time_pass(costs.optimizer_ns, self.leader_speed)
        return {
            "download": _select_slowest(self.time_download(), self.apply_seconds),
            "compute": Duration(self.time_compute() + self.encode_seconds, "worker CPU"),
            "upload": _select_slowest(self.time_upload()),
            "optimizer": Duration(optimizer_seconds, "leader CPU"),
            "control": Duration(control_seconds, "leader event loop"),
            "round trips": Duration(costs.round_trips_per_step * round_trip_seconds, "latency"),
        }

    def time_resources(self, phases: dict[str, Duration]) -> dict[str, float]:
        spec, fleet, costs = self.spec, self.fleet, self.costs
        audit_count = get_audit_count(spec, fleet) * spec.shard_count / fleet.worker_count
        shard_seconds = self.shard_seconds + self.time_pass(costs.fingerprint_ns, self.worker_speed)
        worker_seconds = (self.shards_per_worker + audit_count) * shard_seconds / self.mean_speed

        payload_bytes = estimate_payload_bytes(spec, costs)
        snapshot_bytes = costs.state_bytes * self.parameter_count
        written_bytes = payload_bytes + snapshot_bytes / spec.config.storage.snapshot_interval
        disk_seconds = written_bytes / fleet.disk_megabytes_per_second / 1e6

        download, upload = self.time_download(), self.time_upload()
        replication = self.time_transfer("leader", payload_bytes * (COORDINATOR_COUNT - 1))
        control_ns = (
            self.shards_per_worker * costs.frame_ns
            + costs.signatures_per_worker * costs.signature_ns
        )
        loop_seconds = phases["control"].seconds + fleet.worker_count * control_ns * 1e-9
        loop_seconds += sum(part["leader event loop"] for part in (download, upload, replication))
        leader_seconds = phases["optimizer"].seconds + upload["leader CPU"]
        leader_seconds += self.time_pass(costs.save_ns + costs.fingerprint_ns, self.leader_speed)
        return {
            "worker CPU": worker_seconds + self.encode_seconds + self.apply_seconds,
            "leader CPU": leader_seconds + loop_seconds / fleet.coordinator_cores,
            "leader event loop": loop_seconds,
            "leader link": max(
                upload["leader link"], download["leader link"] + replication["leader link"]
            ),
            "coordinator disk": disk_seconds + costs.commit_seconds,
        }


def predict_step_time(spec: JobSpec, fleet: Fleet, costs: Costs = COSTS) -> StepTime:
    """Return the interval between saved versions in the steady state."""
    model = _StepModel(spec, fleet, costs)
    phases = model.time_phases()
    busy_seconds = model.time_resources(phases)
    path_seconds: dict[str, float] = {}
    for phase in phases.values():
        path_seconds[phase.resource] = path_seconds.get(phase.resource, 0) + phase.seconds
    critical_path = Duration(sum(path_seconds.values()), _select_slowest(path_seconds).resource)
    limit = max(critical_path, _select_slowest(busy_seconds), key=lambda item: item.seconds)
    return StepTime(limit.seconds, limit.resource, phases, busy_seconds)
