"""Each test is named after a rule of the placement, the scheduler or the choice of senders."""

from collections import Counter
from dataclasses import replace
from itertools import combinations

import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    WITH_RELAYS,
    count_recoveries,
    finish_simulation,
    list_refusals,
    record_frames,
    record_offenses,
    run_schedule,
    run_until_planned,
    select_frames,
)
from simulation.cluster import Simulation
from simulation.schedule import Schedule

from gradcode.protocol.health.probation import Offense
from gradcode.protocol.messages import Assign, Encode, Part, Progress, Term

TWO_GROUPS = replace(ONE_GROUP, group_count=2)


def start_step(schedule=ONE_GROUP):
    """Return the simulation, the step of version 3, and the team of its first bundle."""
    simulation = Simulation(schedule)
    step = run_until_planned(simulation, 3)
    team = step.attempt.placement.list_bundles()[0].team
    return simulation, step, [simulation.clients[member.name] for member in team]


def withhold_parts(workers):
    for worker in workers:
        worker.compute_factor = 0.5
        worker.filters.append(lambda frame: isinstance(frame, Part))


def test_every_shard_is_in_one_bundle_and_every_worker_in_one_team():
    bundles = start_step(TWO_GROUPS)[1].attempt.placement.list_bundles()
    assert [shard for bundle in bundles for shard in bundle.shards] == list(range(8))
    names = [member.name for bundle in bundles for member in bundle.team]
    assert (sorted(names), {len(b.team) for b in bundles}) == (sorted(TWO_GROUPS.worker_names), {4})


def test_the_first_workers_that_finish_a_bundle_send_it_without_waiting_for_other_bundles():
    simulation, _, team = start_step()
    frames = record_frames(simulation)
    for name in set(ONE_GROUP.worker_names) - {worker.name for worker in team[1:]}:
        simulation.clients[name].pause()
    simulation.run_for_seconds(2.5 * ONE_GROUP.shard_seconds)
    parts = {f.sender: f.message for f in select_frames(frames, Part) if f.message.bundle == (0, 1)}
    assert parts.keys() == {worker.name for worker in team[1:]}
    assert len({part.point for part in parts.values()}) == 3


def test_a_spare_sender_makes_one_late_message_an_erasure():
    simulation, step, team = start_step()
    withhold_parts(team[:1])
    offenses = record_offenses(simulation)
    finish_simulation(simulation)
    assert team[0].name in step.senders.ordered_bytes
    assert (count_recoveries(simulation, "replaced_senders"), offenses) == (0, {})


@pytest.mark.parametrize("stragglers", list(combinations(range(4), 2)))
def test_a_team_uploads_without_the_leader_and_without_any_two_members(stragglers):
    simulation, step, team = start_step(WITH_RELAYS)
    frames = record_frames(simulation)
    simulation.leader.pause()
    for index in stragglers:
        team[index].pause()
    simulation.run_for_seconds(4 * WITH_RELAYS.shard_seconds)
    terms = [frame.message for frame in select_frames(frames, Term)]
    indexes = [term.slice_index for term in terms if term.step_id == step.step_id]
    assert sorted(indexes) == list(range(len(step.attempt.slices)))


def test_a_standing_order_omits_the_routes_that_follow_from_the_directory():
    simulation = Simulation(WITH_RELAYS)
    frames = record_frames(simulation)
    finish_simulation(simulation)
    orders = [frame.message for frame in select_frames(frames, Encode)]
    assert {(order.is_standing, len(order.routes)) for order in orders} == {(True, 0)}


def test_the_last_member_of_a_team_does_not_send():
    simulation, step, team = start_step(WITH_RELAYS)
    team[0].compute_factor, frames = 1.3, record_frames(simulation)
    finish_simulation(simulation)
    parts = [f for f in select_frames(frames, Part) if f.message.step_id == step.step_id]
    assert {f.sender for f in parts if f.message.bundle == (0, 1)} == {w.name for w in team[1:]}


def test_a_first_false_checksum_bans_no_honest_sender():
    simulation, step, team = start_step(WITH_RELAYS)
    simulation.leader.core.handle_message(
        team[0].name, Progress(step.step_id, 0, b"false", is_sending=True)
    )
    finish_simulation(simulation)
    assert step.routes.lanes[0].banned_senders == {team[0].name}


def test_only_the_late_senders_are_replaced_and_penalized():
    simulation, step, team = start_step(WITH_RELAYS)
    withhold_parts(team[:2])
    team[3].compute_factor = 1.3  # Its standing order is cancelled.
    offenses = record_offenses(simulation)
    simulation.run_until(lambda: step.candidate)
    assert offenses == {worker.name: [Offense.LATE_MESSAGE] for worker in team[:2]}
    assert (step.attempt.event_counts["replaced_senders"], step.routes.epoch) == (2, 0)
    assert count_recoveries(finish_simulation(simulation), "rerouted_slices") == 0


def test_a_team_that_withholds_its_messages_is_replaced_within_the_attempt():
    simulation, step, team = start_step(WITH_RELAYS)
    withhold_parts(team)
    assert list_refusals(finish_simulation(simulation)) == []
    assert step.senders.by_shard[0].senders.keys() - {worker.name for worker in team}
    assert count_recoveries(simulation, "supplied_bundles") == 0


def test_a_slow_worker_gets_fewer_tasks():
    simulation = Simulation(replace(TWO_GROUPS, step_count=6))
    simulation.clients["worker-0"].compute_factor, frames = 2.2, record_frames(simulation)
    finish_simulation(simulation)
    counts = Counter(frame.sender for frame in select_frames(frames, Progress))
    assert 1.5 * counts.pop("worker-0") < min(counts.values())


def test_equal_workers_compute_each_shard_about_as_often_as_it_needs_signers():
    counts = [c.record.metrics.event_counts for c in run_schedule(TWO_GROUPS).history.commits[1:]]
    assert all(8 * 11 <= count["copies"] <= 8 * 12 for count in counts)


def test_only_the_first_report_of_an_assigned_shard_counts():
    simulation, step, team = start_step()
    other = min(set(ONE_GROUP.worker_names) - step.attempt.tasks.assigned[0])
    for name, checksum in ((other, b"a"), (team[0].name, b"b"), (team[0].name, b"c")):
        simulation.leader.core.handle_message(name, Progress(step.step_id, 0, checksum))
    assert step.attempt.tasks.checksums[0] == {team[0].name: b"b"}


def test_a_finished_job_leaves_no_task_in_any_queue():
    simulation = run_schedule(TWO_GROUPS)
    assert not any(worker.core._list_tasks() for worker in simulation.clients.values())


def test_a_group_below_its_minimum_waits_and_says_why():
    simulation, _, _ = start_step()
    for name in ONE_GROUP.worker_names[2:]:
        simulation.clients[name].pause()
    simulation.run_for_seconds(8)
    reason = simulation.leader.core.pipeline.wait_reason
    assert reason == "group 0 has 2 workers and needs at least 3"
    assert len(simulation.history.commits) <= 3


def test_the_idle_member_of_a_team_rotates_if_the_leader_recomputes_its_bundle():
    simulation = Simulation(Schedule(step_count=8, jitter=0.0))
    frames = record_frames(simulation)
    commits = finish_simulation(simulation).history.commits
    step_ids = {commit.plan.step_id for commit in commits[-4:]}
    tasks = {
        (frame.receiver, task.step_id)
        for frame in select_frames(frames, Assign)
        for task in frame.message.tasks
        if task.step_id in step_ids
    }
    assert Counter(name for name, _ in tasks) == dict.fromkeys(simulation.schedule.worker_names, 3)
