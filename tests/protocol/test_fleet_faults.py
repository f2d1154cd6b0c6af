"""Faults of many nodes at once, in virtual time on unequal machines."""

from statistics import fmean, median

import pytest
from protocol.protocol_fixtures import (
    count_recoveries,
    finish_simulation,
    get_excluded_names,
    list_events,
    list_probation_names,
    list_refusals,
    record_frames,
    run_until_planned,
    select_frames,
)
from simulation.coordinator import COORDINATOR_NAMES
from simulation.fleet import WARMUP_VERSION_COUNT, FleetModel, FleetSimulation

from gradcode.protocol.messages import Progress
from gradcode.testing.faults import Collude

pytestmark = pytest.mark.long
LARGE_MODEL = {
    "shard_seconds": 0.7,
    "upload_seconds": 0.4,
    "site_upload_seconds": 0.8,
    "write_seconds": 0.6,
    "relays_per_site": 5,
}


def start_fleet(**options):
    simulation = FleetSimulation(FleetModel(**{"worker_count": 48, "step_count": 6} | options))
    simulation.run_until_saved(WARMUP_VERSION_COUNT)
    return simulation


def list_site_names(simulation, site):
    return [name for name, node in simulation.processes.items() if node.identity.site == site]


@pytest.mark.parametrize("includes_leader", [True, False])
@pytest.mark.parametrize(
    ("options", "max_seconds"),
    [({"worker_count": 480}, 3.5), ({}, 3.5), (LARGE_MODEL, 15)],
    ids=["480", "48", "200M"],
)
def test_the_loss_of_a_site_costs_one_short_interval(options, max_seconds, includes_leader):
    simulation = start_fleet(**options)
    site = simulation.leader.identity.site if includes_leader else "site-1"
    simulation.cut_off(list_site_names(simulation, site))
    finish_simulation(simulation)
    assert max(simulation.list_intervals()) < max_seconds


@pytest.mark.parametrize(("options", "max_seconds"), [({}, 3.5), (LARGE_MODEL, 15)])
def test_the_loss_of_40_percent_of_a_site_and_its_relays_is_as_short(options, max_seconds):
    simulation = start_fleet(worker_count=96, **options)
    names = [name for name in list_site_names(simulation, "site-0") if name in simulation.clients]
    simulation.cut_off(names[::5] + names[1::5])
    finish_simulation(simulation)
    assert max(simulation.list_intervals()) < max_seconds


@pytest.mark.parametrize("factor", [8, 30, 60])
def test_a_slow_update_causes_no_refusal_and_leaves_out_only_workers_without_weights(factor):
    simulation = start_fleet(worker_count=160, step_count=12)
    simulation.update_delay_seconds = 0.07 * factor
    delayed_version = simulation.leader.core.pipeline.steps[-1].version + 1
    run_until_planned(simulation, delayed_version)
    simulation.clock.call_later(0.1, lambda: setattr(simulation, "update_delay_seconds", 0))
    ready_names = set()
    for version in range(simulation.leader.core.pipeline.steps[-1].version + 1, 21):
        assert ready_names <= run_until_planned(simulation, version).attempt.members.keys()
        ready_names = {
            name
            for name in simulation.schedule.worker_names
            for step in simulation.clients[name].core.steps.values()
            if step.is_acknowledged and step.version >= delayed_version
        }
    finish_simulation(simulation)
    assert list_events(simulation, "probation") == []
    metrics = [c.record.metrics for c in simulation.history.commits[WARMUP_VERSION_COUNT:]]
    assert {m.refused_count for m in metrics} == {0}


@pytest.mark.parametrize("factor", [2, 4, 10])
def test_a_slow_relay_is_bypassed_and_puts_no_worker_on_probation(factor):
    options = {"step_count": 80, "site_upload_seconds": 0.1}
    clean, simulation = start_fleet(**options), start_fleet(**options)
    simulation.clients["relay-0"].interface.slowdown_factor = factor
    seconds = [fmean(finish_simulation(run).list_intervals()) for run in (clean, simulation)]
    assert seconds[0] / seconds[1] >= 0.8
    assert not any(event.startswith("worker") for event in list_events(simulation, "probation"))


def count_coordinator_bytes(**options):
    """Return the payload bytes that coordinators receive for the first versions of a job."""
    simulation = FleetSimulation(FleetModel(worker_count=160, step_count=0, **options))
    frames = record_frames(simulation)
    finish_simulation(simulation)
    return sum(len(frame.payload) for frame in frames if frame.receiver in COORDINATOR_NAMES)


def test_workers_that_share_few_cores_send_the_coordinators_no_more_bytes():
    """Pauses overlap, so a worker runs for exp(-2.7) of the time, as 480 do on 32 cores."""
    clean_bytes = count_coordinator_bytes(paused_share=0)
    for seed, pause_seconds in enumerate([0.02, 0.05, 0.05]):
        options = {"seed": seed, "paused_share": 2.7, "pause_seconds": pause_seconds}
        assert count_coordinator_bytes(**options) < 1.1 * clean_bytes


def test_late_replies_keep_80_percent_of_the_rate_at_four_and_a_half_bits():
    options = {"worker_count": 96, "step_count": 40, "bit_budget": 4.5}
    clean, simulation = start_fleet(**options), start_fleet(late_reply_share=0.125, **options)
    seconds = [fmean(finish_simulation(run).list_intervals()) for run in (clean, simulation)]
    assert seconds[0] / seconds[1] >= 0.8


def test_one_of_twelve_relays_on_a_link_of_a_hundredth_of_the_speed_costs_a_fifth_at_most():
    options = {"step_count": 80, "site_upload_seconds": 0.02}
    clean, simulation = start_fleet(**options), start_fleet(**options)
    simulation.clients["relay-0"].interface.slowdown_factor = 100  # And 100 ms of delay.
    seconds = [fmean(finish_simulation(run).list_intervals()) for run in (clean, simulation)]
    assert seconds[0] / seconds[1] >= 0.8
    assert set(list_probation_names(simulation)) == {"relay-0"}


@pytest.mark.parametrize("group_count", [1, 10])
@pytest.mark.parametrize(
    "lie",
    [
        {},
        {"strategy": "assigned", "target": "fingerprint"},
        {"strategy": "assigned", "target": "message"},
    ],
    ids=["answer_first", "fingerprint", "message"],
)
def test_ten_colluders_among_480_workers_cost_less_than_three_steps(lie, group_count):
    simulation = start_fleet(worker_count=480, step_count=10)
    step = simulation.leader.core.pipeline.steps[-1]
    groups = [simulation.random.sample(g, len(g)) for g in step.attempt.placement.groups]
    names = tuple(groups[index % group_count].pop().name for index in range(10))
    simulation.corrupt_workers(Collude(step=step.version, workers=names, **lie))
    intervals = finish_simulation(simulation).list_intervals()
    assert (get_excluded_names(simulation), list_refusals(simulation)) == (set(names), [])
    assert max(intervals) < 3 * median(intervals)
    assert count_recoveries(simulation, "recomputed_shards") <= 2 * len(names)


@pytest.mark.parametrize("seed", [0, 2])
def test_the_loss_of_an_owner_spends_no_budget_in_the_other_sites(seed):
    simulation = start_fleet(worker_count=96, seed=seed)
    simulation.run_for_seconds(0.041 * seed)
    simulation.cut_off(list_site_names(simulation, "site-1"))
    assert count_recoveries(finish_simulation(simulation), "supplied_bundles") == 0


def test_a_new_leader_gives_workers_the_audits_that_they_have_computed():
    simulation = start_fleet(straggler_share=0, **LARGE_MODEL)
    step = run_until_planned(simulation, WARMUP_VERSION_COUNT + 4)
    simulation.run_until_saved(step.version - 1)
    simulation.cut_off([simulation.leader.name])
    frames = record_frames(simulation)
    simulation.run_until_saved(step.version)
    step_id = simulation.leader.core.pipeline.steps[0].step_id
    reports = [f.message for f in select_frames(frames, Progress) if f.message.step_id == step_id]
    assert fmean(report.is_reused for report in reports) > 0.65  # New audits give 0.4.
