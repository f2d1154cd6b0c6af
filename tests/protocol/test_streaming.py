"""Parts leave while their shard is still being quantized."""

from collections import Counter
from dataclasses import replace
from functools import partial

import pytest
from protocol.protocol_fixtures import (
    WITH_RELAYS,
    count_recoveries,
    finish_simulation,
    list_events,
    list_memory_variants,
    record_frames,
    run_until_planned,
    select_frames,
)
from simulation.cluster import Simulation
from simulation.nodes import WorkerProcess
from simulation.promises import list_violations
from simulation.schedule import draw_schedule
from simulation.task import SharedJobResources

from gradcode.protocol.messages import Assign, CancelEncode, Part, Progress
from gradcode.protocol.worker.part_order import order_parts
from gradcode.testing.faults import SlowCompute
from gradcode.training.shard import JobResources

SCHEDULE = replace(WITH_RELAYS, segment_count=8, step_count=4)


def enable_streaming(monkeypatch, stride=1):
    """Every stride-th slice is announced, a fifth of a shard's time before its result."""
    compute_shared_shard, submit = SharedJobResources.compute_shard, WorkerProcess.submit

    def compute_shard(job, weights, version, shard, scales, cache=None, stream=None):
        if stream is None:
            return compute_shared_shard(job, weights, version, shard, scales)
        thinned = stream._replace(on_slice=lambda q, i: i % stride or stream.on_slice(q, i))
        return JobResources.compute_shard(job, weights, version, shard, scales, cache, thinned)

    def submit_with_delay(worker, executor, function, callback):
        def delay_callback(result):
            worker.call_later(
                worker.simulation.schedule.shard_seconds / 5, partial(callback, result)
            )

        submit(worker, executor, function, delay_callback if executor == "gradient" else callback)

    monkeypatch.setattr("gradcode.protocol.worker.core.MIN_STREAMED_PARAMETER_COUNT", 0)
    monkeypatch.setattr(SharedJobResources, "compute_shard", compute_shard)
    monkeypatch.setattr(WorkerProcess, "submit", submit_with_delay)


def count_early_parts(frames):
    """Return the parts that each worker has sent in a step before its first report."""
    reporters, counts = set(), Counter()
    for sender, _, message, _ in select_frames(frames, Part | Progress):
        if isinstance(message, Progress):
            reporters.add((sender, message.step_id))
        elif (sender, message.step_id) not in reporters:
            counts[sender, message.step_id] += 1
    return counts


@pytest.mark.parametrize("stride", [1, 2])
def test_announced_slices_leave_before_the_report_and_no_part_leaves_twice(monkeypatch, stride):
    enable_streaming(monkeypatch, stride)
    simulation = Simulation(SCHEDULE)
    frames = record_frames(simulation)
    slice_count = len(run_until_planned(simulation, 2).attempt.slices)
    finish_simulation(simulation)
    assert set(count_early_parts(frames).values()) == {slice_count // stride}
    parts = Counter((f.sender, f.receiver, f.message) for f in select_frames(frames, Part))
    assert set(parts.values()) == {1}
    assert count_recoveries(simulation, "replaced_senders") == 0


def test_parts_that_precede_an_overflow_count_against_the_budget(monkeypatch):
    enable_streaming(monkeypatch)
    simulation = Simulation(replace(SCHEDULE, amplitudes={(2, 0): 1e6}))
    frames, step = record_frames(simulation), run_until_planned(simulation, 2)
    finish_simulation(simulation)
    assert any("larger scales" in text for text in list_events(simulation, "refusal"))
    sizes = Counter()
    for frame in select_frames(frames, Part):
        if frame.message.step_id == step.step_id:
            assert frame.message.segments[0] > 0
            sizes[frame.sender] += len(frame.payload)
    step_id = simulation.history.commits[1].plan.step_id
    reports = [f for f in select_frames(frames, Progress) if f.message.step_id == step_id]
    assert sizes and all(f.message.earlier_bytes >= sizes[f.sender] for f in reports)


@pytest.mark.parametrize("ends_step", [False, True])
def test_no_part_leaves_after_its_order_or_its_step_has_ended(monkeypatch, ends_step):
    """The parent of an ended step may be overwritten while the computation still reads it."""
    enable_streaming(monkeypatch)
    simulation, name = Simulation(SCHEDULE), "worker-0"
    frames, worker, events = record_frames(simulation), simulation.clients[name], []
    worker.post_event = events.append
    simulation.run_until(lambda: events)
    (step,) = worker.core.steps.values()
    cancellation = CancelEncode(step.plan.step_id, step.orders[0].bundle)
    worker.core.handle_message(Assign((), ()) if ends_step else cancellation)
    for handler in events:
        handler()
    assert [frame for frame in select_frames(frames, Part) if frame.sender == name] == []


def test_a_worker_that_a_fault_file_slows_does_not_stream(monkeypatch):
    enable_streaming(monkeypatch)
    simulation = Simulation(replace(SCHEDULE, behaviors=(SlowCompute(workers=("worker-0",)),)))
    frames = record_frames(simulation)
    finish_simulation(simulation)
    names = {name for name, _ in count_early_parts(frames)}
    assert names and "worker-0" not in names


@pytest.mark.parametrize(
    ("relay_count", "slice_count", "splits_waves", "expected_wave_size"),
    [
        (160, 160, True, 40),
        (160, 160, False, 160),
        (64, 128, True, 32),
        (64, 256, True, 64),
        (16, 96, True, 16),
        (63, 63, True, 63),
    ],
)
def test_all_workers_send_the_same_waves_from_different_relays(
    relay_count, slice_count, splits_waves, expected_wave_size
):
    routes = {f"relay-{n}": range(n, slice_count, relay_count) for n in range(relay_count)}
    first_indexes = set()
    for seed in range(expected_wave_size):
        parts = order_parts(routes, seed, splits_waves)
        assert all(index in routes[name] for name, index in parts)
        assert sorted(index for _, index in parts) == list(range(slice_count))
        waves = [index // expected_wave_size for _, index in parts]
        assert waves == sorted(waves)
        first_indexes.add(parts[0][1])
    assert first_indexes == set(range(expected_wave_size))


@pytest.mark.parametrize("seed", range(20))
def test_a_random_schedule_with_streams_keeps_every_promise(monkeypatch, seed):
    enable_streaming(monkeypatch, stride=1 + seed % 2)
    for schedule in list_memory_variants(draw_schedule(seed)):
        simulation = Simulation(schedule)
        simulation.run_until()
        assert list_violations(simulation) == []
