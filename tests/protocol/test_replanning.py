"""An attempt is replaced once a plan on the present fleet would end a step earlier."""

from dataclasses import replace
from math import inf

import pytest
from msgspec import structs
from protocol.protocol_fixtures import (
    WORKER_AUDITS,
    count_recoveries,
    finish_simulation,
    get_excluded_names,
    list_events,
    record_frames,
    run_until_planned,
    select_frames,
)
from simulation.cluster import Simulation
from simulation.promises import describe_wait
from simulation.schedule import Fault, Schedule

from gradcode.protocol.leader.plan_rule import (
    MAX_REPLAN_COUNT,
    Durations,
    Proposal,
    SizeRange,
    Workload,
    decide_plan,
)
from gradcode.protocol.messages import Probe, Progress, SyncReply
from gradcode.schema.config import CompressionConfig
from gradcode.testing.faults import Lie

DURATIONS = Durations(task=1, leader_shard=1, upload=1, step=3)
PROPOSAL = Proposal(Workload(3, 0, True), 480, steady_seconds=inf, min_steady_seconds=0.1)
# The leader alone needs 24 s for a step, and the fleet 3 s.
FLEET = Schedule(
    coding=structs.replace(WORKER_AUDITS, group_size=16),
    group_count=6,
    site_count=3,
    relay_count=3,
    segment_count=1,
    audit_thread_count=1,
    shard_seconds=1.0,
    step_count=5,
)


def decide_action(leader_shard_count, replan_count=0, proposal=PROPOSAL):
    remaining = Workload(0, leader_shard_count, False)
    return decide_plan(remaining, proposal, DURATIONS, replan_count).action


def remove_workers(simulation, names):
    for name in names:
        simulation.crash_client(simulation.clients[name], 0)


def run_until_phase(simulation, phase):
    """Return the step of version 3, just after its plan or its key."""
    step = run_until_planned(simulation, 3)
    simulation.run_until(lambda: phase == "plan" or step.verifier.round)
    return step


def measure_seconds_until_saved(simulation, version):
    started_at = simulation.clock.now
    simulation.run_until_saved(version)
    return simulation.clock.now - started_at


def test_replan_must_save_a_step_and_each_further_one_twice_as_much():
    assert [decide_action(count) for count in (7, 8)] == ["keep", "plan"]
    assert [decide_action(count, replan_count=2) for count in (16, 17)] == ["keep", "plan"]
    assert decide_action(10**6, MAX_REPLAN_COUNT) == "keep"


def test_replan_waits_for_a_steady_fleet_and_counts_the_wait_for_its_parent():
    assert decide_action(8, proposal=PROPOSAL._replace(steady_seconds=0.4)) == "wait"
    assert decide_action(8, proposal=PROPOSAL._replace(delay_seconds=1)) == "keep"


def test_false_task_times_postpone_the_first_plan_by_10_seconds_at_most():
    proposal, durations = PROPOSAL._replace(steady_seconds=10), DURATIONS._replace(task=86_400)
    assert decide_plan(None, proposal, durations, 0).action == "plan"


def test_sizes_that_repeat_are_no_change():
    sizes = SizeRange(0)
    sizes.record_size(20, 0)
    sizes.reset_range()
    for now, size in enumerate([10, 20] * 5, start=1):
        sizes.record_size(size, now)
    assert sizes.changed_at == 1


@pytest.mark.parametrize("phase", ["plan", "key"])
def test_loss_of_a_site_is_replanned_and_the_save_awaits_no_recomputation(phase):
    simulation = Simulation(replace(FLEET, group_count=12))
    step = run_until_phase(simulation, phase)
    remove_workers(simulation, simulation.schedule.worker_names[1::3])
    assert measure_seconds_until_saved(simulation, 3) < 12  # The leader would need 16 s.
    finish_simulation(simulation)
    assert count_recoveries(simulation, "replans") == 1
    # Only to judge the replaced attempt's attestations, which the save does not wait for.
    attestations = step.verifier.round.attestations if step.verifier.round else {}
    judged_count = sum(shard not in step.verifier.round.check.verified for shard in attestations)
    assert count_recoveries(simulation, "recomputed_shards") <= 2 + judged_count


def test_workers_keep_their_gradients_through_a_replan():
    simulation = Simulation(replace(FLEET, group_count=12))
    frames = record_frames(simulation)
    run_until_phase(simulation, "key")
    remove_workers(simulation, simulation.schedule.worker_names[1::3])
    simulation.run_until_saved(3)
    plans, reports = simulation.history.plans, select_frames(frames, Progress)
    reports = [frame for frame in reports if plans[frame.message.step_id].context.version == 3]
    computed = [(f.sender, f.message.shard) for f in reports if not f.message.is_reused]
    assert len(set(computed)) == len(computed) < len(reports)


def test_attempt_of_a_few_survivors_is_replanned_for_their_replacements():
    simulation = Simulation(FLEET)
    run_until_phase(simulation, "plan")
    remove_workers(simulation, FLEET.worker_names[10:])
    simulation.run_for_seconds(2)
    for _ in range(86):
        simulation.add_worker()
    assert measure_seconds_until_saved(simulation, 3) < 12
    assert finish_simulation(simulation).history.commits[2].record.metrics.worker_count > 80


def test_replan_is_omitted_if_the_survivors_have_spent_their_bit_budgets():
    """A new attempt would leave every shard to the leader, and this one only a third."""
    schedule = replace(FLEET, group_count=12, compression=CompressionConfig(4.5), step_count=3)
    schedule = replace(schedule, coding=structs.replace(schedule.coding, spare_senders=2))
    simulation = Simulation(schedule)
    run_until_phase(simulation, "key")
    remove_workers(simulation, schedule.worker_names[1::3])
    finish_simulation(simulation)
    assert list_events(simulation, "replan") == []


@pytest.mark.parametrize("relay_count", [0, 3])
def test_liar_that_leaves_before_a_replan_is_traced_and_excluded(relay_count):
    """Without spare parts, only the trace of the replaced attempt contradicts its message."""
    coding = structs.replace(FLEET.coding, spare_senders=0)
    lie = Lie(workers=("worker-0",), step=2, target="message")
    schedule = replace(FLEET, coding=coding, group_count=12, relay_count=relay_count, step_count=3)
    simulation = Simulation(replace(schedule, behaviors=(lie,), liar_compute_factor=0.01))
    assert run_until_phase(simulation, "key").senders.ordered_bytes["worker-0"]
    assert not get_excluded_names(simulation)
    remove_workers(simulation, ["worker-0", *schedule.worker_names[1::3]])
    finish_simulation(simulation)
    assert count_recoveries(simulation, "replans") == 1
    assert count_recoveries(simulation, "corrections") == 0
    assert get_excluded_names(simulation) == {"worker-0"}
    assert list_events(simulation, "probation") == []


def test_site_that_leaves_with_every_plan_does_not_keep_a_version_from_being_saved():
    simulation = Simulation(replace(FLEET, group_count=12, step_count=1))
    reach_phase, names = simulation.reach_phase, simulation.schedule.worker_names
    step_ids = set()

    def disconnect_site(phase, version):
        reach_phase(phase, version)
        if phase == "plan" and (plans := simulation.history.plans.keys() - step_ids):
            step_ids.update(plans)
            fault = Fault("disconnect", 0, "plan", tuple(names[len(step_ids) % 3 :: 3]), 0.5)
            simulation.clock.call_later(0.1, lambda: simulation.inject_fault(fault))

    simulation.reach_phase = disconnect_site
    commits = finish_simulation(simulation).history.commits
    counts = [commit.record.metrics.event_counts.get("replans", 0) for commit in commits]
    assert 1 < max(counts) < MAX_REPLAN_COUNT


def delay_join_tests(simulation, first_seconds, interval_seconds):
    for index, name in enumerate(simulation.schedule.worker_names):
        worker, seconds = simulation.clients[name], first_seconds + index * interval_seconds

        def send_late(destination, message, *payload, worker=worker, seconds=seconds):
            send = type(worker).send.__get__(worker)
            if isinstance(message, Probe):
                worker.call_later(seconds, lambda: send(destination, message))
            else:
                send(destination, message, *payload)

        worker.send = send_late


@pytest.mark.parametrize("interval_seconds", [0.25, 4])
def test_first_step_after_a_slow_load_uses_most_of_the_fleet(interval_seconds):
    coding = structs.replace(FLEET.coding, max_colluders=2)
    schedule = replace(FLEET, coding=coding, group_count=1, group_size=12, step_count=1)
    simulation = Simulation(replace(schedule, shards_per_group=60))
    delay_join_tests(simulation, 35, interval_seconds)
    simulation.run_for_seconds(34)
    assert describe_wait(simulation).startswith("waiting for workers: 0 have joined")
    assert finish_simulation(simulation).history.commits[0].record.metrics.worker_count >= 9


def test_absent_stragglers_do_not_delay_the_first_step():
    schedule = replace(FLEET, group_count=1, shard_seconds=0.1, step_count=1)
    simulations = [Simulation(replace(schedule, absent_worker_count=count)) for count in (0, 2)]
    seconds = [measure_seconds_until_saved(simulation, 1) for simulation in simulations]
    assert seconds[0] == seconds[1]


@pytest.mark.parametrize("survivor_count", [0, 10])
def test_replacements_download_one_snapshot_although_a_replan_needs_an_earlier_parent(
    survivor_count,
):
    simulation = Simulation(replace(FLEET, group_count=12, step_count=4))
    simulation.run_until(lambda: 4 in [s.version for s in simulation.leader.core.pipeline.steps])
    remove_workers(simulation, simulation.schedule.worker_names[survivor_count:])
    simulation.run_for_seconds(0.5)
    frames = record_frames(simulation)
    for _ in range(96):
        simulation.add_worker().core.store.weights.clear()
    finish_simulation(simulation)
    assert list_events(simulation, "replan")
    replies = [f for f in select_frames(frames, SyncReply) if f.message.snapshot_id]
    assert len({frame.receiver for frame in replies}) == len(replies)


def test_attestation_that_only_its_liar_has_signed_is_judged_after_a_replan():
    lie = Lie(workers=("worker-0",), step=2, target="fingerprint")
    schedule = replace(FLEET, group_count=12, behaviors=(lie,), step_count=3)
    simulation = Simulation(schedule)
    step = run_until_phase(simulation, "key")
    co_signers = {n for names in step.attempt.tasks.checksums if "worker-0" in names for n in names}
    remove_workers(simulation, sorted({*co_signers, *schedule.worker_names[1::3]} - {"worker-0"}))
    simulation.run_until(lambda: step.verifier.round.attested.get("worker-0"))
    remove_workers(simulation, ["worker-0"])
    assert not get_excluded_names(simulation)
    finish_simulation(simulation)
    assert count_recoveries(simulation, "replans") == 1
    assert get_excluded_names(simulation) == {"worker-0"}


def test_wrong_part_in_an_incomplete_sum_is_traced_after_a_replan():
    """Another group of the liar's site crashes before it sends, so that site has no sum."""
    coding = structs.replace(FLEET.coding, spare_senders=0)
    lie = Lie(workers=("worker-0",), step=2, target="message")
    schedule = replace(FLEET, coding=coding, group_count=12, step_count=3)
    simulation = Simulation(replace(schedule, behaviors=(lie,), liar_compute_factor=0.01))
    groups = run_until_phase(simulation, "plan").attempt.tasks.groups
    other_group = next(
        groups[n] for n in schedule.worker_names[::3] if groups[n] != groups["worker-0"]
    )
    simulation.run_for_seconds(0.8)
    names = {name for name, group in groups.items() if group == other_group}
    remove_workers(simulation, sorted(names.union(schedule.worker_names[1::3])))
    simulation.run_until(lambda: list_events(simulation, "replan"))
    assert not get_excluded_names(simulation)
    remove_workers(simulation, ["worker-0"])
    finish_simulation(simulation)
    assert get_excluded_names(simulation) == {"worker-0"}
    assert list_events(simulation, "probation") == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no relay has decoded the part")
def test_wrong_part_that_a_replan_leaves_unused_is_judged():
    coding = structs.replace(FLEET.coding, spare_senders=0)
    lie = Lie(workers=("worker-0",), step=2, target="message")
    schedule = replace(FLEET, coding=coding, group_count=12, step_count=3)
    simulation = Simulation(replace(schedule, behaviors=(lie,), liar_compute_factor=0.01))
    step = run_until_phase(simulation, "plan")
    simulation.run_until(lambda: step.senders.ordered_bytes.get("worker-0"))
    remove_workers(simulation, schedule.worker_names[1::3])
    simulation.run_for_seconds(0.1)
    remove_workers(simulation, ["worker-0"])
    finish_simulation(simulation)
    assert get_excluded_names(simulation) == {"worker-0"}
