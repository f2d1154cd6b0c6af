"""The known slow schedules. `make search-slowdown` looks for slower ones."""

import pytest
from protocol.protocol_fixtures import count_recoveries, list_events
from simulation.adversary.search import MAX_SLOWDOWN, score_strategy
from simulation.adversary.slowdown import STARTING_STRATEGIES, Scenario, SlowdownSimulation


@pytest.mark.long
@pytest.mark.parametrize("name", STARTING_STRATEGIES)
def test_a_known_attack_cannot_keep_the_steps_slow(name):
    assert score_strategy(Scenario(step_count=80), STARTING_STRATEGIES[name]) <= MAX_SLOWDOWN


def test_a_download_that_outlasts_an_audit_makes_no_worker_late():
    simulation = SlowdownSimulation(Scenario(profile="200M", step_count=0), None)
    simulation.run_until()
    assert simulation.record.state == "finished"
    assert count_recoveries(simulation, "late_attestations") == 0
    assert list_events(simulation, "slow") == list_events(simulation, "probation") == []


@pytest.mark.long
def test_groups_that_take_turns_cannot_keep_the_steps_of_a_large_fleet_slow():
    scenario = Scenario(worker_count=240, step_count=20)
    assert score_strategy(scenario, STARTING_STRATEGIES["groups_take_turns"]) <= MAX_SLOWDOWN
