"""Exclusions that are missing or unjust. None of them leads to a wrong saved step."""

from dataclasses import replace

import pytest
from protocol.protocol_fixtures import ONE_GROUP, get_excluded_names
from simulation.cluster import Simulation

from gradcode.protocol.evidence.machines import Machines
from gradcode.testing.faults import Lie


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a worker's description of its machine is not verifiable",
)
def test_a_liar_that_names_another_machine_is_excluded_as_a_liar():
    lie = Lie(step=1, workers=("worker-0",))
    simulation = Simulation(replace(ONE_GROUP, behaviors=(lie,)))
    simulation.leader.core._machines = Machines({"CPU model": "that of the leader"})
    simulation.run_until()
    assert simulation.storage.control.exclusions["worker-0"].state == "excluded"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="hidden state on a worker looks like a lie"
)
def test_rare_hidden_state_of_a_model_excludes_no_worker():
    simulation = Simulation(ONE_GROUP)
    simulation.job.machine = {"CPU model": "a"}
    compute_shard, call_count = simulation.job.compute_shard, 0

    def compute_with_call_count(*arguments):
        nonlocal call_count
        call_count += 1
        result = compute_shard(*arguments)
        return replace(result, loss=result.loss + (call_count % 50 == 0))

    simulation.job.compute_shard = compute_with_call_count
    simulation.run_until()
    assert get_excluded_names(simulation) == set()
