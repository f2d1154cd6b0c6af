"""A verdict invalidates the attempt that it contradicts, and no other, across failovers."""

from dataclasses import replace

import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    fail_over,
    finish_simulation,
    hold_attestations,
    list_refusals,
)
from simulation.cluster import Simulation
from simulation.promises import find_forged_version

from gradcode.schema.config import CodingConfig

CODING = CodingConfig(audits=0, trusted_audits=False)
SCHEDULE = replace(ONE_GROUP, coding=CODING, group_size=8, step_count=4)


def start_false_loss():
    """All workers but worker-0 sign a false loss in the first attempt at version 2.

    Return the simulation, and a function that sends the attestations of worker-0.
    """
    simulation, step_ids = Simulation(SCHEDULE), []
    simulation.liar_names.update(SCHEDULE.worker_names[1:])
    for name in simulation.liar_names:
        core = simulation.clients[name].core

        def summarize_shard(step, key, shard, result, summarize=core.summarize_shard):
            step_ids.extend([step.plan.step_id] if step.version == 2 else [])
            is_false = step.plan.step_id in step_ids[:1]
            return summarize(step, key, shard, replace(result, loss=0.0) if is_false else result)

        core.summarize_shard = summarize_shard
    return simulation, hold_attestations(simulation.clients["worker-0"])


def hold_verdicts(simulation):
    """Return a function that lets the current leader judge its disputes again."""
    disputes = simulation.leader.core._disputes
    disputes._judge_case = lambda *_: None
    return lambda: delattr(disputes, "_judge_case")


def run_until_save_is_due():
    """Return a simulation that has stored a dispute with the saved_summary of version 2.

    The save of that attempt never starts. Also return the function of hold_verdicts.
    """
    simulation, release_frames = start_false_loss()
    pipeline, release_verdicts = simulation.leader.core.pipeline, hold_verdicts(simulation)
    save_step, due_steps = pipeline._save_step, []

    def save_other_step(step):
        if step.version == 2 and not due_steps:
            due_steps.append(step)
        if step not in due_steps:
            save_step(step)

    pipeline._save_step = save_other_step
    simulation.run_until(lambda: due_steps)
    release_frames()
    simulation.run_for_seconds(1)
    cases = simulation.leader.core._disputes._cases.values()
    assert any(case.dispute.saved_summary for case in cases)
    return simulation, release_verdicts


@pytest.mark.parametrize("cause", ["refusal", "failover"])
def test_a_verdict_on_an_unsaved_attempt_does_not_invalidate_the_next_attempt(cause):
    simulation, release_verdicts = run_until_save_is_due()
    if cause == "refusal":
        pipeline = simulation.leader.core.pipeline
        pipeline._refuse_step(pipeline.steps[0], "the test refuses it")
    else:
        fail_over(simulation)
        release_verdicts = hold_verdicts(simulation)
    simulation.run_until_saved(2)
    release_verdicts()
    finish_simulation(simulation)
    assert (simulation.record.state, find_forged_version(simulation)) == ("finished", None)


def test_a_verdict_that_awaits_its_write_does_not_invalidate_the_next_attempt():
    simulation, release_verdicts = run_until_save_is_due()
    control = simulation.leader.control
    control.pending_blob, control._is_writing = b"earlier evidence", True
    release_verdicts()
    simulation.run_until_saved(2)
    assert "a late conflict" in list_refusals(simulation)[0]
    assert simulation.leader.core._disputes.verdicts
    control._is_writing = False
    control.update()
    finish_simulation(simulation)
    assert (simulation.record.state, find_forged_version(simulation)) == ("finished", None)


@pytest.mark.parametrize("seconds", [0, 1])
def test_a_version_stays_invalid_if_the_leader_crashes_before_the_job_ends(seconds):
    """The job's end waits for another dispute, and the crash comes `seconds` after the verdict."""
    simulation, release_frames = start_false_loss()
    core = simulation.leader.core
    core._disputes.has_open_case = lambda saved_version: True
    release_verdicts = hold_verdicts(simulation)
    simulation.run_until_saved(2)
    release_frames()
    simulation.run_for_seconds(0.1)
    release_verdicts()
    simulation.run_until(lambda: core.pipeline.is_ending)
    simulation.run_for_seconds(seconds)
    fail_over(simulation)
    simulation.run_until()
    assert simulation.record.state == "failed"
    assert simulation.record.invalid_version == find_forged_version(simulation) == 2
