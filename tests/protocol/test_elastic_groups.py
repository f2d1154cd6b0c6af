"""The shards follow from the job, and the groups of workers that serve them from the fleet."""

from dataclasses import replace

import pytest
from msgspec import structs
from protocol.protocol_fixtures import (
    WORKER_AUDITS,
    fail_over,
    finish_simulation,
    get_excluded_names,
)
from simulation.cluster import Simulation
from simulation.schedule import Fault, Schedule

from gradcode.errors import InputError
from gradcode.job_file import load_job_config
from gradcode.protocol.messages import Probe
from gradcode.schema.job import JobInputs, Region, create_job_spec
from gradcode.testing.faults import Lie

INPUTS = JobInputs("", (Region("weights", 4_000_000),), "")
# Eight shards, as the default batch has, on 12 workers.
SMALL_FLEET = Schedule(
    coding=structs.replace(WORKER_AUDITS, group_size=16),
    group_count=2,
    group_size=6,
    segment_count=1,
    shard_seconds=1.0,
)


def create_spec(worker_count, *overrides):
    return create_job_spec("job", load_job_config(None, overrides), INPUTS, worker_count)


def count_groups(simulation):
    return len(simulation.leader.core.pipeline.steps[-1].attempt.placement.groups)


def measure_interval(simulation, first_version, last_version):
    simulation.run_until_saved(last_version)
    times = [commit.record.metrics.saved_at for commit in simulation.history.commits]
    return (times[last_version - 1] - times[first_version - 1]) / (last_version - first_version)


@pytest.mark.parametrize("batch_size", [2, 64, 2048, 32_768, 10**6])
@pytest.mark.parametrize(
    "setting",
    ["seed=0", "model.factory=m.py:f", "compression.bit_budget=4", "compression.reference=diana"],
)
def test_job_with_a_given_batch_is_the_same_on_every_fleet(batch_size, setting):
    specs = [create_spec(n, f"training.batch_size={batch_size}", setting) for n in (12, 48, 480)]
    assert specs[0] == specs[1] == specs[2]


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        (["training.batch_size=512"], (1, 2)),
        (["training.batch_size=512", "model.factory=m.py:f"], (1, 4)),
        (["training.batch_size=2048"], (2, 4)),
        (["training.batch_size=32768"], (30, 4)),
        (["training.batch_size=1000000"], (60, 32)),
        (["coding.shards=48"], (12, 4)),
        (["coding.shards=6"], (3, 2)),
        (["coding.shards=48", "coding.shards_per_group=8"], (6, 8)),
    ],
)
def test_shards_follow_the_batch(overrides, expected):
    spec = create_spec(16, *overrides)
    assert (spec.group_count, spec.shards_per_group) == expected


def test_shards_must_fill_whole_groups():
    with pytest.raises(InputError, match=r"coding\.shards = 6 is not a multiple"):
        create_spec(16, "coding.shards=6", "coding.shards_per_group=4")


@pytest.mark.parametrize("group_count", [1, 2, 7, 29, 30, 120])
def test_every_shard_is_served_by_one_group(group_count):
    spec = create_spec(16, "training.batch_size=32768")
    groups = [g for g in range(group_count) for _ in spec.get_served_shards(g, group_count)]
    assert groups == [spec.find_serving_group(shard, group_count) for shard in range(120)]
    assert set(groups) == set(range(group_count))


def test_job_of_an_earlier_revision_keeps_its_groups():
    spec = structs.replace(create_spec(32), revision=4)
    assert [spec.count_worker_groups(count) for count in (12, 480)] == [2, 2]


def test_job_is_faster_after_the_fleet_grows_and_survives_shrinking():
    simulation = Simulation(replace(SMALL_FLEET, step_count=26, site_count=3))
    small_seconds = measure_interval(simulation, 2, 6)
    assert count_groups(simulation) == 1
    names = tuple(simulation.add_worker().name for _ in range(48))
    assert measure_interval(simulation, 12, 20) < small_seconds / 3.5
    groups = simulation.leader.core.pipeline.steps[-1].attempt.placement.groups
    assert [len({member.identity.site for member in group}) for group in groups] == [1, 1, 1]
    simulation.inject_fault(Fault("leave", 0, "plan", names))
    simulation.run_until_saved(24)
    assert count_groups(simulation) == 1
    finish_simulation(simulation)


def test_groups_survive_a_failover_and_the_loss_of_a_third_of_the_fleet():
    simulation = Simulation(replace(SMALL_FLEET, group_size=24, step_count=8))
    simulation.run_until_saved(2)
    simulation.inject_fault(Fault("leave", 0, "plan", tuple(f"worker-{i}" for i in range(16))))
    fail_over(simulation)
    simulation.run_until_saved(6)
    assert count_groups(simulation) == 3
    finish_simulation(simulation)


@pytest.mark.parametrize("amplitude", [1.0, 12.0, 40.0, 200.0, 3000.0])
def test_bundle_of_several_groups_of_shards_has_the_exact_sum_and_exposes_a_liar(amplitude):
    """One team adds 16 shards, although the scales and the value limit are for sums of two."""
    schedule = replace(SMALL_FLEET, group_count=8, group_size=1, shards_per_group=2, relay_count=2)
    lie = Lie(workers=("worker-1",), step=2)
    simulation = Simulation(replace(schedule, amplitudes={(2, 0): amplitude}, behaviors=(lie,)))
    simulation.inject_fault(Fault("leave", 0, "plan", ("worker-5", "worker-6", "worker-7")))
    assert get_excluded_names(finish_simulation(simulation)) == {"worker-1"}


def test_job_starts_without_its_last_workers_and_keeps_their_groups():
    schedule = replace(SMALL_FLEET, group_size=24, site_count=3, shard_seconds=0.1)
    simulation = Simulation(schedule)
    started_at = simulation.clock.now
    for name in ("worker-0", "worker-3"):
        simulation.clients[name].filters.append(lambda message: isinstance(message, Probe))
    simulation.run_until_saved(1)
    assert simulation.clock.now - started_at < 5
    groups = simulation.leader.core.pipeline.steps[-1].attempt.placement.groups
    assert [len(group) for group in groups] == [14, 16, 16]
    assert [len({member.identity.site for member in group}) for group in groups] == [1, 1, 1]
    finish_simulation(simulation)


def test_groups_survive_a_failover_after_which_most_workers_reconnect_late():
    simulation = Simulation(replace(SMALL_FLEET, group_size=16, step_count=12))
    simulation.run_until_saved(3)
    groups, late_names = simulation.storage.control.groups, simulation.schedule.worker_names[8:]
    simulation.inject_fault(Fault("disconnect", 0, "plan", tuple(late_names), seconds=5))
    fail_over(simulation)
    simulation.run_for_seconds(3)
    assert len(set(groups.values())) == 2
    assert simulation.storage.control.groups == groups


@pytest.mark.parametrize(("survivor_count", "max_seconds"), [(8, 20), (4, 8)])
def test_new_leader_merges_groups_later_or_at_once_if_one_must_wait(survivor_count, max_seconds):
    simulation = Simulation(replace(SMALL_FLEET, group_size=16, step_count=40, shard_seconds=0.1))
    simulation.run_until_saved(3)
    names = tuple(simulation.schedule.worker_names[survivor_count:])
    simulation.inject_fault(Fault("disconnect", 0, "plan", names))
    fail_over(simulation)
    simulation.run_for_seconds(max_seconds)
    assert set(simulation.storage.control.groups.values()) == {0}
