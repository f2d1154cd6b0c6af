"""One fault at a time, and the recovery that it must take."""

from dataclasses import replace
from random import Random
from typing import get_args

import numpy as np
import pytest
from protocol.protocol_fixtures import (
    THREE_SITES,
    WITH_RELAYS,
    WORKER_AUDITS,
    count_recoveries,
    finish_simulation,
    get_excluded_names,
    list_events,
    list_probation_names,
    list_refusals,
    record_offenses,
    run_schedule,
    run_until_planned,
)
from simulation.cluster import Simulation
from simulation.schedule import Fault, Schedule, draw_job

from gradcode.schema.config import CompressionConfig
from gradcode.testing import faults
from gradcode.testing.faults import Collude, Lie, RelayFault, Stop

BASE = Schedule(coding=WORKER_AUDITS)
HOSTED = replace(BASE, has_hosted_relays=True)


def list_groups(schedule):
    """Return the names in each group. Faults do not change the first draw."""
    simulation = Simulation(schedule)
    simulation.run_until(lambda: simulation.history.plans)
    groups = simulation.leader.control.latest.groups
    return [
        tuple(key.partition("/")[2] for key in groups if groups[key] == group)
        for group in range(schedule.group_count)
    ]


@pytest.mark.parametrize(
    "schedule",
    [BASE, WITH_RELAYS, HOSTED, THREE_SITES, replace(BASE, group_count=2)],
)
def test_a_run_without_faults_needs_no_recovery(schedule):
    simulation = Simulation(schedule)
    offenses = record_offenses(simulation)
    assert (list_refusals(finish_simulation(simulation)), offenses) == ([], {})
    for commit in simulation.history.commits:
        assert set(commit.record.metrics.event_counts) == {"copies"}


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
    assert list_refusals(simulation) == []


def test_a_silent_worker_causes_no_refusal_in_a_long_first_step():
    stop = Stop(workers=("worker-0",), phase="compute")
    schedule = replace(BASE, shards_per_group=64, shard_seconds=0.4, step_count=1, segment_count=8)
    assert list_refusals(run_schedule(replace(schedule, behaviors=(stop,)))) == []


def test_a_spike_after_an_idle_segment_is_rescaled():
    amplitudes = {(1, 0): 0.0, (2, 0): 0.0, (3, 0): 0.0, (4, 0): 1e5}
    simulation = run_schedule(replace(BASE, amplitudes=amplitudes))
    refusals = list_events(simulation, "refusal")
    assert any("version 4: shard" in text and "needs larger scales" in text for text in refusals)
    metrics = simulation.history.commits[3].record.metrics
    assert metrics.event_counts["rescalings"] == metrics.refused_count > 0


@pytest.mark.parametrize("amplitude", [float("nan"), 1e35])
def test_a_gradient_without_a_quantized_form_fails_the_job_and_blames_nobody(amplitude):
    simulation = Simulation(replace(BASE, amplitudes={(2, 0): amplitude}))
    simulation.run_until()
    assert (simulation.record.state, len(simulation.history.commits)) == ("failed", 1)
    assert "of version 2" in simulation.record.message
    assert get_excluded_names(simulation) == set()


@pytest.mark.parametrize("target", ["both", "message", "fingerprint"])
def test_max_liars_liars_are_excluded(target):
    lie = Lie(workers=("worker-1", "worker-2"), target=target)
    schedule = replace(BASE, liar_compute_factor=0.8, behaviors=(lie,))
    simulation = run_schedule(schedule)
    assert get_excluded_names(simulation) == {"worker-1", "worker-2"}


@pytest.mark.parametrize("behavior", ["add_prime", "wrong_sum"])
def test_a_lying_relay_loses_its_duty_after_one_correction(behavior):
    lie = RelayFault(relays=("relay-1",), behavior=behavior)
    simulation = run_schedule(replace(WITH_RELAYS, behaviors=(lie,)))
    assert (list_probation_names(simulation), get_excluded_names(simulation)) == (
        ["relay-1"],
        set(),
    )
    assert count_recoveries(simulation, "corrections") == 1


@pytest.mark.parametrize("behavior", ["silent", "withhold_sum", "false_receipts"])
def test_a_withholding_relay_costs_a_resend_and_no_refusal(behavior):
    fault = RelayFault(relays=("relay-1",), behavior=behavior)
    simulation = run_schedule(replace(WITH_RELAYS, coding=WORKER_AUDITS, behaviors=(fault,)))
    assert count_recoveries(simulation, "rerouted_slices") > 0
    assert list_refusals(simulation) == []


def test_a_group_that_leaves_after_the_last_sum_causes_no_refusal():
    schedule = replace(BASE, group_count=2)
    loss = Fault("leave", schedule.step_count, "vouch", list_groups(schedule)[0])
    assert list_refusals(run_schedule(replace(schedule, faults=(loss,)))) == []


def test_standing_orders_need_no_report():
    fault = Fault("withhold", 2, "plan", tuple(BASE.worker_names), 3, message_type="Progress")
    assert list_refusals(run_schedule(replace(BASE, faults=(fault,)))) == []


def test_an_attempt_whose_frames_were_dropped_is_retried():
    fault = Fault("withhold", 2, "plan", tuple(BASE.worker_names), 3, message_type="Progress")
    simulation = run_schedule(replace(BASE, faults=(fault, replace(fault, message_type="Part"))))
    assert "has 0 senders" in list_refusals(simulation)[0]


def test_a_step_whose_attestations_were_dropped_is_recomputed():
    fault = Fault("withhold", 2, "plan", tuple(BASE.worker_names), 3, message_type="Attestation")
    simulation = run_schedule(replace(BASE, faults=(fault,)))
    assert count_recoveries(simulation, "trusted_shards") >= simulation.spec.shard_count
    assert list_refusals(simulation) == []


def test_false_fingerprints_under_a_later_key_are_convicted():
    """The first lie causes a correction; the coalition lies only about later keys."""
    names = tuple(BASE.worker_names[:7])
    behaviors = (
        Lie(workers=("worker-7",), target="message"),
        Collude(workers=names, behavior="off_by_one", target="fingerprint", strategy="assigned"),
    )
    simulation = Simulation(
        replace(BASE, step_count=1, behaviors=behaviors, liar_compute_factor=0.5)
    )
    for name in names:
        core = simulation.clients[name].core

        def summarize_shard(step, key, shard, result, summarize=core.summarize_shard):
            is_honest = simulation.channel.propose_value("key", key.hex()) == key.hex()
            return summarize(step, key, shard, result.quantized.honest if is_honest else result)

        core.summarize_shard = summarize_shard
    simulation.run_until(lambda: len(list_refusals(simulation)) > 3)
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
            return summary[:-12] + b"\xff" * 4 + summary[-8:] if step.version > 1 else summary

        core.summarize_shard = summarize_shard
    finish_simulation(simulation)
    for plan in simulation.history.plans.values():
        simulation.job.numerics.check_scales(np.frombuffer(plan.context.scales, np.float32))


def test_a_reconnection_does_not_renew_the_bit_budget():
    simulation = Simulation(BASE)
    core = simulation.clients["worker-0"].core
    simulation.clients["worker-0"].compute_factor = 0.5
    simulation.run_until(lambda: any(step.sent_bytes > 1000 for step in core.steps.values()))
    step = max(core.steps.values(), key=lambda step: step.sent_bytes)
    core.handle_message(step.plan)
    assert core.steps[step.plan.step_id].sent_bytes >= step.sent_bytes


@pytest.mark.parametrize("message_type", ["Progress", "Ready"])
def test_a_fleet_recovers_after_every_worker_has_seemed_silent(message_type):
    names = tuple(BASE.worker_names)
    withholdings = tuple(
        Fault("withhold", 2, "plan", names, seconds, message_type=name)
        for name, seconds in ((message_type, 20), ("Progress", 10), ("Part", 10))
    )
    assert list_refusals(run_schedule(replace(BASE, faults=withholdings)))


def test_a_drained_worker_costs_no_timeout_and_no_penalty():
    simulation = Simulation(replace(BASE, faults=(Fault("drain", 2, "encode", ("worker-0",)),)))
    offenses = record_offenses(simulation)
    assert len(list_events(finish_simulation(simulation), "drained")) == 1
    assert (list_refusals(simulation), offenses) == ([], {})


def test_the_leader_computes_a_bundle_whose_messages_exceed_the_budget():
    spikes = {(2, segment): 1000.0 for segment in range(BASE.segment_count)}
    simulation = run_schedule(replace(BASE, compression=CompressionConfig(4.2), amplitudes=spikes))
    assert count_recoveries(simulation, "supplied_bundles") > 0


def test_the_bundles_that_the_leader_computes_share_one_term():
    simulation = Simulation(BASE)
    routes = run_until_planned(simulation, 2).routes
    first, second, third, _ = routes.lanes[0].bundles
    for bundle in (first, second, third):
        routes.supply_bundle(bundle)
    assert [lane.list_shards() for lane in routes.lanes] == [[3], [0, 1, 2]]
