"""A user's model whose result rarely depends on state that the trial does not see."""

from dataclasses import replace

import pytest
from protocol.protocol_fixtures import finish_simulation, get_excluded_names
from simulation.cluster import Simulation
from simulation.schedule import Schedule

from gradcode.testing.faults import Lie

MACHINE = {"CPU model": "a"}  # Only a job with a user's code describes its machine.


@pytest.mark.parametrize("version", [2, Schedule().step_count])
def test_hidden_state_on_the_leader_fails_the_job_and_excludes_no_worker(version):
    simulation, changed_shards = Simulation(Schedule()), []
    simulation.job.machine = MACHINE
    recomputer = simulation.leader.core._recomputer
    compute_shard = recomputer._compute_shard

    def compute_with_state(context, shard, weights):
        result, seconds = compute_shard(context, shard, weights)
        if context.version == version and not changed_shards:
            changed_shards.append(shard)
            result = replace(result, loss=result.loss + 1)
        return result, seconds

    recomputer._compute_shard = compute_with_state
    simulation.run_until()
    assert get_excluded_names(simulation) == set()
    assert simulation.record.state == "failed"
    assert len(simulation.history.commits) >= version == simulation.record.invalid_version
    assert f"shard {changed_shards[0]} of version {version}: two" in simulation.record.message


def test_a_liar_is_excluded_after_two_equal_computations():
    simulation = Simulation(Schedule(behaviors=(Lie(step=1, workers=("worker-0",)),)))
    simulation.job.machine = MACHINE
    assert get_excluded_names(finish_simulation(simulation)) == {"worker-0"}


@pytest.mark.parametrize("state", ["deadline", "stopped"])
def test_hidden_state_fails_a_job_that_is_already_ending(state):
    """Only the second computation differs, and its attempt is not saved."""
    simulation = Simulation(Schedule(behaviors=(Lie(step=0, workers=("worker-0",)),)))
    simulation.job.machine, core = MACHINE, simulation.leader.core
    judge_case = core._disputes._judge_case

    def end_job_and_judge_case(case, results, repeated):
        core.pipeline.end_job(state, "the test ends it")
        changed = {shard: replace(item, loss=item.loss + 1) for shard, item in repeated.items()}
        case.dispute.saved_summary = None
        judge_case(case, results, changed)

    core._disputes._judge_case = end_job_and_judge_case
    simulation.run_until()
    assert (simulation.record.state, simulation.record.invalid_version) == ("failed", None)
    assert "hidden state" in simulation.record.message
