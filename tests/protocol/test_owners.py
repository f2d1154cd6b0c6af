"""Followers own slices, and the loss of one moves only those."""

from collections import Counter
from dataclasses import replace

import pytest
from protocol.protocol_fixtures import (
    THREE_SITES,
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
from gradcode.protocol.leader.fleet import Fleet
from gradcode.protocol.messages import (
    CopyOffer,
    CopyRequest,
    OwnerReport,
    Part,
    RouteOrder,
    Total,
    UpdateSlice,
)
from gradcode.schema.config import CodingConfig
from gradcode.testing.faults import RelayFault

SHARED = replace(THREE_SITES, group_size=7, relay_count=36, segment_count=12, step_count=6)
MERGED = replace(SHARED, coding=CodingConfig(trusted_audits=False, routing="merged"))


def list_owners(step):
    return [route.owner for route in step.routes.routes]


def test_each_coordinator_owns_a_third_of_the_slices():
    step = run_until_planned(Simulation(SHARED), 3)
    assert list(Counter(list_owners(step)).values()) == [4, 4, 4]


@pytest.mark.parametrize("kind", ["leave", "pause", "disconnect", "slow_compute"])
def test_a_lost_or_slow_follower_moves_only_its_slices(kind):
    simulation = Simulation(SHARED)
    step, follower = run_until_planned(simulation, 3), simulation.list_followers()[0]
    owners, frames = list_owners(step), record_frames(simulation)
    simulation.inject_fault(Fault(kind, 0, "plan", ("follower-0",), seconds=30))
    follower.compute_factor *= 200
    commits = finish_simulation(simulation).history.commits
    leader_name = simulation.leader.name
    assert list_owners(step) == [leader_name if name == follower.name else name for name in owners]
    assert [route.epoch for route in step.routes.routes] == [n == follower.name for n in owners]
    assert (commits[2].plan, list_refusals(simulation)) == (step.attempt.plan, [])
    parts = [f for f in select_frames(frames, Part) if f.message.step_id == step.step_id]
    assert set(Counter((part.sender, part.message) for part in parts).values()) == {1}
    assert count_recoveries(simulation, "moved_slices") == 4


def test_a_restarted_follower_owns_slices_again():
    fault = Fault("crash", 2, "encode", ("follower-0",), seconds=0.2)
    simulation = Simulation(replace(SHARED, step_count=30, segment_count=3, faults=(fault,)))
    assert len(set(list_owners(run_until_planned(simulation, 30)))) == 3
    finish_simulation(simulation)


def test_a_follower_that_missed_the_plan_of_the_parent_owns_no_slice_yet(monkeypatch):
    simulation, is_reachable = Simulation(SHARED), Fleet.is_reachable
    with monkeypatch.context() as patch:
        patch.setattr(
            Fleet,
            "is_reachable",
            lambda fleet, name: name not in fleet.owner_versions and is_reachable(fleet, name),
        )
        assert len(run_until_planned(simulation, 1).routes.list_coordinators()) == 1
    offenses = record_offenses(simulation)
    step = run_until_planned(simulation, 2)
    assert len(step.routes.list_coordinators()) == 3
    assert set(list_owners(step)) == {simulation.leader.name}
    assert len(set(list_owners(run_until_planned(simulation, 6)))) == 3
    assert count_recoveries(finish_simulation(simulation), "moved_slices") == 0
    assert offenses == {}


def test_a_follower_that_misses_an_order_keeps_no_slice_of_an_earlier_epoch():
    fault = RelayFault(step=2, until_step=3, relays=("relay-0",), behavior="add_prime")
    simulation = Simulation(replace(SHARED, behaviors=(fault,)))
    step, follower = run_until_planned(simulation, 3), simulation.list_followers()[0]
    handle_order = follower.owner.handle_order
    follower.owner.handle_order = lambda o: (
        (isinstance(o, RouteOrder) and o.epoch) or handle_order(o)
    )
    simulation.run_until(lambda: step.routes.epoch)
    simulation.run_for_seconds(0.005)
    follower.owner.handle_order = handle_order
    step._reopen_slices([len(step.routes.routes) - 1])
    simulation.run_for_seconds(0.02)
    slices = follower.owner.steps[step.step_id].slices
    assert [item.route for item in slices.values()] == step.routes.routes
    finish_simulation(simulation)


def list_sent_totals(frames):
    return [frame.message for frame in select_frames(frames, Total) if len(frame.payload)]


def test_coordinators_send_each_other_no_total_in_a_clean_step():
    simulation = Simulation(MERGED)
    run_until_planned(simulation, 3)
    frames = record_frames(simulation)
    finish_simulation(simulation)
    assert select_frames(frames, CopyOffer) and not list_sent_totals(frames)


def test_a_coordinator_requests_copies_one_at_a_time_until_it_has_reported_its_slices(monkeypatch):
    monkeypatch.setattr("gradcode.protocol.owner.copies.BACKGROUND_WINDOW_BYTES", 1)
    simulation = Simulation(MERGED)
    step, frames = run_until_planned(simulation, 3), record_frames(simulation)
    follower, held_frames = simulation.list_followers()[0], []
    handle_term = follower.owner.handle_term
    follower.owner.handle_term = lambda *frame: held_frames.append(frame)

    def select_step_frames(message_type):
        return [f for f in select_frames(frames, message_type) if f.message.step_id == step.step_id]

    def count_requests():
        return sum(frame.sender == follower.name for frame in select_step_frames(CopyRequest))

    simulation.run_until(lambda: len(select_step_frames(CopyOffer)) == 16)
    simulation.run_for_seconds(4 * MERGED.latency_seconds * MERGED.remote_latency_factor)
    assert count_requests() == 1
    for frame in held_frames:
        if step.routes.routes[frame[1].slice_index].owner == follower.name:
            handle_term(*frame)
    simulation.run_until(lambda: count_requests() > 1)
    reports = [f.message for f in select_step_frames(OwnerReport) if f.sender == follower.name]
    assert (count_requests(), sum(len(report.slices) for report in reports)) == (8, 4)
    follower.owner.handle_term = handle_term
    finish_simulation(simulation)


@pytest.mark.parametrize("is_withheld", [False, True])
def test_a_wrong_or_missing_copy_is_replaced_by_the_total_of_its_owner(is_withheld):
    simulation = Simulation(MERGED)
    step, frames = run_until_planned(simulation, 3), record_frames(simulation)
    for lane in step.routes.lanes:
        core = simulation.clients[step.routes.get_relay(lane.index, 0)].core

        def send_wrong_copy(coordinator, request, core=core):
            header, term = core._sent_terms[request.step_id][request.slice_index]
            if not is_withheld:
                core.send_frame(coordinator, header, bytes(term)[::-1])

        core.send_copy = send_wrong_copy
    finish_simulation(simulation)
    totals = [total for total in list_sent_totals(frames) if total.step_id == step.step_id]
    assert [total.slice_index for total in totals] == [0, 0]
    assert (list_refusals(simulation), count_recoveries(simulation, "corrections")) == ([], 0)


def test_a_follower_that_is_slow_in_every_step_loses_its_slices():
    simulation = Simulation(replace(SHARED, step_count=10))
    run_until_planned(simulation, 2)
    follower, offenses = simulation.list_followers()[0], record_offenses(simulation)
    follower.compute_factor *= 25
    follower._busy_until["optimizer"] = [0.0]  # One thread, so that its slices arrive steadily.
    step = run_until_planned(simulation, 8)
    assert offenses == {follower.name: [Offense.SLOW_OWNER] * 3}
    assert follower.name not in list_owners(step)
    assert count_recoveries(finish_simulation(simulation), "moved_slices") == 0


@pytest.mark.parametrize("holds_updates", [False, True])
def test_a_relay_that_always_overtakes_its_replacement_goes_on_probation(holds_updates):
    schedule = replace(THREE_SITES, group_count=1, site_count=1, relay_count=12, segment_count=12)
    simulation = Simulation(replace(schedule, step_count=10))
    run_until_planned(simulation, 2)
    offenses, relay = record_offenses(simulation), simulation.clients["relay-3"]
    frames, send = [], relay.send
    passed_types = () if holds_updates else (UpdateSlice,)
    relay.send = lambda *f: send(*f) if isinstance(f[1], passed_types) else frames.append(f)
    # The relay's link returns when the leader reroutes its slice.
    while not list_probation_names(simulation):
        step = simulation.leader.core.pipeline.steps[-1]
        simulation.run_until(lambda step=step: step.attempt.event_counts["rerouted_slices"])
        while frames:
            send(*frames.pop(0))
        run_until_planned(simulation, step.version + 1)
    expected = [Offense.LATE_UPDATE] * holds_updates + [Offense.SLOW_SUM] * (5 - 2 * holds_updates)
    assert sorted(offenses["relay-3"], key=str) == expected
    assert list_probation_names(finish_simulation(simulation)) == ["relay-3"]
