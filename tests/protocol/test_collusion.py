"""Coalitions of more than max_liars workers against the audit."""

from dataclasses import replace
from functools import partial
from math import sqrt

import pytest
from protocol.protocol_fixtures import finish_simulation, get_excluded_names, list_events
from simulation.cluster import Simulation
from simulation.forgery import (
    SingleShardColluder,
    create_coalition_simulation,
    measure_forgery_rate,
    run_attack,
)
from simulation.promises import find_forged_version
from simulation.schedule import Fault, Schedule

from gradcode.planning.collusion import compute_collusion_risk
from gradcode.protocol.messages import LEADER, Progress, Ready
from gradcode.schema.config import CodingConfig
from gradcode.testing.faults import Collude

SMALL_GROUPS = Schedule(
    coding=CodingConfig(max_stragglers=1, max_liars=1),
    shards_per_group=6,
    segment_count=1,
    step_count=40,
    liar_compute_factor=0.3,
)
ONE_GROUP = replace(SMALL_GROUPS, group_size=10)
FLEETS = {
    "one group": (ONE_GROUP, [[10]], 5),
    "two audits": (replace(ONE_GROUP, coding=CodingConfig(1, 1, audits=2)), [[10]], 6),
    "three groups": (replace(SMALL_GROUPS, group_count=3, group_size=5), [[5, 5, 5]], 6),
    "two sites": (
        replace(SMALL_GROUPS, group_count=4, group_size=5, site_count=2),
        [[5, 5], [5, 5]],
        6,
    ),
}


def check_forgery_rate(fleet, run_count):
    schedule, sites, colluder_count = FLEETS[fleet]
    risk = compute_collusion_risk(sites, colluder_count, 1, schedule.coding.audits).random_placement
    rate = measure_forgery_rate(schedule, colluder_count, run_count)
    assert rate == pytest.approx(risk, abs=3 * sqrt(risk * (1 - risk) / run_count))


def test_the_forgery_rate_agrees_with_the_plan():
    check_forgery_rate("one group", 40)


@pytest.mark.long
@pytest.mark.parametrize("fleet", FLEETS)
def test_the_forgery_rate_agrees_with_the_plan_in_many_runs(fleet):
    check_forgery_rate(fleet, 300)


def test_abandoning_a_forgery_lowers_the_rate():
    assert measure_forgery_rate(ONE_GROUP, 5, 12, abandon=True) < 0.2


class SparseColluder(SingleShardColluder):
    """Leaves the pipeline empty between forgeries, so that one failover hits only one."""

    def _is_forgeable(self, step, lie, shard):
        return step.plan.version % 4 == 2 and super()._is_forgeable(step, lie, shard)


def run_attack_with_failovers(seed, core_type=SparseColluder):
    """The leader dies whenever the first draw for a forged shard is an honest auditor."""
    simulation = create_coalition_simulation(replace(ONE_GROUP, seed=seed), 5, False, core_type)
    history, record_send, versions = simulation.history, simulation.history.record_send, set()

    def crash_on_honest_draw(sender, receiver, message, payload):
        record_send(sender, receiver, message, payload)
        if getattr(message, "is_audit", False) and receiver.name not in simulation.liar_names:
            version = history.plans[message.step_id].version
            is_forged = simulation.channel.get_value(message.key.hex()) == str(message.shards[0])
            if is_forged and version not in versions:
                versions.add(version)
                failover = Fault("failover", version, "audit", seconds=0.3)
                simulation.clock.call_later(0, partial(simulation.inject_fault, failover))

    history.record_send = crash_on_honest_draw
    return run_attack(simulation)


@pytest.mark.long
def test_a_failover_gives_no_free_redraw():
    """A redraw must pass the resumed audit, which exposes the vouchers like the first."""
    first_risk, total_risk = 3 / 8, compute_collusion_risk([[10]], 5, 1, 1).random_placement
    bound = total_risk + (1 - total_risk) * first_risk
    assert sum(map(run_attack_with_failovers, range(300))) / 300 < bound


def test_without_audits_a_coalition_gets_a_forgery_saved():
    schedule = replace(ONE_GROUP, coding=CodingConfig(1, 1, audits=0))
    assert measure_forgery_rate(schedule, 5, 5) == 1


def run_until_honest_auditor(simulation):
    """Return the process that has been asked to audit the forged shard."""

    def find_auditor():
        for name, step_id, _, shards in simulation.history.requests:
            target = simulation.channel.get_value(f"{step_id.hex()}-target")
            is_audit = simulation.history.requests[name, step_id, _, shards].is_audit
            if is_audit and str(shards[0]) == target:
                return simulation.clients[name]
        return None

    simulation.run_until(find_auditor)
    return find_auditor()


class OneAttemptColluder(SingleShardColluder):
    """After its first forgery, the coalition is honest: only that audit can expose it."""

    def _is_forgeable(self, step, lie, shard):
        channel, step_id = self.effects.channel, step.plan.step_id.hex()
        return (
            channel.get_value("attempt") in (None, step_id)
            and super()._is_forgeable(step, lie, shard)
            and channel.propose_value("attempt", step_id) == step_id
        )


def create_pair_simulation(seed, **options):
    """Two colluders can vouch, but have no accomplice who could be the auditor."""
    schedule = replace(ONE_GROUP, seed=seed, group_size=5, step_count=8, **options)
    return create_coalition_simulation(schedule, 2, core_type=OneAttemptColluder)


@pytest.mark.parametrize("failover_count", [1, 2])
@pytest.mark.parametrize("seed", range(4))
def test_a_failover_does_not_cancel_an_audit(seed, failover_count):
    simulation = create_pair_simulation(seed)
    run_until_honest_auditor(simulation)
    for _ in range(failover_count):
        simulation.history.requests.clear()
        simulation.inject_fault(Fault("failover", 0, "audit", seconds=0.5))
        simulation.run_until(lambda: any(r.is_audit for r in simulation.history.requests.values()))
    finish_simulation(simulation)
    assert len(simulation.leaders) == 1 + failover_count
    assert get_excluded_names(simulation) == simulation.liar_names


@pytest.mark.parametrize("seed", range(4))
def test_abandoning_a_forgery_does_not_cancel_an_audit(seed):
    schedule = replace(ONE_GROUP, seed=seed, group_size=5, step_count=8)
    simulation = create_coalition_simulation(schedule, 2, True, OneAttemptColluder)
    assert get_excluded_names(finish_simulation(simulation)) == simulation.liar_names


def start_late_dissent(first_version=2, **options):
    """Delay an honest auditor until an accomplice has replaced it and approved a forgery."""
    for seed in range(100):
        schedule = replace(ONE_GROUP, seed=seed, step_count=12, **options)
        simulation = create_coalition_simulation(
            schedule, 7, False, OneAttemptColluder, first_version
        )
        auditor = run_until_honest_auditor(simulation)
        if auditor is None or auditor.name in simulation.liar_names:
            continue
        step_id = bytes.fromhex(simulation.channel.get_value("attempt"))
        step = simulation.leader.core.pipeline.steps_by_id[step_id]
        held_frames = []
        auditor.send = lambda *frame, frames=held_frames: frames.append(frame)
        simulation.run_until(lambda step=step: step.is_verified or step.rejected_count)
        if step.is_verified and step.version == first_version:

            def release_frames(auditor=auditor, frames=held_frames):
                del auditor.send
                for frame in frames:
                    auditor.send(*frame)

            return simulation, step, release_frames
    raise AssertionError("no seed lets an accomplice replace an honest auditor")


def test_dissent_after_the_save_halts_the_job():
    simulation, step, release_frames = start_late_dissent()
    simulation.run_until(lambda: len(simulation.history.commits) >= step.version)
    release_frames()
    finish_simulation(simulation)
    assert simulation.record.state == "failed"
    assert simulation.record.invalid_version == find_forged_version(simulation) == step.version
    assert len(get_excluded_names(simulation)) == 3


def test_dissent_after_the_audit_and_before_the_save_refuses_the_step():
    # Slow writes keep a verified step unsaved while workers forget it.
    simulation, step, release_frames = start_late_dissent(3, write_seconds=3.0)
    step_id = step.attempt.plan.step_id
    pipeline = simulation.leader.core.pipeline
    simulation.run_until(lambda: step_id not in pipeline.steps[-1].attempt.plan.live_steps)
    release_frames()
    finish_simulation(simulation)
    assert simulation.record.state == "finished"
    assert len(get_excluded_names(simulation)) == 3
    assert not [m for m in list_events(simulation, "refusal") if "no phase" in m]


def test_a_coalition_that_answers_before_anyone_is_ready_does_not_audit_itself():
    """Seven of ten workers forge all 16 shards, so an honest auditor is all but certain."""
    forged_count = 0
    for seed in range(10):
        names = tuple(ONE_GROUP.worker_names[:7])
        schedule = replace(
            ONE_GROUP,
            seed=seed,
            step_count=3,
            shards_per_group=16,
            download_seconds=0.1,
            liar_compute_factor=0.001,
            behaviors=(Collude(step=1, workers=names),),
        )
        forged_count += find_forged_version(finish_simulation(Simulation(schedule))) is not None
    assert forged_count == 0


@pytest.mark.parametrize("seconds", [1e-9, 80_000.0])
def test_one_worker_cannot_move_the_timeouts(seconds):
    simulation = Simulation(replace(ONE_GROUP, segment_count=64, shards_per_group=2))
    simulation.run_until(lambda: simulation.history.commits)
    step_id = simulation.leader.core.pipeline.steps[-1].attempt.plan.step_id
    worker, timings = simulation.clients["worker-0"], simulation.leader.core.fleet.timings
    worker.send(LEADER, Ready(step_id, 0))
    for index in range(500):
        worker.send(LEADER, Progress(step_id, index % 2, seconds, 0.0))
    deadline = simulation.clock.now + 0.03
    simulation.run_until(lambda: simulation.clock.now > deadline)
    assert timings.shard.upper_quartile == pytest.approx(ONE_GROUP.shard_seconds, rel=0.2)


def test_the_earliest_version_that_late_dissent_proves_wrong_is_recorded():
    simulation = Simulation(replace(ONE_GROUP, step_count=6))
    pipeline = simulation.leader.core.pipeline
    simulation.run_until(lambda: pipeline.saved.state.version == 3 and pipeline._is_committing)
    for version in (3, 2, 3):
        pipeline.end_job("failed", f"version {version} is wrong", version)
    simulation.run_until()
    assert simulation.record.invalid_version == 2
