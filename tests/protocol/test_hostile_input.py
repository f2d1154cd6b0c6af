"""Well-typed frames with hostile values raise no exception and use bounded memory."""

import gc
import tracemalloc
from dataclasses import replace
from random import Random
from typing import get_args

import msgspec
import pytest
from protocol.protocol_fixtures import finish_simulation
from simulation.cluster import Simulation
from simulation.mutation import mutate_frame
from simulation.processes import use_hash_signatures
from simulation.schedule import Fault, Schedule

from gradcode.protocol.channels import CoordinatorInput
from gradcode.protocol.messages import Part, Probe, StepMessage
from gradcode.schema.config import CodingConfig, CompressionConfig
from gradcode.testing.faults import RelayFault
from gradcode.transport.frames import get_wire_size

# The large budget lets frames reach their handlers; the wraparound causes traces and repairs.
SCHEDULE = Schedule(
    coding=CodingConfig(1, 1, trusted_audits=False, max_colluders=3),
    compression=CompressionConfig(bit_budget=500, prime=251),
    group_count=2,
    group_size=5,
    relay_count=2,
    amplitudes={(2, 0): 30.0, (3, 2): 30.0},
)


@pytest.mark.parametrize("seed", range(30))
def test_mutated_frames_break_no_promise(seed):
    names = ("worker-0", "relay-0", "worker-1", "relay-1")[seed % 2 : 2 + seed % 3]
    relay_count = 2 if seed % 5 else 0
    names = tuple(name for name in names if relay_count or "worker" in name)
    fault = Fault("mutate", 1, "plan", names)
    finish_simulation(
        Simulation(replace(SCHEDULE, seed=seed, relay_count=relay_count, faults=(fault,)))
    )


def capture_frames(simulation, version):
    """Run until version is rejected and traced. Return every frame that a client has sent."""
    frames, record_send = [], simulation.history.record_send

    def capture_frame(sender, receiver, message, payload):
        record_send(sender, receiver, message, payload)
        if sender.identity.role != "coordinator":
            frames.append((sender, message, payload))

    simulation.history.record_send = capture_frame
    simulation.run_until(
        lambda: (
            frames
            and type(frames[-1][1]).__name__ == "TraceReply"
            and simulation.history.plans[frames[-1][1].step_id].version == version
        )
    )
    del simulation.history.record_send
    return frames


def send_mutations(simulation, frames, count, random):
    """Hand mutated frames straight to the leader's and the relay's cores."""
    for sender, message, payload in random.choices(frames, k=count):
        message, payload = mutate_frame(message, payload, random, sender)
        message = msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=CoordinatorInput)
        wire_size = get_wire_size(message, len(payload))
        simulation.leader.core.handle_message(sender.name, message, payload, wire_size)
        if isinstance(message, Part):
            simulation.clients["relay-1"].core.handle_part(sender.identity, message, payload)
        yield type(message)


def test_a_flood_of_every_message_type_uses_bounded_memory():
    lie = RelayFault(step=1, relays=("relay-0",), behavior="wrong_sum")
    simulation = Simulation(replace(SCHEDULE, compression=CompressionConfig(), behaviors=(lie,)))
    hostile_names = ("worker-0", "relay-0")
    frames = [f for f in capture_frames(simulation, 2) if f[0].name in hostile_names]
    simulation.liar_names.update(hostile_names)
    random = Random(0)
    with use_hash_signatures():
        sent_types = set(send_mutations(simulation, frames, 1000, random))
        tracemalloc.start()
        sent_types |= set(send_mutations(simulation, frames, 3000, random))
        gc.collect()
        retained_bytes, _ = tracemalloc.get_traced_memory()
        tracemalloc.stop()
    assert sent_types == set(get_args(Probe | StepMessage))
    assert retained_bytes < 8 * simulation.spec.byte_budget
    finish_simulation(simulation)


def test_a_relay_bounds_the_headers_of_parts_for_unknown_rounds():
    simulation = Simulation(replace(SCHEDULE, compression=CompressionConfig()))
    simulation.run_until(lambda: simulation.history.plans)
    core, sender = simulation.clients["relay-0"].core, simulation.clients["worker-0"].identity
    tracemalloc.start()
    for index in range(1000):
        core.handle_part(sender, Part(b"", b"", index, bytes(10_000 + index)), b"")
    retained_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert retained_bytes < 2 * simulation.spec.byte_budget
