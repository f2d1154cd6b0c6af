"""States in which the adversary has kept a step from ending."""

from dataclasses import replace
from functools import partial

import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    count_recoveries,
    finish_simulation,
    list_probation_names,
    list_refusals,
    record_frames,
    record_offenses,
    run_until_planned,
    select_frames,
)
from simulation.cluster import Simulation
from simulation.schedule import Fault

from gradcode.protocol.health.probation import Offense
from gradcode.protocol.messages import LEADER, Progress, SumOrder
from gradcode.schema.config import CodingConfig, CompressionConfig
from gradcode.training.shard import ShardFailure


def test_a_report_that_crosses_the_cancellation_of_its_task_counts():
    simulation = Simulation(ONE_GROUP)
    step, scheduler = run_until_planned(simulation, 2), simulation.leader.core._scheduler
    name, tasks = step.attempt.placement.list_bundles()[0].team[0].name, step.attempt.tasks
    assert name in tasks.assigned[0]
    scheduler.deactivate_worker(tasks, name)
    assert scheduler.handle_progress(tasks, name, Progress(step.step_id, 0, b"checksum"))
    assert not scheduler.handle_progress(tasks, name, Progress(step.step_id, 0, b"checksum"))


def test_the_leader_stands_in_for_a_majority_that_reports_a_false_outage():
    schedule = replace(ONE_GROUP, coding=CodingConfig(), group_size=13, shards_per_group=2)
    simulation = Simulation(replace(schedule, compression=CompressionConfig(4.5, prime=251)))
    for name in simulation.schedule.worker_names[:10]:
        simulation.clients[name].core.compute_shard = lambda *_: ShardFailure("unavailable", "503")
    assert count_recoveries(finish_simulation(simulation), "supplied_bundles") > 0


@pytest.mark.parametrize(
    ("message_types", "relay_count"), [(["Term"], 1), (["Term", "Backlog"], 2)]
)
def test_a_slice_goes_to_the_leader_after_at_most_two_relays_have_withheld_it(
    message_types, relay_count
):
    names = tuple(f"relay-{index}" for index in range(8))
    faults = tuple(Fault("withhold", 2, "plan", names, message_type=t) for t in message_types)
    simulation = Simulation(replace(ONE_GROUP, relay_count=8, step_count=2, faults=faults))
    frames = record_frames(simulation)
    assert list_refusals(finish_simulation(simulation)) == []
    orders = [frame for frame in select_frames(frames, SumOrder) if frame.message.version == 2]
    assert len({frame.receiver for frame in orders}) == relay_count


def test_relays_behind_a_firewall_lose_their_duty_and_no_worker_is_blamed():
    schedule = replace(ONE_GROUP, has_hosted_relays=True, segment_count=4, step_count=20)
    simulation = Simulation(schedule)
    simulation.run_until_saved(3)
    for name in schedule.worker_names:
        simulation.clients[name].send = partial(send_to_leader, simulation.clients[name].send)
    names = list_probation_names(finish_simulation(simulation))
    assert set(names) == set(schedule.relay_names)


def test_a_firewall_from_the_start_puts_no_worker_on_probation():
    sites = {"group_count": 3, "group_size": 8, "site_count": 3}
    schedule = replace(ONE_GROUP, has_hosted_relays=True, segment_count=4, step_count=10, **sites)
    simulation = Simulation(schedule)
    for name in schedule.worker_names:
        simulation.clients[name].send = partial(send_to_leader, simulation.clients[name].send)
    names = list_probation_names(finish_simulation(simulation))
    assert not set(names) & set(schedule.worker_names)


def test_every_sender_of_a_lane_withholds_and_is_penalized():
    simulation = Simulation(replace(ONE_GROUP, relay_count=4, segment_count=4, group_size=5))
    step = run_until_planned(simulation, 3)
    offenses, (upload,) = record_offenses(simulation), step.senders.uploads.values()
    names = list(upload.standing)[:3]
    for name in simulation.schedule.worker_names:
        simulation.clients[name].compute_factor = 1 if name in names else 1.3
    for name in names:
        simulation.clients[name].send = partial(send_to_leader, simulation.clients[name].send)
    simulation.run_until_saved(3)
    assert step.senders._unheard_names
    assert all(Offense.LATE_MESSAGE in offenses[name] for name in names)


def send_to_leader(send, name, *frame):
    if name == LEADER:
        send(name, *frame)
