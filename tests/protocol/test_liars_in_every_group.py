"""coding.max_liars colluders in each of six groups, which is more than coding.max_colluders."""

from collections import Counter
from dataclasses import replace

import pytest
from msgspec import structs
from protocol.protocol_fixtures import (
    WORKER_AUDITS,
    fail_over,
    finish_simulation,
    get_excluded_names,
    run_until_planned,
)
from protocol.test_adversary import run_attack
from simulation.adversary.attack import FIRST_REGROUPING_SEED, Attack, DelayRule, draw_attack
from simulation.adversary.checker import list_violations
from simulation.adversary.forgery import ForgerySimulation
from simulation.adversary.tactics import FORGERY
from simulation.cluster import Simulation
from simulation.schedule import Fault, Schedule

from gradcode.protocol.leader.grouping import (
    MIN_ABSENT_COUNT,
    add_former_groups,
    assign_home_groups,
)
from gradcode.protocol.leader.home_group_note import (
    FORMER_GROUPS_NOTE_KEY,
    HOME_GROUPS_NOTE_KEY,
    encode_former_groups,
    encode_home_groups,
)
from gradcode.schema.config import CompressionConfig

SCHEDULE = Schedule(
    coding=WORKER_AUDITS,
    group_count=6,
    group_size=10,
    shards_per_group=2,
    relay_count=2,
    segment_count=1,
    step_count=8,
    shard_seconds=0.5,
)
ATTACK = Attack(SCHEDULE, (FORGERY,), placement="each_group", first_version=7, seconds=60)
FLEET_CHANGES = {
    "none": {},
    "merge": {"departed_shares": (0.7,) * 6},
    "refill": {"departed_shares": (1, 1)},
    "growth": {"arrival_count": 10},
    "merge_and_growth": {"departed_shares": (0.7,) * 6, "arrival_count": 36},
}


def count_most_colluders(simulation):
    """Return the most colluders that one group has had in an attempt."""
    counts = (
        sum(
            simulation.is_corrupt(member.name)
            for lane in plot.lanes
            for bundle in lane.bundles
            for member in bundle.team
            if bundle.group == group
        )
        for plot in simulation.coalition.plots.values()
        for group in range(simulation.spec.shard_count)
    )
    return max(counts)


@pytest.mark.parametrize("change", FLEET_CHANGES)
def test_two_colluders_in_each_group_forge_nothing_and_are_excluded(change):
    simulation, violations = run_attack(replace(ATTACK, **FLEET_CHANGES[change]))
    assert violations == []
    assert (count_most_colluders(simulation) > 2) == (change != "none")
    assert get_excluded_names(simulation) == set(simulation.colluder_names)
    assert len(simulation.colluder_names) == 12


GROWN_ATTACK = replace(
    ATTACK,
    schedule=replace(SCHEDULE, step_count=13),
    growth_counts=(10, 0, 20),
    corrupted_group_count=9,
    first_version=12,
)
GROWN_FLEET_CHANGES = {
    "merge": {"departed_shares": (0.7,) * 9},
    "refill": {"departed_shares": (1, 1, 1)},
    "growth": {"arrival_count": 30},
}


@pytest.mark.parametrize("change", GROWN_FLEET_CHANGES)
def test_two_colluders_in_each_group_of_a_grown_fleet_forge_nothing(change):
    simulation, violations = run_attack(replace(GROWN_ATTACK, **GROWN_FLEET_CHANGES[change]))
    assert violations == []
    assert count_most_colluders(simulation) > 2
    assert len(simulation.colluder_names) == 18
    assert get_excluded_names(simulation) == simulation.liar_names != set()


@pytest.mark.parametrize("change", ["merge", "refill"])
def test_busy_leader_excludes_them_although_all_evidence_is_late(change):
    schedule = replace(SCHEDULE, audit_thread_count=1, shards_per_group=4)
    rules = tuple(DelayRule(name, 0.5, 3.0) for name in ("Attestation", "Accusation", "Part"))
    attack = replace(ATTACK, schedule=schedule, delay_rules=rules, **FLEET_CHANGES[change])
    simulation, violations = run_attack(attack)
    assert violations == []
    assert get_excluded_names(simulation) == set(simulation.colluder_names)


def test_home_groups_survive_a_failover_and_the_absence_of_their_workers_at_a_merge():
    schedule = replace(SCHEDULE, step_count=14)
    attack = replace(ATTACK, schedule=schedule, first_version=13, **FLEET_CHANGES["merge"])
    simulation = ForgerySimulation(attack)
    simulation.run_until(lambda: simulation.colluder_names)
    simulation.inject_fault(Fault("disconnect", 0, "plan", tuple(simulation.colluder_names), 8))
    simulation.run_until_saved(3)
    fail_over(simulation)
    simulation.run_until()
    assert list(list_violations(simulation, simulation.evidence)) == []
    assert count_most_colluders(simulation) > 2
    assert get_excluded_names(simulation) == set(simulation.colluder_names)


class FixedFleetSimulation(Simulation):
    def _run_autoscaler(self):
        """No worker is replaced."""


def start_reduced_fleet(survivor_counts):
    """Return an honest fleet of which each group has kept that many workers."""
    simulation = FixedFleetSimulation(SCHEDULE)
    groups = run_until_planned(simulation, 2).attempt.placement.groups
    names = [m.name for group, n in zip(groups, survivor_counts, strict=True) for m in group[n:]]
    simulation.inject_fault(Fault("leave", 0, "plan", tuple(names)))
    return simulation


@pytest.mark.parametrize(
    ("survivor_counts", "trusted_count"),
    [((4,) * 6, 0), ((0, 0, 10, 10, 10, 10), 0), ((9, 2, 2, 2, 2, 2), 0), ((2,) * 6, 12)],
)
def test_leader_recomputes_only_if_no_home_group_has_three_workers(survivor_counts, trusted_count):
    commits = finish_simulation(start_reduced_fleet(survivor_counts)).history.commits
    assert commits[-1].record.metrics.event_counts.get("trusted_shards", 0) == trusted_count


def test_groups_that_an_earlier_release_stored_become_home_groups():
    simulation = start_reduced_fleet((10,) * 6)
    groups = simulation.storage.control.groups
    simulation.storage.control = structs.replace(simulation.storage.control, home_groups={})
    simulation.inject_fault(Fault("leave", 0, "plan", tuple(SCHEDULE.worker_names[20:])))
    fail_over(simulation)
    control = finish_simulation(simulation).storage.control
    assert control.home_groups == groups != control.groups


def test_job_that_is_resumed_after_another_job_has_its_home_groups():
    simulation = start_reduced_fleet((2,) * 6)
    storage, home_groups = simulation.storage, simulation.storage.control.home_groups
    storage.notes[HOME_GROUPS_NOTE_KEY] = encode_home_groups({}, "job", home_groups)
    storage.control = structs.replace(storage.control, groups={}, home_groups={})
    fail_over(simulation)
    assert finish_simulation(simulation).storage.control.home_groups == home_groups != {}


def test_job_that_is_resumed_after_another_job_has_its_former_groups():
    simulation = start_reduced_fleet((4,) * 6)
    simulation.run_until(lambda: simulation.storage.control.former_groups)
    storage, former_groups = simulation.storage, simulation.storage.control.former_groups
    storage.notes[FORMER_GROUPS_NOTE_KEY] = encode_former_groups({}, "job", former_groups)
    storage.control = structs.replace(storage.control, groups={}, former_groups={})
    fail_over(simulation)
    assert finish_simulation(simulation).storage.control.former_groups == former_groups != {}


def test_former_groups_stay_bounded_and_include_absent_workers():
    former_groups = {"absent": (7,), "forgotten": (7,)}
    for group in range(100):
        former_groups = add_former_groups(former_groups, {"a": group}, {"a": 0, "absent": 1})
    assert former_groups == {"a": tuple(range(99, 35, -1)), "absent": (0,) * 64}


def test_workers_that_wait_for_the_fleet_start_no_home_groups():
    simulation = FixedFleetSimulation(replace(SCHEDULE, absent_worker_count=60, step_count=40))
    late_names = SCHEDULE.worker_names[2:]
    for name in late_names:
        simulation.crash_client(simulation.clients[name], 0)
    simulation.run_for_seconds(15)
    simulation.start_process(late_names[0])
    simulation.run_until_saved(1)
    for name in late_names:
        simulation.start_process(name)
    simulation.run_until(lambda: len(set(simulation.storage.control.groups.values())) == 6)
    control = simulation.storage.control
    assert control.home_groups == control.groups
    assert list(Counter(control.home_groups.values()).values()) == [10] * 6


def test_home_groups_start_with_the_sixth_group_and_stay_bounded():
    spec = SCHEDULE.create_spec()
    assert assign_home_groups(spec, {}, {"a": 0, "b": 4}) == {}
    home_groups = assign_home_groups(spec, {}, {"a": 0, "b": 5})
    for index in range(2 * MIN_ABSENT_COUNT):
        home_groups = assign_home_groups(spec, home_groups, {"a": 3, "b": 0, str(index): 1})
    assert (home_groups["a"], home_groups["b"], len(home_groups)) == (0, 5, MIN_ABSENT_COUNT + 3)


@pytest.mark.parametrize("offset", range(4))
def test_random_attack_on_moved_workers_breaks_no_promise(offset):
    assert run_attack(draw_attack(FIRST_REGROUPING_SEED + offset))[1] == []


@pytest.mark.long
def test_diana_job_with_a_spike_and_fast_colluders_ends_in_time():
    assert run_attack(draw_attack(FIRST_REGROUPING_SEED + 960))[1] == []


@pytest.mark.long
def test_diana_job_with_a_spike_in_a_grown_fleet_is_safe():
    """The expected failure below covers the delay, which can exceed the search's time limit."""
    violations = run_attack(draw_attack(947614816))[1]
    assert [item for item in violations if not item.startswith("unfinished job")] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a spike stays in the reference")
def test_workers_send_the_bundles_of_a_diana_job_again_two_versions_after_a_spike():
    compression = CompressionConfig(reference="diana")
    schedule = Schedule(compression=compression, step_count=6, amplitudes={(2, 0): 3000.0})
    simulation = Simulation(schedule)
    simulation.run_until()
    counts = [commit.record.metrics.event_counts for commit in simulation.history.commits]
    assert [item.get("supplied_bundles", 0) for item in counts[3:]] == [0, 0, 0]
