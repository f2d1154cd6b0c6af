"""No slice waits for a stall when its owner, or most relays of its cohort, deliver nothing."""

from dataclasses import replace
from itertools import pairwise
from random import Random
from statistics import median

import pytest
from protocol.protocol_fixtures import (
    THREE_SITES,
    count_recoveries,
    finish_simulation,
    list_probation_names,
    list_refusals,
    run_schedule,
    run_until_planned,
)
from simulation.cluster import Simulation
from simulation.schedule import Fault, draw_schedule

from gradcode.protocol.health.lateness import STALL_STEP_COUNT
from gradcode.schema.config import CodingConfig
from gradcode.testing.faults import RelayFault

FAULT_VERSION = 6
SEPARATE_RELAYS = replace(THREE_SITES, group_size=8, segment_count=12, step_count=10)
HOSTED_RELAYS = replace(
    SEPARATE_RELAYS,
    group_count=6,
    group_size=7,
    shards_per_group=2,
    relay_count=0,
    has_hosted_relays=True,
    segment_count=14,
    step_count=9,
    failure_timeout=None,
)


def list_intervals(simulation):
    times = [commit.record.metrics.saved_at for commit in simulation.history.commits]
    return [end - start for start, end in pairwise(times)]


def list_delays(simulation):
    """Return each interval's excess over that of a run without faults, in median intervals."""
    quiet = list_intervals(run_schedule(replace(simulation.schedule, behaviors=())))
    pairs = zip(list_intervals(simulation), quiet, strict=True)
    return [(seconds - quiet_seconds) / median(quiet) for seconds, quiet_seconds in pairs]


def test_a_late_owner_loses_its_slices_if_the_leader_supplies_a_lane():
    """After a resume, budgets can be spent while a follower's hung disk keeps it behind."""
    simulation = Simulation(replace(SEPARATE_RELAYS, relay_count=9))
    step, follower = run_until_planned(simulation, FAULT_VERSION), simulation.list_followers()[0]
    follower.owner._find_parent = lambda _: None
    step.routes.supply_bundle(next(iter(step.senders.uploads)))
    for upload in step.senders.uploads.values():
        if step.routes.lanes[upload.bundle.lane].is_supplied:
            upload.standing.clear()
    step._reopen_slices(range(len(step.routes.routes)))
    finish_simulation(simulation)
    assert list_refusals(simulation) == []
    assert follower.name not in {route.owner for route in step.routes.routes}


@pytest.mark.parametrize("relay_count", [3, 9])
@pytest.mark.parametrize("routing", ["site", "merged"])
def test_false_receipts_of_all_relays_cost_less_than_a_step(routing, relay_count):
    coding = CodingConfig(trusted_audits=False, routing=routing)
    schedule = replace(SEPARATE_RELAYS, coding=coding, relay_count=relay_count)
    names = tuple(schedule.relay_names)
    fault = RelayFault(step=FAULT_VERSION - 1, relays=names, behavior="false_receipts")
    simulation = run_schedule(replace(schedule, behaviors=(fault,)))
    assert sum(list_delays(simulation)) < 1
    assert sorted(list_probation_names(simulation)) == sorted(names)
    assert count_recoveries(simulation, "supplied_bundles") == 0


def test_false_receipts_from_the_second_version_stall_no_job():
    run_schedule(draw_schedule(53171))


@pytest.mark.parametrize("seed", [1, 2])
def test_two_paused_workers_of_each_group_and_their_relays_cause_no_stall(seed):
    simulation, random = Simulation(replace(HOSTED_RELAYS, seed=seed)), Random(seed)
    step = run_until_planned(simulation, FAULT_VERSION)
    names = [m.name for group in step.attempt.placement.groups for m in random.sample(group, 2)]
    names += [f"{name}/relay" for name in names]
    simulation.inject_fault(Fault("pause", 0, "plan", tuple(names), 60))
    finish_simulation(simulation)
    assert max(list_delays(simulation)) < STALL_STEP_COUNT / 2


def test_paused_workers_whose_relays_have_most_slices_cause_no_stall():
    simulation = Simulation(replace(HOSTED_RELAYS, segment_count=5))
    step = run_until_planned(simulation, FAULT_VERSION)
    relay_names = step.routes.list_relays()
    names = []
    for group in step.attempt.placement.groups:
        names += [m.name for m in group if f"{m.name}/relay" in relay_names][:2]
    assert 2 * len(names) > len(relay_names)
    simulation.inject_fault(Fault("pause", 0, "plan", tuple(f"{n}/relay" for n in names), 60))
    simulation.run_until(lambda: "upload" in step.milestones)
    seconds = step.milestones["upload"] - step.milestones["compute"]
    assert seconds < step.attempt.timings.stall_seconds / 4
    finish_simulation(simulation)
