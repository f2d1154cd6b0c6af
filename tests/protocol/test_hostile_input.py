"""Well-typed frames with hostile values raise no exception and use bounded memory."""

import gc
import tracemalloc
from dataclasses import replace
from random import Random
from typing import get_args

import msgspec
import pytest
from protocol.protocol_fixtures import (
    finish_simulation,
    record_frames,
    run_until_planned,
    select_frames,
)
from simulation.cluster import Simulation
from simulation.mutation import mutate_frame
from simulation.processes import use_hash_signatures
from simulation.schedule import Fault, Schedule

from gradcode.protocol.buffers import MAX_EARLY_STEP_COUNT
from gradcode.protocol.leader.correction import Correction
from gradcode.protocol.messages import (
    Part,
    Probe,
    RelayReport,
    Term,
    Trace,
    WorkerReport,
)
from gradcode.schema.config import CodingConfig, CompressionConfig
from gradcode.testing.faults import RelayFault

# The large budget lets frames reach their handlers; the spikes cause wide segments.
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


def send_mutations(simulation, frames, count, random):
    """Hand mutated frames straight to the leader's and a relay's cores."""
    for name, _, message, payload in random.choices(frames, k=count):
        message, payload = mutate_frame(message, payload, random, simulation.clients[name])
        simulation.leader.core.handle_message(name, message, payload)
        if isinstance(message, Part | Term):
            simulation.clients["relay-1"].core.handle_frame(name, message, payload)
        yield type(message)


def measure_retained_bytes(function):
    tracemalloc.start()
    function()
    gc.collect()
    retained_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    return retained_bytes


@pytest.mark.parametrize("is_trace_open", [False, True])
def test_a_flood_of_every_message_type_uses_bounded_memory(monkeypatch, is_trace_open):
    monkeypatch.setattr("gradcode.protocol.relay.core.EARLY_QUOTA_BYTES", 20_000)
    monkeypatch.setattr("gradcode.protocol.owner.core.EARLY_TERM_BYTES", 20_000)
    lie = RelayFault(step=1, relays=("relay-0",), behavior="wrong_sum")
    simulation = Simulation(replace(SCHEDULE, compression=CompressionConfig(), behaviors=(lie,)))
    frames, names, random = record_frames(simulation), ("worker-0", "relay-0"), Random(0)
    simulation.run_until(lambda: frames and isinstance(frames[-1].message, Trace))
    frames = [frame for frame in frames if frame.sender in names]
    simulation.liar_names.update(names)
    with use_hash_signatures(), monkeypatch.context() as patch:
        if is_trace_open:  # A mutated Accusation would end the trace at a random frame.
            patch.setattr(Correction, "_finish", lambda self: None)
        sent_types = set(send_mutations(simulation, frames, 1000, random))
        routes = simulation.leader.core.pipeline.steps[0].routes
        # The correction that ends the trace allocates one candidate.
        while not (is_trace_open or routes.epoch):
            sent_types.update(send_mutations(simulation, frames, 100, random))
        flood = send_mutations(simulation, frames, 3000, random)
        retained_bytes = measure_retained_bytes(lambda: sent_types.update(flood))
    assert (routes.epoch == 0) == is_trace_open
    assert sent_types >= set(get_args(WorkerReport | RelayReport | Probe | Part | Term))
    assert retained_bytes < 8 * simulation.spec.byte_budget
    finish_simulation(simulation)


@pytest.mark.parametrize("field", ["signature", "wide_segments"])
def test_a_relay_bounds_the_headers_of_parts_of_unknown_steps(monkeypatch, field):
    monkeypatch.setattr("gradcode.protocol.relay.core.EARLY_QUOTA_BYTES", quota_bytes := 1 << 20)
    simulation = Simulation(SCHEDULE)
    run_until_planned(simulation, 1)

    def send_parts():
        for index in range(400):
            value = bytes(30_000) if field == "signature" else tuple(range(1000, 9000))
            header = msgspec.structs.replace(
                Part(b"", (0, 1), index, (0, 1), (), b""), **{field: value}
            )
            simulation.clients["relay-0"].core.handle_frame("worker-0", header, b"")

    assert measure_retained_bytes(send_parts) < 2 * quota_bytes


def test_frames_that_arrive_after_the_end_of_their_step_are_not_kept():
    simulation = Simulation(replace(SCHEDULE, step_count=MAX_EARLY_STEP_COUNT + 8))
    frames = record_frames(simulation)
    simulation.run_until_saved(4)
    relay, owner = simulation.clients["relay-0"].core, simulation.leader.core.pipeline.owner
    for receiver, handle_frame, message_type in (
        ("relay-0", relay.handle_frame, Part),
        (simulation.leader.name, owner.handle_term, Term),
    ):
        frame = next(f for f in select_frames(frames, message_type) if f.receiver == receiver)
        handle_frame(frame.sender, frame.message, frame.payload)
    assert relay._early._frames and owner._early_terms._frames
    finish_simulation(simulation)
    assert not (relay._early._frames or owner._early_terms._frames)
