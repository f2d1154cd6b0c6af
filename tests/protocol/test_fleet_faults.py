"""Faults of many nodes at once, in virtual time on unequal machines."""

from statistics import fmean

import pytest
from protocol.protocol_fixtures import count_recoveries, finish_simulation, list_events
from simulation.fleet import WARMUP_VERSION_COUNT, FleetModel, FleetSimulation

pytestmark = pytest.mark.long
LARGE_MODEL = {
    "shard_seconds": 0.7,
    "download_seconds": 0.8,
    "upload_seconds": 0.4,
    "site_upload_seconds": 0.8,
    "sum_seconds": 0.3,
    "write_seconds": 0.6,
    "relays_per_site": 5,
}


def start_fleet(**options):
    simulation = FleetSimulation(FleetModel(**{"worker_count": 48, "step_count": 6} | options))
    simulation.run_until_saved(WARMUP_VERSION_COUNT)
    return simulation


def list_site_names(simulation, site):
    return [name for name, client in simulation.clients.items() if client.identity.site == site]


@pytest.mark.parametrize("includes_leader", [True, False])
@pytest.mark.parametrize(
    ("options", "max_seconds"),
    [({"worker_count": 480}, 3.5), ({}, 3.5), (LARGE_MODEL, 15)],
    ids=["480", "48", "200M"],
)
def test_the_loss_of_a_site_costs_one_short_interval(options, max_seconds, includes_leader):
    simulation = start_fleet(**options)
    site = simulation.leader.identity.site if includes_leader else "site-0"
    simulation.cut_off(list_site_names(simulation, site), includes_leader)
    finish_simulation(simulation)
    assert max(simulation.list_intervals()) < max_seconds


@pytest.mark.parametrize(("options", "max_seconds"), [({}, 3.5), (LARGE_MODEL, 15)])
def test_the_loss_of_40_percent_of_a_site_and_its_relays_is_as_short(options, max_seconds):
    simulation = start_fleet(worker_count=96, **options)
    names = [name for name in list_site_names(simulation, "site-0") if "dispatcher" not in name]
    simulation.cut_off(names[::5] + names[1::5], includes_leader=False)
    finish_simulation(simulation)
    assert max(simulation.list_intervals()) < max_seconds


@pytest.mark.parametrize("factor", [8, 30, 60])
def test_a_slow_update_causes_no_refusal_and_leaves_no_worker_out(factor):
    simulation = start_fleet(worker_count=160, step_count=12)
    steps = simulation.leader.core.pipeline.steps
    version = steps[-1].version + 1
    simulation.run_until(lambda: steps[-1].version == version)
    simulation.download_factor = factor
    simulation.clock.call_later(0.1, lambda: setattr(simulation, "download_factor", 1))
    finish_simulation(simulation)
    assert list_events(simulation, "probation") == []
    metrics = [c.record.metrics for c in simulation.history.commits[WARMUP_VERSION_COUNT:]]
    assert {(m.worker_count, m.refused_count) for m in metrics} == {(160, 0)}
    assert count_recoveries(simulation, "terminal") == 0


@pytest.mark.parametrize("factor", [2, 4, 10])
def test_a_slow_relay_is_bypassed_and_puts_no_worker_on_probation(factor):
    options = {"step_count": 80, "site_upload_seconds": 0.1}
    clean, simulation = start_fleet(**options), start_fleet(**options)
    simulation.clients["relay-0"].latency_factor = factor
    seconds = [fmean(finish_simulation(run).list_intervals()) for run in (clean, simulation)]
    assert seconds[0] / seconds[1] >= 0.8
    assert not any(event.startswith("worker") for event in list_events(simulation, "probation"))


def test_late_replies_keep_80_percent_of_the_rate_at_four_and_a_half_bits():
    options = {"worker_count": 96, "step_count": 40, "bit_budget": 4.5}
    clean, simulation = start_fleet(**options), start_fleet(late_reply_share=0.125, **options)
    seconds = [fmean(finish_simulation(run).list_intervals()) for run in (clean, simulation)]
    assert seconds[0] / seconds[1] >= 0.8
