"""Workers with little memory. The simulation fails if one exceeds its gradient_capacity."""

from dataclasses import replace
from random import Random

import pytest
from numerics_fixtures import create_spec
from protocol.protocol_fixtures import (
    WITH_RELAYS,
    count_recoveries,
    fail_over,
    finish_simulation,
    get_excluded_names,
    list_refusals,
    measure_step_seconds,
    record_frames,
    record_offenses,
    run_schedule,
    run_until_planned,
    select_frames,
)
from protocol.test_adversary import run_attack
from simulation.adversary.attack import draw_attack
from simulation.cluster import Simulation
from simulation.promises import describe_wait
from simulation.schedule import draw_capacities

from gradcode.protocol.messages import MIN_GRADIENT_CAPACITY, Assign
from gradcode.protocol.worker.memory import (
    compute_gradient_capacity,
    estimate_gradient_bytes,
    estimate_required_bytes,
)
from gradcode.schema.config import CompressionConfig
from gradcode.schema.job import Region
from gradcode.testing.faults import Lie, RelayFault

# Each of 16 workers signs 11 shards a step, and has a bundle of 4.
SCHEDULE = replace(WITH_RELAYS, shards_per_group=16, step_count=6, audit_thread_count=1)
BUNDLE_LENGTH = 4


def create_schedule(*capacities, **fields):
    return replace(SCHEDULE, gradient_capacities=capacities, **fields)


def wait_for_release(simulation, version):
    tasks = run_until_planned(simulation, version).attempt.tasks
    simulation.run_until(lambda: sum(map(len, tasks.released.values())) > 16)
    assert any(tasks.released.values())


@pytest.mark.parametrize(("capacity", "max_slowdown"), [(5, 1.4), (8, 1.25), (9, 1.2), (12, 1.1)])
def test_workers_sign_in_waves_without_a_timeout_or_the_leader(capacity, max_slowdown):
    """With 5 and 9, one audit fits beside the bundles of one step and of two."""
    simulation = Simulation(create_schedule(capacity))
    offenses = record_offenses(simulation)
    finish_simulation(simulation)
    assert (offenses, list_refusals(simulation)) == ({}, [])
    assert count_recoveries(simulation, "recomputed_shards") == 0
    assert measure_step_seconds(simulation, 2) < max_slowdown * measure_step_seconds(
        run_schedule(SCHEDULE), 2
    )


def test_workers_with_enough_memory_release_nothing():
    simulation = Simulation(SCHEDULE)
    frames = record_frames(simulation)
    finish_simulation(simulation)
    assert not any(frame.message.released for frame in select_frames(frames, Assign))


@pytest.mark.parametrize("capacity", [5, 9])
def test_released_audits_are_computed_again_for_the_key_of_a_correction(capacity):
    fault = RelayFault(step=2, relays=("relay-0",), behavior="wrong_sum")
    simulation = Simulation(create_schedule(capacity, behaviors=(fault,)))
    offenses = record_offenses(simulation)
    finish_simulation(simulation)
    assert count_recoveries(simulation, "corrections") == 1
    assert (offenses.keys(), list_refusals(simulation)) == ({"relay-0"}, [])
    assert count_recoveries(simulation, "recomputed_shards") == 0


@pytest.mark.parametrize("target", ["message", "fingerprint"])
def test_a_liar_is_excluded_although_the_gradients_are_released(target):
    lie = Lie(step=1, workers=("worker-3",), target=target)
    assert get_excluded_names(run_schedule(create_schedule(6, behaviors=(lie,)))) == {"worker-3"}


@pytest.mark.parametrize("seed", range(4))
def test_a_random_attack_on_workers_with_little_memory_breaks_no_promise(seed):
    attack = draw_attack(seed)
    schedule = draw_capacities(attack.schedule, Random(seed))
    assert run_attack(replace(attack, schedule=schedule))[1] == []


@pytest.mark.parametrize("capacity", [5, 9])
def test_full_workers_make_room_for_the_tasks_of_a_new_leader(capacity):
    simulation = Simulation(create_schedule(capacity))
    wait_for_release(simulation, 3)
    fail_over(simulation)
    offenses = record_offenses(simulation)
    finish_simulation(simulation)
    assert (offenses, count_recoveries(simulation, "recomputed_shards")) == ({}, 0)


def test_a_step_waits_and_says_why_until_the_bundles_fit_again():
    simulation = Simulation(create_schedule(BUNDLE_LENGTH + 1, group_size=24))
    run_until_planned(simulation, 3)
    for name in simulation.schedule.worker_names[9:]:
        simulation.crash_client(simulation.clients[name], 0)
    simulation.run_until(lambda: simulation.leader.core.pipeline.wait_reason)
    assert "0 of 9 workers have the memory for a bundle of 6 shards" in describe_wait(simulation)
    version = len(simulation.history.commits)
    simulation.run_until_saved(version + 2)  # The autoscaler adds one worker at a time.
    assert len(simulation.leader.core.fleet.workers) == 12
    finish_simulation(simulation)


def test_a_diana_job_does_not_advise_more_workers_since_they_shrink_no_bundle():
    simulation = Simulation(create_schedule(5, compression=CompressionConfig(reference="diana")))
    simulation.run_until(lambda: simulation.leader.core.pipeline.wait_reason)
    assert describe_wait(simulation).endswith("join test; restart them with more memory")


@pytest.mark.parametrize("liar_count", [2, 10])
@pytest.mark.parametrize("reported_capacity", [-1, 0, BUNDLE_LENGTH + 1, 2**62])
def test_a_false_capacity_costs_only_time(liar_count, reported_capacity):
    """The liars have room for a bundle, and compute nothing while they are full."""
    simulation = Simulation(create_schedule(12))
    for name in SCHEDULE.worker_names[:liar_count]:
        worker = simulation.clients[name]
        worker.reported_capacity, worker.core.gradient_capacity = reported_capacity, BUNDLE_LENGTH
    assert get_excluded_names(finish_simulation(simulation)) == set()


@pytest.mark.parametrize("parameter_count", [1 << 22, 200_000_000, 1_000_000_000])
@pytest.mark.parametrize("gradient_count", [6, 9, 31, 200])
def test_the_required_memory_gives_that_capacity(parameter_count, gradient_count):
    spec = create_spec([Region("dense", parameter_count)])
    size = int(estimate_required_bytes(spec, gradient_count))
    assert compute_gradient_capacity(spec, size + 1000) == gradient_count
    assert compute_gradient_capacity(spec, size - 1000) == gradient_count - 1
    assert estimate_gradient_bytes(spec, gradient_count) + 4 * parameter_count < size
    assert compute_gradient_capacity(spec, 0) == MIN_GRADIENT_CAPACITY
