"""Exclusions that are missing or unjust. None of them leads to a wrong saved step."""

from dataclasses import replace
from unittest.mock import Mock

import pytest
from protocol.protocol_fixtures import ONE_GROUP, create_identity, get_excluded_names
from simulation.cluster import Simulation

from gradcode.protocol.evidence.disputes import Disputes
from gradcode.protocol.evidence.machines import Machines
from gradcode.protocol.evidence.proofs import AttestedShard
from gradcode.protocol.messages import StepContext
from gradcode.testing.faults import Lie


@pytest.mark.xfail(strict=True, reason="a worker's description of its machine is not verifiable")
def test_a_liar_that_names_another_machine_is_excluded_as_a_liar():
    lie = Lie(step=1, workers=("worker-0",))
    simulation = Simulation(replace(ONE_GROUP, behaviors=(lie,)))
    simulation.leader.core._machines = Machines({"CPU model": "that of the leader"})
    simulation.run_until()
    assert simulation.storage.control.exclusions["worker-0"].state == "excluded"


@pytest.mark.xfail(strict=True, reason="hidden state on a worker looks like a lie")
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


@pytest.mark.xfail(strict=True, reason="an earlier exclusion is taken to explain the conflict")
def test_a_single_signer_that_only_an_excluded_worker_contradicts_is_judged():
    recomputer, context = Mock(), StepContext("job", 1, "parent", b"", b"")
    recomputer.get_results.return_value = None
    disputes = Disputes(Mock(), Mock(), recomputer, "excluded".__eq__, {})
    for name in ("excluded", "liar"):
        statement = AttestedShard(create_identity(name), 0, b"key", (0,), (name.encode(),), b"")
        disputes.add_statements(context, [statement])
    disputes.advance(0, Mock(), are_outcomes_saved=True)
    assert recomputer.get_results.called
