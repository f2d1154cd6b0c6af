"""What a new leader relies on to plan at once."""

from collections import Counter
from dataclasses import replace
from functools import partial
from unittest.mock import Mock

import pytest
from msgspec import structs
from protocol.protocol_fixtures import (
    ONE_GROUP,
    THREE_SITES,
    WITH_RELAYS,
    create_identity,
    fail_over,
    finish_simulation,
    list_events,
    record_frames,
    run_schedule,
    run_until_planned,
    select_frames,
)
from simulation.cluster import Simulation
from simulation.schedule import Fault

from gradcode.nodes.coordinator.sessions import Session, Sessions
from gradcode.protocol.messages import (
    Probe,
    SyncReply,
)


def test_nodes_that_were_lost_together_become_unreachable_together():
    sessions = Sessions(Mock(), Mock(), lambda: None, 10.0, Mock())
    for name, seconds in {"early": 0.5, "middle": 0.25, "late": 0.0, "alive": 0.0}.items():
        connection = Mock(peer=create_identity(name))
        sessions.by_name[name] = Session(connection, None, silent_seconds=seconds)
    results = []
    for _ in range(7):
        sessions.by_name["alive"].silent_seconds = 0
        sessions._check_silence()
        results.append(sessions.unreachable_names)
    assert results == [set()] * 6 + [{"early", "middle", "late"}]
    sessions.by_name["early"].silent_seconds = 0
    sessions._check_silence()
    assert sessions.unreachable_names == {"middle", "late"}


@pytest.mark.parametrize("phase", ["plan", "encode", "vouch", "save"])
@pytest.mark.parametrize("write_seconds", [0.02, 1.0])
def test_workers_download_no_weights_after_a_failover(phase, write_seconds):
    fault = Fault("failover", 4, phase, seconds=0.5, delay_seconds=0.015)
    schedule = replace(WITH_RELAYS, step_count=6, write_seconds=write_seconds, faults=(fault,))
    simulation = Simulation(schedule)
    frames = record_frames(simulation)
    assert len(finish_simulation(simulation).leaders) == 2
    assert not any(frame.message.snapshot_id for frame in select_frames(frames, SyncReply))


def test_a_new_leader_continues_the_search_for_scales():
    schedule = replace(ONE_GROUP, amplitudes={(1, 0): 1.0, (2, 0): 1e9})
    clean, simulation = run_schedule(schedule), Simulation(schedule)
    attempt_count = clean.history.commits[1].record.metrics.refused_count + 1
    assert attempt_count > 2

    def list_scales():
        contexts = [plan.context for plan in simulation.history.plans.values()]
        return [context.scales for context in contexts if context.version == 2]

    simulation.run_until(lambda: len(list_scales()) == attempt_count)
    simulation.run_for_seconds(2 * schedule.write_seconds)
    fail_over(simulation)
    finish_simulation(simulation)
    assert list_scales()[attempt_count:] == [clean.history.commits[1].plan.context.scales]


def test_results_that_a_new_leader_reuses_make_no_worker_look_slow():
    fault = Fault("failover", 3, "vouch", seconds=0.5)
    simulation = run_schedule(replace(ONE_GROUP, faults=(fault,)))
    assert list_events(simulation, "slow") == list_events(simulation, "probation") == []


def test_a_deposed_leader_that_still_sends_saves_nothing():
    fault = Fault("depose", 3, "plan", seconds=0.05)
    simulation = run_schedule(replace(THREE_SITES, step_count=6, faults=(fault,)))
    terms = [commit.record.term for commit in simulation.history.commits]
    assert terms == sorted(terms) and terms[2:] == [2] * 4


def test_a_new_leader_ignores_the_times_of_old_join_tests():
    def send_slow_probe(send, name, message, *payload):
        is_probe = isinstance(message, Probe)
        send(name, structs.replace(message, seconds=30.0) if is_probe else message, *payload)

    simulation = Simulation(replace(WITH_RELAYS, step_count=12))
    simulation.run_until_saved(6)
    for worker in map(simulation.clients.get, simulation.schedule.worker_names):
        worker.send = partial(send_slow_probe, worker.send)
    fail_over(simulation)
    started_at = simulation.clock.now
    # Only a timeout ends the wait for these terms, since none of their cohort arrives.
    for name in simulation.schedule.relay_names:
        simulation.inject_fault(Fault("withhold", 0, "plan", (name,), 2.0, message_type="Term"))
    simulation.run_until_saved(9)
    assert simulation.clock.now - started_at < 10
    finish_simulation(simulation)


def test_an_attempt_whose_workers_have_all_left_waits_for_no_timeout():
    schedule = replace(ONE_GROUP, step_count=8)
    simulation = Simulation(schedule)
    run_until_planned(simulation, 4)
    for _ in range(15):
        simulation.leader.core.fleet.timings.step.add_sample(60.0)
    simulation.inject_fault(Fault("drain", 0, "plan", tuple(schedule.worker_names)))
    started_at = simulation.clock.now
    simulation.run_until_saved(4)
    assert simulation.clock.now - started_at < 60
    finish_simulation(simulation)


def test_a_worker_that_lacks_a_saved_update_does_not_wait_for_the_new_leader_to_get_it():
    simulation = Simulation(replace(ONE_GROUP, step_count=400))
    simulation.run_until_saved(2)
    worker = simulation.clients["worker-0"]
    worker.core.store.handle_push, handle_blob = lambda *_: None, worker.fetcher.handle_blob
    worker.fetcher.handle_blob = lambda *_: None
    simulation.run_until(lambda: worker.fetcher.is_busy)
    simulation.run_until_saved(len(simulation.history.commits) + 3)
    fail_over(simulation)
    del worker.core.store.handle_push
    miss_counts = Counter()

    def count_misses(source, header, payload):
        miss_counts[header.digest] += not header.found
        handle_blob(source, header, payload)

    worker.fetcher.handle_blob = count_misses
    simulation.run_until(lambda: simulation.leader.core)
    simulation.run_until(lambda: miss_counts and not worker.core.store.is_busy)
    assert 1 <= max(miss_counts.values()) <= 2


@pytest.mark.parametrize("delay_seconds", [0, 0.08, 0.16])
def test_the_first_plan_of_a_large_model_waits_for_a_follower(delay_seconds):
    simulation = Simulation(replace(THREE_SITES, shares_slices=True, step_count=8))
    simulation.run_until_saved(3)
    simulation.run_for_seconds(delay_seconds)
    fail_over(simulation)
    simulation.run_until(lambda: simulation.leader.core.pipeline.steps)
    assert len(simulation.leader.core.pipeline.steps[0].routes.list_coordinators()) > 1
