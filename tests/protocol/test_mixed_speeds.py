"""Fleets of unequal workers, on a job that their computation limits."""

from collections import Counter
from dataclasses import replace
from itertools import cycle
from statistics import fmean

import msgspec
import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    WITH_RELAYS,
    create_identity,
    finish_simulation,
    list_probation_names,
    list_refusals,
    measure_step_seconds,
    record_frames,
    run_until_planned,
    select_frames,
)
from simulation.cluster import Simulation
from simulation.fleet import FleetModel, FleetSimulation

from gradcode.protocol.leader import scheduler
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.leader.queues import Entry, Queue
from gradcode.protocol.messages import Assign, Attestation, Part, Progress, Task
from gradcode.schema.config import CompressionConfig

WARMUP_COUNT, TIMED_COUNT = 6, 8
SCHEDULE = replace(
    WITH_RELAYS, group_count=3, shard_seconds=1.0, step_count=WARMUP_COUNT + TIMED_COUNT + 2
)
SIGNER_COUNT = 11


def start_fleet(factors, schedule=SCHEDULE):
    """Return the simulation after its warmup. factors repeat, and scale each worker's task time."""
    simulation = Simulation(schedule)
    for name, factor in zip(schedule.worker_names, cycle(factors)):
        simulation.clients[name].compute_factor = factor
    simulation.run_until_saved(WARMUP_COUNT)
    return simulation


@pytest.mark.parametrize(
    "factors", [(1, 1, 3), (1, 3), (0.5, 1, 2), (1,) * 15 + (3,)], ids=lambda f: str(len(f))
)
def test_unequal_workers_run_within_a_fifth_of_their_capacity(factors):
    simulation = start_fleet(factors)
    started_at = simulation.clock.now
    simulation.run_until_saved(WARMUP_COUNT + TIMED_COUNT)
    tasks_per_second = len(SCHEDULE.worker_names) * fmean(1 / factor for factor in factors)
    least_seconds = SIGNER_COUNT * simulation.spec.shard_count / tasks_per_second
    assert (simulation.clock.now - started_at) / TIMED_COUNT < 1.2 * least_seconds
    assert len(list_probation_names(finish_simulation(simulation))) <= (len(factors) > 3) * 3


def test_a_far_faster_worker_signs_every_shard_once():
    simulation = start_fleet((0.02,) + (1,) * 47)
    frames = record_frames(simulation)
    step = run_until_planned(simulation, WARMUP_COUNT + 4)
    finish_simulation(simulation)
    messages = [f.message for f in select_frames(frames, Attestation) if f.sender == "worker-0"]
    shards = [shard for m in messages if m.step_id == step.step_id for shard in m.shards]
    assert sorted(shards) == list(range(simulation.spec.shard_count))


@pytest.mark.parametrize(
    ("factors", "capacity", "max_count"),
    [((1,), 5, 5), ((0.02,) + (1,) * 47, 5, 5), ((1,), 1000, 5)],
    ids=["equal", "one_fast", "spare_memory"],
)
def test_a_worker_of_a_large_model_holds_few_gradients(factors, capacity, max_count, monkeypatch):
    """With spare memory, that is 1.8 shares of 2.75 tasks."""
    monkeypatch.setattr(scheduler, "SMALL_HELD_VALUE_COUNT", 0)
    simulation = start_fleet(factors, replace(SCHEDULE, gradient_capacities=(capacity,)))
    counts = set()
    workers = [simulation.clients[name].core for name in SCHEDULE.worker_names]
    started_at = simulation.clock.now
    while len(simulation.history.commits) < WARMUP_COUNT + TIMED_COUNT:
        simulation.run_for_seconds(0.2)
        counts.update(sum(len(step.results) for step in w.steps.values()) for w in workers)
    assert max(counts) <= max_count
    assert (simulation.clock.now - started_at) / TIMED_COUNT < 1.2 * 2.75


@pytest.mark.long
def test_the_audits_of_busy_workers_do_not_wait_for_stragglers(monkeypatch):
    """The plan of version N + 2 waits for the verification of N. 2% of the workers straggle."""
    monkeypatch.setattr(scheduler, "SMALL_HELD_VALUE_COUNT", 0)
    model = FleetModel(96, step_count=30, shard_seconds=0.35, paused_share=0, upload_seconds=0.4)
    intervals = finish_simulation(FleetSimulation(model)).list_intervals()[:-2]
    assert fmean(intervals) < 1.24 * 2.75 * model.shard_seconds


def test_no_replacement_goes_to_a_late_worker():
    """The network limits this job, and the straggler's recent tasks were the fastest."""
    schedule = replace(SCHEDULE, latency_seconds=1.5, jitter=0.0)
    simulation = start_fleet((0.85,) + (1,) * 47, schedule)
    tasks = run_until_planned(simulation, WARMUP_COUNT + 3).attempt.tasks
    straggler, scheduler = simulation.clients["worker-0"], simulation.leader.core._scheduler
    straggler.compute_factor = 5
    simulation.run_until(lambda: straggler.name in tasks.late_names)
    simulation.run_until(lambda: not scheduler._queues[straggler.name].is_overdue)
    frames = record_frames(simulation)
    for name in SCHEDULE.worker_names[-12:]:
        scheduler.deactivate_worker(tasks, name)
    simulation.run_for_seconds(0.5)
    names = {
        frame.receiver
        for frame in select_frames(frames, Assign)
        if any(task.step_id == tasks.step_id for task in frame.message.tasks)
    }
    assert len(names) >= 12
    assert straggler.name not in names


def test_a_worker_cancels_an_audit_that_it_started_before_the_order_for_an_older_one():
    simulation = start_fleet((1,))
    step = run_until_planned(simulation, WARMUP_COUNT + 3)
    core = simulation.clients["worker-0"].core
    simulation.run_until(lambda: step.attempt.plan.context.parent_id in core.store.weights)
    older_id, newer_id = live_steps = tuple(core.steps)
    older, newer = (
        Task(step_id, min(set(range(12)) - core.steps[step_id].results.keys() - {11}), True)
        for step_id in (older_id, newer_id)
    )
    core.handle_message(Assign((newer,), live_steps))
    simulation.clients["worker-0"].handle_message = lambda *_: None
    results = core.steps[newer_id].results
    simulation.run_until(
        lambda: core._computation.results is results and core._computation.shard == newer.shard
    )
    core.handle_message(Assign((newer, older), live_steps))
    assert not core._computation.cancellation.is_set()
    core.handle_message(Assign((older, newer), live_steps))
    assert core._computation.cancellation.is_set()


def test_an_idle_worker_takes_over_an_audit_that_would_outlast_the_sum():
    simulation = Simulation(replace(SCHEDULE, jitter=0.0))
    draw_latency = simulation.draw_latency
    simulation.draw_latency = lambda *frame: draw_latency(*frame) + 2.5 * isinstance(frame[2], Part)
    tasks = run_until_planned(simulation, WARMUP_COUNT + 3).attempt.tasks
    simulation.run_for_seconds(0.5)  # They have started their bundles.
    for name in SCHEDULE.worker_names[:4]:
        simulation.clients[name].compute_factor = 3
    simulation.run_until(lambda: tasks.withdrawn or tasks.is_sum_fixed)
    assert (tasks.is_sum_fixed, tasks.late_names) == (False, set())


@pytest.mark.parametrize(("elapsed", "expected"), [(0.5, 2.0), (1.5, 1.3), (3.0, 3.4)])
def test_a_bundle_is_expected_to_take_longer_than_an_audit(elapsed, expected):
    """The audit behind it moves only once the bundle is clearly late."""
    member = Member(create_identity("worker-0"), None)
    entries = [Entry(1, None, Task(b"step", shard, shard > 0)) for shard in range(2)]
    queue = Queue(member, member.name, task_seconds=1.0, bundle_factor=1.5, entries=entries)
    assert queue.estimate_finish(2, elapsed) == pytest.approx(expected)


def test_a_new_bundle_is_queued_behind_the_running_audit():
    """Otherwise the leader would time the wrong task, and could move the running one."""
    simulation = start_fleet((1, 1.3, 1.7))
    step = run_until_planned(simulation, WARMUP_COUNT + 4)
    queues = simulation.leader.core._scheduler._queues.values()
    indexes = [
        index
        for queue in queues
        for index, entry in enumerate(queue.entries)
        if entry.step is step.attempt.tasks and not entry.task.is_audit
    ]
    assert max(indexes) == 1
    assert indexes.count(1) > len(indexes) / 2


def test_the_faster_workers_of_a_group_are_spread_over_its_teams():
    simulation = start_fleet((1, 2))
    placement = run_until_planned(simulation, WARMUP_COUNT + 3).attempt.placement

    def count_fast_members(members):
        return sum(simulation.clients[member.name].compute_factor == 1 for member in members)

    for bundle in placement.list_bundles():
        share = count_fast_members(placement.groups[bundle.group]) // 4
        assert count_fast_members(bundle.team) >= min(share, 2)


def test_a_step_takes_one_assignment_and_one_attestation_of_each_worker():
    """The network limits this job, so every audit precedes the key."""
    simulation = start_fleet((1,), replace(SCHEDULE, shard_seconds=0.05, latency_seconds=0.1))
    first = run_until_planned(simulation, WARMUP_COUNT + 3)
    frames = record_frames(simulation)
    last = run_until_planned(simulation, WARMUP_COUNT + 5)
    expected = dict.fromkeys(SCHEDULE.worker_names, 2)
    assert len(select_frames(frames, Assign)) < 1.1 * 2 * len(expected)  # A few audits are moved.
    assert Counter(frame.sender for frame in select_frames(frames, Attestation)) == expected
    assert len(select_frames(frames, Progress)) == 2 * SIGNER_COUNT * simulation.spec.shard_count
    pairs = zip(first.attempt.tasks.assigned, last.attempt.tasks.assigned, strict=True)
    assert fmean(len(earlier & later) for earlier, later in pairs) > 0.9 * SIGNER_COUNT


@pytest.mark.parametrize("claimed_seconds", [1e-6, 0.5, 1e308])
def test_a_worker_that_misstates_its_task_times_cannot_keep_the_steps_slow(claimed_seconds):
    schedule = replace(SCHEDULE, group_count=1, group_size=72, shards_per_group=18)
    simulation = Simulation(schedule)
    worker = simulation.clients["worker-0"]
    worker.compute_factor, send = 1.5, worker.send

    def misstate_seconds(name, message, *payload):
        if isinstance(message, Progress):
            message = msgspec.structs.replace(message, seconds=claimed_seconds)
        send(name, message, *payload)

    worker.send = misstate_seconds
    assert measure_step_seconds(finish_simulation(simulation), 2) < 1.3 * 2.75


def test_a_report_of_a_hidden_task_leaves_the_running_one_timed():
    member = Member(create_identity("worker-0"), None)
    entries = [Entry(1.5, None, Task(b"step", shard, True)) for shard in range(2)]
    queue = Queue(member, member.name, entries=list(entries), hidden_count=1)
    queue.remove_entry(entries[1])
    assert (queue.is_busy, queue.hidden_count) == (True, 0)


def test_a_fast_minority_does_not_set_the_median_task_time():
    """It computes most of the tasks."""
    simulation = start_fleet((0.02,) + (1,) * 5)
    assert simulation.leader.core.fleet.timings.task_seconds > 0.5


def test_fast_minority_does_not_make_the_leader_recompute_every_shard():
    compression = CompressionConfig(reference="diana")  # Every member has its group's bundle.
    schedule = replace(ONE_GROUP, compression=compression, group_count=4, group_size=8)
    schedule = replace(schedule, shards_per_group=2, shard_seconds=1.0, step_count=8)
    simulation = Simulation(replace(schedule, audit_thread_count=1, jitter=0.5))
    for group in run_until_planned(simulation, 1).attempt.placement.groups:
        for member in group[:2]:
            simulation.clients[member.name].compute_factor = 0.01
    assert list_refusals(finish_simulation(simulation)) == []
    leader_seconds = simulation.spec.shard_count * schedule.shard_seconds
    assert measure_step_seconds(simulation, 2) < leader_seconds / 2
