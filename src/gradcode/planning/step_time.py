"""A cost model of one step: the longer of its critical path and the busy time of any resource.

The critical path is the bundles, then the upload, the optimizer and the download, which overlap
slice by slice. Audits, the exchange of totals and the save overlap with those and with the next
step: they limit it only if they saturate a resource. The leader is the busiest of the owners.
Costs.fleet_delay_ns adds a delay that was measured on a large fleet.
"""

from collections import defaultdict
from math import ceil, exp
from statistics import NormalDist

from msgspec import Struct

from gradcode.jobs.retention import estimate_payload_bytes
from gradcode.planning.costs import COSTS, Costs
from gradcode.planning.fleet import COORDINATOR_COUNT, Fleet
from gradcode.planning.workload import Workload, measure_workload
from gradcode.protocol.evidence.recomputer import MAX_CACHED_BYTES, select_trusted_shards
from gradcode.schema.job import JobSpec
from gradcode.transport.frames import MAX_INLINE_SIZE

TRUSTED_CORE_FRACTION = 0.75  # Of the leader's cores, for its recomputations.


class Duration(Struct, frozen=True):
    seconds: float
    resource: str  # The resource that determines seconds.


class StepTime(Struct, frozen=True):
    seconds: float
    limiting_resource: str
    phases: dict[str, Duration]  # The critical path, in order, without the overlapped parts.
    busy_seconds: dict[str, float]  # Per step, including the work that overlaps with the next.
    fleet_delay_seconds: float  # The part of seconds that no phase or resource explains.


def _select_slowest(seconds_by_resource: dict[str, float]) -> Duration:
    resource = max(seconds_by_resource, key=seconds_by_resource.__getitem__)
    return Duration(seconds_by_resource[resource], resource)


def _estimate_max_slowdown(machine_count: int, costs: Costs) -> float:
    """Return the median time of the slowest of machine_count machines, relative to one machine."""
    return exp(costs.speed_log_deviation * NormalDist().inv_cdf(0.5 ** (1 / machine_count)))


class _StepModel:
    """Names that end in _cpu are seconds of one core."""

    def __init__(self, spec: JobSpec, fleet: Fleet, work: Workload, costs: Costs) -> None:
        self.spec, self.fleet, self.work, self.costs = spec, fleet, work, costs
        self.parameter_count = spec.inputs.parameter_count
        self.worker_speed = self.compute_speed(fleet.worker_cores)
        self.relay_speed = self.compute_speed(
            fleet.relay_cores if fleet.relay_count else fleet.worker_cores
        )
        # A step needs every slice, so it waits for the slowest relay.
        self.relay_slowdown = _estimate_max_slowdown(work.relay_count or 1, costs)
        self.leader_speed = min(
            self.compute_speed(fleet.coordinator_cores), costs.optimizer_max_speedup
        )
        # A straggler still contributes, at its own speed.
        self.mean_speed = 1 - fleet.straggler_fraction * (1 - 1 / fleet.straggler_factor)
        sample_count = spec.batch_size / spec.shard_count
        gradient_ns = costs.gradient_ns_per_sample * sample_count + costs.gradient_ns_per_shard
        self.shard_cpu = costs.shard_base_seconds + self.time_pass(gradient_ns + costs.quantize_ns)
        self.copy_cpu = self.shard_cpu + self.time_pass(costs.fingerprint_ns)
        self.sum_bytes = costs.site_sum_bytes * self.parameter_count
        # A worker sends one message and receives one update, each as a frame per slice.
        frames_cpu = work.slice_count * costs.frame_ns * 1e-9
        signatures_cpu = work.slice_count * costs.signature_ns * 1e-9
        self.message_cpu = self.time_bytes(work.message_bytes) + frames_cpu + signatures_cpu
        self.update_cpu = self.time_bytes(work.update_bytes) + frames_cpu
        self.encode_cpu = self.time_pass(costs.encode_ns) * max(1, work.critical_per_worker)
        # Of all relays together, or of the leader if there are none.
        self.gather_cpu = work.sender_count * (self.message_cpu + self.time_pass(costs.decode_ns))
        self.scatter_cpu = fleet.worker_count * self.update_cpu
        # Of either end of one full-length sum.
        self.sum_cpu = self.time_bytes(self.sum_bytes)
        self.sum_cpu += self.time_pass(costs.sum_ns) + frames_cpu + signatures_cpu
        self.publish_cpu = work.relay_set_count * self.update_cpu  # Of either end.
        # The totals that the other coordinators need: copies from relays, or sent by the owners.
        has_copies = work.owner_count > 1 and work.sum_count == 1 and spec.relay_byte_budget is None
        self.relay_total_count = COORDINATOR_COUNT - 1 if has_copies else 0
        self.sent_total_count = (COORDINATOR_COUNT - 1 - self.relay_total_count) / work.owner_count

    def compute_speed(self, core_count: int) -> float:
        return 1 + (core_count - 1) * self.costs.thread_efficiency

    def time_pass(self, ns_per_parameter: float) -> float:
        return ns_per_parameter * 1e-9 * self.parameter_count

    def time_bytes(self, byte_count: float) -> float:
        ns_per_byte = self.costs.transfer_ns_per_byte + self.costs.network_ns_per_byte
        return byte_count * ns_per_byte * 1e-9

    def time_link(self, byte_count: float) -> float:
        return byte_count * 8e-9 / self.fleet.link_gbit_per_second

    def time_fan(self, role: str, byte_count: float, cpu: float) -> dict[str, float]:
        """Return the times of a node that exchanges byte_count with many workers."""
        work, speed = self.work, self.leader_speed if role == "leader" else self.relay_speed
        slowdown = 1 if role == "leader" else self.relay_slowdown
        stages = {f"{role} link": self.time_link(byte_count), f"{role} CPU": slowdown * cpu / speed}
        if work.message_bytes / work.slice_count <= MAX_INLINE_SIZE:  # No thread takes the TLS.
            loop_seconds = byte_count * self.costs.transfer_ns_per_byte * 1e-9
            stages[f"{role} event loop"] = slowdown * loop_seconds
        return stages

    def time_upload(self) -> dict[str, float]:
        work = self.work
        byte_count = work.sender_count * work.message_bytes
        stages = {
            "worker link": self.time_link(work.message_bytes),
            "worker CPU": (self.encode_cpu + self.message_cpu) / self.worker_speed,
        }
        if not work.relay_count:
            return stages | self.time_fan("leader", byte_count, self.gather_cpu)
        # A merged sum is also received by its root.
        end_count = 2 * work.relay_set_count - work.sum_count
        relay_cpu = (self.gather_cpu + end_count * self.sum_cpu) / work.relay_count
        stages |= self.time_fan("relay", byte_count / work.relay_count, relay_cpu)
        count = work.sum_count / work.owner_count
        return stages | self.time_fan("leader", count * self.sum_bytes, count * self.sum_cpu)

    def time_download(self) -> dict[str, float]:
        work = self.work
        byte_count = self.fleet.worker_count * work.update_bytes
        worker_cpu = self.update_cpu + self.time_pass(self.costs.apply_update_ns)
        stages = {
            "worker link": self.time_link(work.update_bytes),
            "worker CPU": worker_cpu / self.worker_speed,
        }
        if not work.relay_count:
            return stages | self.time_fan("leader", byte_count, self.scatter_cpu)
        relay_cpu = (self.scatter_cpu + self.publish_cpu) / work.relay_count
        stages |= self.time_fan("relay", byte_count / work.relay_count, relay_cpu)
        count = work.relay_set_count / work.owner_count
        return stages | self.time_fan("leader", count * work.update_bytes, count * self.update_cpu)

    def time_compute(self) -> float:
        shard_count = float(ceil(self.work.critical_per_worker))
        shard_count = max(shard_count, self.work.critical_per_worker / self.mean_speed)
        shard_count *= self.costs.schedule_overhead
        return shard_count * self.shard_cpu / self.worker_speed

    def time_phases(self) -> dict[str, Duration]:
        fleet, costs = self.fleet, self.costs
        round_trip_seconds = costs.local_round_trip_seconds
        if fleet.site_count > 1:
            round_trip_seconds = fleet.site_round_trip_milliseconds / 1000
        is_merged = self.work.sum_count < self.work.relay_set_count  # One more hop between sites.
        round_trip_count = costs.round_trips_per_step + 0.5 * is_merged
        optimizer_seconds = self.time_pass(costs.optimizer_ns) / self.leader_speed
        control_seconds = fleet.worker_count * costs.frames_per_worker * costs.frame_ns * 1e-9
        streamed = {
            "upload": _select_slowest(self.time_upload()),
            "optimizer": Duration(optimizer_seconds / self.work.owner_count, "leader CPU"),
            "download": _select_slowest(self.time_download()),
        }
        # The slowest of these phases hides all but one wave of the others.
        slowest = max(streamed.values(), key=lambda phase: phase.seconds)
        for name, phase in streamed.items():
            if phase is not slowest:
                streamed[name] = Duration(phase.seconds / self.work.wave_count, phase.resource)
        return {
            "compute": Duration(self.time_compute(), "worker CPU"),
            **streamed,
            "control": Duration(control_seconds, "leader event loop"),
            "round trips": Duration(round_trip_count * round_trip_seconds, "latency"),
        }

    def time_resources(self) -> dict[str, float]:
        spec, fleet, work, costs = self.spec, self.fleet, self.work, self.costs
        upload, download = self.time_upload(), self.time_download()
        busy = defaultdict(float, upload)
        for resource, seconds in download.items():
            is_duplex = resource.endswith("link")
            busy[resource] = max(busy[resource], seconds) if is_duplex else busy[resource] + seconds
        busy["worker CPU"] += work.copies_per_worker * self.copy_cpu / self.worker_speed
        if work.relay_count:
            total_cpu = self.relay_total_count * self.time_bytes(self.sum_bytes) / work.relay_count
            busy["relay CPU"] += self.relay_slowdown * total_cpu / self.relay_speed
        if work.relay_count and not fleet.relay_count:  # Other workers take over their audits.
            relay_seconds = busy.pop("relay CPU") / self.relay_slowdown
            busy["worker CPU"] += relay_seconds * work.relay_count / fleet.worker_count
        busy["worker CPU"] /= self.mean_speed

        # Every coordinator receives the totals of the others' slices, and optimizes all slices.
        received_count = 1 - 1 / work.owner_count
        leader_cpu = self.time_pass(costs.optimizer_ns + costs.save_ns + costs.fingerprint_ns)
        leader_cpu += received_count * self.sum_cpu
        leader_cpu += self.sent_total_count * self.time_bytes(self.sum_bytes)
        busy["leader CPU"] += leader_cpu / self.leader_speed
        busy["leader CPU"] += work.trusted_count * self.copy_cpu / fleet.coordinator_cores
        total_seconds = self.time_link(self.sum_bytes)
        busy["leader link"] = max(
            upload["leader link"] + received_count * total_seconds,
            download["leader link"] + self.sent_total_count * total_seconds,
        )
        copy_ns = costs.frames_per_copy * costs.frame_ns + costs.signature_ns
        worker_ns = costs.frames_per_worker * costs.frame_ns + work.copies_per_worker * copy_ns
        busy["leader event loop"] += fleet.worker_count * worker_ns * 1e-9

        payload_bytes = estimate_payload_bytes(spec)
        snapshot_bytes = costs.state_bytes * self.parameter_count
        written_bytes = payload_bytes + snapshot_bytes / spec.config.storage.snapshot_interval
        disk_seconds = written_bytes / fleet.disk_megabytes_per_second / 1e6
        busy["coordinator disk"] = disk_seconds + costs.commit_seconds
        return dict(sorted(busy.items()))


def predict_step_time(
    spec: JobSpec, fleet: Fleet, work: Workload, costs: Costs = COSTS
) -> StepTime:
    """Return the interval between saved versions in the steady state."""
    model = _StepModel(spec, fleet, work, costs)
    phases, busy_seconds = model.time_phases(), model.time_resources()
    path_seconds: dict[str, float] = {}
    for phase in phases.values():
        path_seconds[phase.resource] = path_seconds.get(phase.resource, 0) + phase.seconds
    critical_path = Duration(sum(path_seconds.values()), _select_slowest(path_seconds).resource)
    limit = max(critical_path, _select_slowest(busy_seconds), key=lambda item: item.seconds)
    further_count = max(fleet.worker_count - costs.fitted_worker_count, 0)
    delay = further_count * model.time_pass(costs.fleet_delay_ns)
    return StepTime(limit.seconds + delay, limit.resource, phases, busy_seconds, delay)


def predict_workload(spec: JobSpec, fleet: Fleet, costs: Costs = COSTS) -> Workload:
    """Return the workload with as many trusted audits as fit in the step that they shorten."""
    untrusted = measure_workload(spec, fleet)
    shard_cpu = _StepModel(spec, fleet, untrusted, costs).shard_cpu
    max_count = min(spec.shard_count, MAX_CACHED_BYTES // (2 * spec.inputs.parameter_count))
    for count in range(len(select_trusted_shards(spec, max_count)), 0, -1):
        work = measure_workload(spec, fleet, count)
        seconds = predict_step_time(spec, fleet, work, costs).seconds
        if count * shard_cpu <= TRUSTED_CORE_FRACTION * fleet.coordinator_cores * seconds:
            return work if select_trusted_shards(spec, count) else untrusted
    return untrusted
