"""No limit of a listener pauses or disconnects an honest node in a job of 200M parameters.

The state machines run a small model in the simulation. Each listener charges the frames that it
receives, with their payloads scaled to 200M parameters.
"""

from collections import defaultdict
from dataclasses import dataclass, replace
from functools import partial

import msgspec
import numpy as np
import pytest
from protocol.protocol_fixtures import (
    count_recoveries,
    fail_over,
    get_excluded_names,
)
from simulation import task
from simulation.adversary.checker import PlanHistory
from simulation.fleet import SITE_COUNT, FleetModel, FleetSimulation
from simulation.schedule import Fault

from gradcode.compression.packing import pack_integers
from gradcode.nodes.allowances import BURST_UNITS, Allowances
from gradcode.nodes.coordinator.sessions import LIMITS_BY_ROLE
from gradcode.nodes.relay.node import CLIENT_LIMITS
from gradcode.protocol import manifests
from gradcode.protocol.leader import placement, weight_server
from gradcode.protocol.leader.placement import count_slices
from gradcode.protocol.messages import (
    Blob,
    Heartbeat,
    OwnerPlan,
    Part,
    Plan,
    RouteOrder,
    SpanReply,
    SumOrder,
    Term,
)
from gradcode.protocol.relay import blobs
from gradcode.protocol.worker import core as worker_core
from gradcode.schema.config import CompressionConfig
from gradcode.schema.job import Region
from gradcode.testing.faults import Collude
from gradcode.testing.liars import FORGERS
from gradcode.transport.frames import compute_wire_size, encode_header
from gradcode.transport.quotas import HEADER_BYTES_PER_FRAME, RateLimit

PARAMETER_COUNT = 200_000_000
JOIN_COUNT = 64
PIECE_SIZE = manifests.SNAPSHOT_PIECE_SIZE
BYTE_LIMITS = [
    (manifests, "RETAINED_UPDATE_BYTES"),
    (manifests, "SNAPSHOT_PIECE_SIZE"),
    (weight_server, "SNAPSHOT_PIECE_SIZE"),
    (weight_server, "RETAINED_SNAPSHOT_BYTES"),
    (blobs, "CACHE_BYTES"),
    (blobs, "QUOTA_BURST_BYTES"),
    (blobs, "QUOTA_BYTES_PER_SECOND"),
    (worker_core, "SNAPSHOT_BURST_BYTES"),
    (worker_core, "SNAPSHOT_BYTES_PER_SECOND"),
]


@dataclass(frozen=True)
class HostedFleetModel(FleetModel):
    slice_count: int = 96  # With fewer than the large job has, each relay adds a larger share.

    @property
    def payload_factor(self):
        return PARAMETER_COUNT / (self.slice_count * task.SEGMENT_LENGTH)

    def create_schedule(self):
        schedule = super().create_schedule()
        return replace(
            schedule,
            coding=msgspec.structs.replace(schedule.coding, routing="merged"),
            relay_count=0,
            has_hosted_relays=True,
            segment_count=self.slice_count,
            transfer_seconds=self.site_upload_seconds,
        )


class ChargingHistory(PlanHistory):
    def record_send(self, sender, receiver, message, payload):
        super().record_send(sender, receiver, message, payload)
        simulation = self._simulation
        allowances = simulation.allowances[sender]
        if isinstance(message, Plan | SumOrder):
            allowances.record_order(message, receiver.name, simulation.large_spec)
        role, now = receiver.identity.role, simulation.clock.now
        allowances.record_sent_frame(receiver.name, role, message, now)


class ChargingSimulation(FleetSimulation):
    history_type = ChargingHistory

    def __init__(self, model):
        self.allowances = defaultdict(Allowances)  # By listener.
        self.frame_rates = defaultdict(RateLimit)  # By listener and host.
        self.min_units = BURST_UNITS
        self.piece_count = 0
        super().__init__(model)
        inputs = msgspec.structs.replace(
            self.spec.inputs, regions=(Region("dense", PARAMETER_COUNT),)
        )
        config = msgspec.structs.replace(self.spec.config, compression=CompressionConfig())
        self.large_spec = msgspec.structs.replace(self.spec, config=config, inputs=inputs)
        slice_count = count_slices(self.large_spec, [model.worker_count // SITE_COUNT])
        self._slices_per_frame = slice_count // model.slice_count
        self.clock.call_later(1, self._charge_session_frames)

    def start_process(self, name):
        previous = self.processes.get(name)
        super().start_process(name)
        if (process := self.processes[name]) is not previous and process.identity.role != "worker":
            process.handle_frame = partial(self._handle_frame, process, process.handle_frame)

    def _handle_frame(self, listener, handle_frame, connection, message, payload):
        sender = connection.get_peer(listener)
        if isinstance(message, OwnerPlan | RouteOrder):
            self.allowances[listener].record_order(message, "", self.large_spec)
        elif isinstance(message, SumOrder):
            self.allowances[listener].add_step(message.step_id, self.large_spec)
        elif listener is connection.server and sender.identity.role != "coordinator":
            size = int(len(payload) * self.model.payload_factor)
            if isinstance(message, Blob):
                self.piece_count += message.found
                size = min(size, PIECE_SIZE)  # The scaled piece size is rounded up.
            count = self._slices_per_frame if isinstance(message, Part | Term) else 1
            for _ in range(count):
                self._charge_frame(listener, sender.identity, message, size // count)
        handle_frame(connection, message, payload)

    def _charge_session_frames(self):
        """The simulation has no heartbeats and no spans."""
        for listener in (self.leader, *self.list_followers()):
            for connection in listener.sessions.values():
                if (peer := connection.client.identity).role != "coordinator":
                    self._charge_frame(listener, peer, Heartbeat(), 0)
                    self._charge_frame(listener, peer, SpanReply(0, 0.0), 32 << 10)
        self.clock.call_later(1, self._charge_session_frames)

    def _charge_frame(self, listener, peer, message, size):
        is_relay, now = listener.identity.role == "relay", self.clock.now
        limits = CLIENT_LIMITS if is_relay else LIMITS_BY_ROLE[peer.role]
        header_size, allowances = len(encode_header(message)), self.allowances[listener]
        wire_size = compute_wire_size(header_size, size)
        rate = self.frame_rates[listener, peer.host]
        rate.charge(now, (1 + header_size // HEADER_BYTES_PER_FRAME) / limits.max_frames_per_second)
        seconds = allowances.charge_frame(peer.name, peer.role, message, size, wire_size, now)
        description = (peer.name, listener.name, type(message))
        assert (seconds, rate.get_delay(now)) == (0, 0), description
        assert header_size <= limits.max_header_size, description
        assert size <= limits.max_payload_size, description
        self.min_units = min(self.min_units, allowances._allowances[peer.name].units)


def add_one_unit_to_each_segment(inputs):
    """Most such parts still unpack, so they cause wrong sums and not only disputes."""
    values = inputs.values.copy()
    values[:: task.SEGMENT_LENGTH] += 1
    return inputs.replace_values(values)


def start_job(monkeypatch, worker_count, slice_count, step_seconds):
    model = HostedFleetModel(
        worker_count,
        step_count=1000,
        shard_seconds=0.3 * step_seconds,
        upload_seconds=0.02 * step_seconds,
        site_upload_seconds=0.1 * step_seconds,
        write_seconds=0.2 * step_seconds,
        slice_count=slice_count,
    )
    for module, name in BYTE_LIMITS:
        monkeypatch.setattr(module, name, -int(-getattr(module, name) // model.payload_factor))
    monkeypatch.setattr(
        placement, "count_slices", lambda _, counts: count_slices(simulation.large_spec, counts)
    )
    monkeypatch.setitem(FORGERS, "off_by_one", add_one_unit_to_each_segment)
    simulation = ChargingSimulation(model)
    return simulation


def run_more_versions(simulation, count):
    version = len(simulation.history.commits) + count
    simulation.run_until_saved(version)
    assert len(simulation.history.commits) >= version


def run_faults(simulation, step_seconds):
    names = simulation.schedule.worker_names
    run_more_versions(simulation, 2)
    for kind, victims in [("pause", names[1::8]), ("slow_network", names[2::16])]:
        victims = (*victims, *(f"{name}/relay" for name in victims))
        simulation.inject_fault(Fault(kind, 0, "plan", victims, 1.5 * step_seconds))
    run_more_versions(simulation, 2)
    version = simulation.leader.core.pipeline.steps[-1].version
    liars = tuple(names[3::4][:10])
    lie = Collude(
        step=version, workers=liars, strategy="assigned", target="message", behavior="off_by_one"
    )
    simulation.corrupt_workers(lie)
    # The leader may compute all of the liars' bundles first. A wrong term is always corrected.
    routes = simulation.leader.core.pipeline.steps[-1].routes
    relay = simulation.clients[routes.get_relay(0, 0)]
    relay.core.finish_sum = lambda _, length: pack_integers(np.zeros(length, np.int32))
    run_more_versions(simulation, 3)
    for _ in range(JOIN_COUNT):
        simulation.add_worker().core.store.weights.clear()  # So it downloads a snapshot.
    run_more_versions(simulation, 1)
    fail_over(simulation)
    run_more_versions(simulation, 2)
    assert simulation.piece_count
    assert count_recoveries(simulation, "rerouted_slices")
    assert count_recoveries(simulation, "corrections")
    assert count_recoveries(simulation, "parity_errors")
    assert get_excluded_names(simulation) <= set(liars)


@pytest.mark.long
@pytest.mark.parametrize(
    ("worker_count", "slice_count", "step_seconds"), [(48, 16, 6), (480, 8, 1.5)]
)
def test_hedges_corrections_joins_and_a_failover_stay_within_every_limit(
    monkeypatch, worker_count, slice_count, step_seconds
):
    simulation = start_job(monkeypatch, worker_count, slice_count, step_seconds)
    run_faults(simulation, step_seconds)
    assert simulation.min_units > BURST_UNITS / 2
