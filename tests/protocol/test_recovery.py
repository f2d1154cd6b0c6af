"""One fault at a time, and the recovery that it must take."""

from dataclasses import replace
from random import Random
from typing import get_args

import numpy as np
import pytest
from protocol.protocol_fixtures import (
    count_recoveries,
    finish_simulation,
    get_excluded_names,
    list_events,
    run_schedule,
)
from simulation.cluster import Simulation
from simulation.schedule import Fault, Schedule, draw_job

from gradcode.schema.config import CodingConfig
from gradcode.testing import faults
from gradcode.testing.faults import Collude, Lie, RelayFault, Stop

SCHEDULING_EVENTS = {"copies", "moved_copies", "raced_copies"}
BASE = Schedule(shards_per_group=8)
WITH_RELAYS = replace(BASE, group_count=2, relay_count=3)
ADAPTIVE = BASE.coding
STATIC = CodingConfig(audits=1, schedule="static", trusted_audits=False)


def list_groups(schedule):
    """Return the names in each group. Faults do not change the first draw."""
    simulation = Simulation(schedule)
    simulation.run_until(lambda: simulation.history.plans)
    groups = simulation.storage.control.groups
    return [
        tuple(key.partition("/")[2] for key in groups if groups[key] == group)
        for group in range(schedule.group_count)
    ]


@pytest.mark.parametrize(
    "schedule", [BASE, WITH_RELAYS, replace(BASE, coding=STATIC, group_count=2)]
)
def test_a_run_without_faults_needs_no_recovery(schedule):
    simulation = run_schedule(schedule)
    assert len(simulation.history.plans) == schedule.step_count
    for commit in simulation.history.commits:
        assert set(commit.record.metrics.event_counts) <= SCHEDULING_EVENTS


@pytest.mark.parametrize("seed", range(40))
def test_max_stragglers_silent_workers_per_group_cause_no_refusal(seed):
    random = Random(seed)
    schedule = replace(draw_job(seed, random), amplitudes={}, jitter=0.05, failure_timeout=None)
    straggler_count = schedule.coding.max_stragglers
    least_size = schedule.create_spec().code.terminal_stripe_count + straggler_count
    schedule = replace(schedule, group_size=max(schedule.group_size, least_size))
    step, repeat = random.randrange(2), random.random() < 0.5
    stops = tuple(
        Stop(step=step, workers=(name,), phase=random.choice(get_args(faults.Phase)), repeat=repeat)
        for names in list_groups(schedule)
        for name in random.sample(names, straggler_count)
    )
    simulation = run_schedule(replace(schedule, behaviors=stops))
    assert [commit.record.metrics.refused_count for commit in simulation.history.commits] == (
        [0] * schedule.step_count
    )


def test_a_silent_worker_causes_no_refusal_in_a_long_first_step():
    stop = Stop(workers=("worker-0",), phase="compute")
    schedule = replace(BASE, shards_per_group=64, shard_seconds=0.4, step_count=1, segment_count=8)
    assert len(run_schedule(replace(schedule, behaviors=(stop,))).history.plans) == 1


def test_wraparound_is_repaired_without_a_recomputation():
    simulation = run_schedule(replace(BASE, amplitudes={(3, 1): 30.0}))
    assert count_recoveries(simulation, "repair") == 1
    assert count_recoveries(simulation, "recomputed_shards") == 0


def test_a_spike_after_an_idle_segment_is_rescaled():
    amplitudes = {(1, 0): 0.0, (2, 0): 0.0, (3, 0): 0.0, (4, 0): 1e5}
    simulation = run_schedule(replace(BASE, amplitudes=amplitudes))
    assert "needs larger scales" in list_events(simulation, "refusal")[0]


@pytest.mark.parametrize("amplitude", [float("nan"), 1e35])
def test_a_gradient_without_a_quantized_form_fails_the_job_and_blames_nobody(amplitude):
    simulation = Simulation(replace(BASE, amplitudes={(2, 0): amplitude}))
    simulation.run_until()
    assert (simulation.record.state, len(simulation.history.commits)) == ("failed", 1)
    assert "of version 2" in simulation.record.message
    assert get_excluded_names(simulation) == set()


@pytest.mark.parametrize("coding", [ADAPTIVE, STATIC])
@pytest.mark.parametrize("target", ["both", "message", "fingerprint"])
def test_max_liars_liars_are_excluded(coding, target):
    lie = Lie(workers=("worker-1", "worker-2"), target=target)
    schedule = replace(BASE, coding=coding, liar_compute_factor=0.8, behaviors=(lie,))
    simulation = run_schedule(schedule)
    assert get_excluded_names(simulation) == {"worker-1", "worker-2"}


@pytest.mark.parametrize("behavior", ["add_prime", "wrong_sum"])
def test_a_lying_relay_is_excluded_before_any_repair(behavior):
    lie = RelayFault(relays=("relay-1",), behavior=behavior)
    simulation = run_schedule(replace(WITH_RELAYS, behaviors=(lie,)))
    assert get_excluded_names(simulation) == {"relay-1"}
    assert count_recoveries(simulation, "repair") == 0


@pytest.mark.parametrize("coding", [ADAPTIVE, STATIC])
@pytest.mark.parametrize("behavior", ["silent", "withhold_sum", "false_receipts"])
def test_a_withholding_relay_costs_a_resend_and_no_refusal(coding, behavior):
    fault = RelayFault(relays=("relay-1",), behavior=behavior)
    simulation = run_schedule(replace(WITH_RELAYS, coding=coding, behaviors=(fault,)))
    assert count_recoveries(simulation, "resend") > 0
    assert list_events(simulation, "refusal") == []


def test_a_group_that_leaves_after_the_last_sum_causes_no_refusal():
    schedule = replace(BASE, group_count=2)
    loss = Fault("leave", schedule.step_count, "vouch", list_groups(schedule)[0])
    assert list_events(run_schedule(replace(schedule, faults=(loss,))), "refusal") == []


def test_an_attempt_whose_frames_were_dropped_is_retried():
    fault = Fault("withhold", 2, "plan", tuple(BASE.worker_names), 3, message_type="Progress")
    simulation = run_schedule(replace(BASE, faults=(fault,)))
    assert "no phase has finished" in list_events(simulation, "refusal")[0]


def test_a_step_whose_attestations_were_dropped_is_recomputed():
    fault = Fault("withhold", 2, "plan", tuple(BASE.worker_names), 3, message_type="Attestation")
    simulation = run_schedule(replace(BASE, faults=(fault,)))
    assert count_recoveries(simulation, "trusted_shards") >= simulation.spec.shard_count
    assert list_events(simulation, "refusal") == []


def test_false_fingerprints_of_a_recomputed_group_are_convicted():
    """The first lie gets the group recomputed; the coalition lies only about later keys."""
    names = tuple(BASE.worker_names[:7])
    behaviors = (
        Lie(workers=("worker-7",), behavior="garbage"),
        Collude(workers=names, behavior="off_by_one", target="fingerprint", strategy="assigned"),
    )
    simulation = Simulation(replace(BASE, step_count=1, behaviors=behaviors))
    for name in names:
        core = simulation.clients[name].core

        def summarize_shard(step, key, shard, result, summarize=core.summarize_shard):
            is_honest = simulation.channel.propose_value("key", key.hex()) == key.hex()
            return summarize(step, key, shard, result.quantized.honest if is_honest else result)

        core.summarize_shard = summarize_shard
    simulation.run_until(lambda: len(list_events(simulation, "refusal")) > 3)
    assert simulation.record.state == "finished"
    assert len(get_excluded_names(finish_simulation(simulation))) > 1


def test_attested_energies_that_are_not_finite_never_reach_a_plan():
    names = tuple(BASE.worker_names[:7])
    collusion = Collude(step=1, workers=names, behavior="zero", strategy="answer_first")
    schedule = replace(BASE, step_count=6, write_seconds=2, liar_compute_factor=0.01)
    simulation = Simulation(replace(schedule, behaviors=(collusion,)))
    for name in names:
        core = simulation.clients[name].core

        def summarize_shard(step, *arguments, summarize=core.summarize_shard):
            summary = summarize(step, *arguments)
            return summary[:-12] + b"\xff" * 4 + summary[-8:] if step.plan.version > 1 else summary

        core.summarize_shard = summarize_shard
    finish_simulation(simulation)
    for plan in simulation.history.plans.values():
        simulation.job.numerics.check_scales(np.frombuffer(plan.scales, np.float32))


def test_a_reconnection_does_not_renew_the_bit_budget():
    simulation = Simulation(BASE)
    core = simulation.clients["worker-0"].core
    simulation.run_until(lambda: any(step.sent_bytes > 1000 for step in core.steps.values()))
    (step,) = core.steps.values()
    core.handle_message(step.plan)
    assert core.steps[step.plan.step_id].sent_bytes >= step.sent_bytes
