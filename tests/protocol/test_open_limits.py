"""Faults that cost more than they should. None of them leads to a wrong saved step."""

from dataclasses import replace
from functools import partial

import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    WITH_RELAYS,
    fail_over,
    finish_simulation,
    get_excluded_names,
    hold_attestations,
    list_probation_names,
    measure_step_seconds,
)
from protocol.test_collusion import add_coalition, start_single_lie
from protocol.test_endless_steps import send_to_leader
from protocol.test_evidence import LIAR, LIE_VERSION, start_lie
from simulation.adversary.search import MAX_SLOWDOWN, score_strategy
from simulation.adversary.slowdown import Scenario, Strategy
from simulation.cluster import Simulation
from simulation.promises import list_violations

from gradcode.protocol.evidence.disputes import NOTE_KEY
from gradcode.schema.config import CompressionConfig
from gradcode.training.shard import ShardFailure


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def finish_or_fail(simulation):
    """A broken promise raises no AssertionError, so that it is not an expected failure."""
    simulation.run_until()
    if violations := list_violations(simulation):
        pytest.fail(str(violations))
    return simulation


@expect_failure("only the crashed leader had both statements")
def test_a_liar_is_excluded_if_the_leader_crashes_before_its_dispute_is_durable():
    simulation, keys = start_single_lie(), []
    save_note = simulation.leader.save_note

    def drop_dispute(key, *arguments):
        keys.append(key)
        if key != NOTE_KEY:
            save_note(key, *arguments)

    simulation.leader.save_note = drop_dispute
    simulation.run_until(lambda: NOTE_KEY in keys)
    fail_over(simulation)
    assert get_excluded_names(finish_simulation(simulation)) == {"worker-0"}


@pytest.mark.long
@expect_failure("these delays stay within the timeouts")
def test_delays_cannot_keep_the_steps_slow_at_four_and_a_half_bits():
    strategy = Strategy(progress_delay=3, part_delay=2, sum_delay=0.45)
    assert score_strategy(Scenario(bit_budget=4.5, step_count=80), strategy) <= MAX_SLOWDOWN


@expect_failure("no coordinator has the weights of the dispute's parent")
def test_a_late_false_attestation_is_judged_if_its_parent_was_pruned():
    simulation, _ = start_lie(ONE_GROUP, LIE_VERSION + 12, target="fingerprint")
    release_frames = hold_attestations(simulation.clients[LIAR])
    simulation.run_until_saved(LIE_VERSION + 10)
    simulation.leader.load_weights = lambda version, weights_id, callback: (
        simulation.leader.call_later(0.01, lambda: callback(None))
    )
    release_frames()
    simulation.run_until()
    assert get_excluded_names(simulation) == {LIAR}


@expect_failure("each relay is tried, and times out, before the leader decodes")
def test_firewall_between_workers_stalls_no_step():
    schedule = replace(ONE_GROUP, has_hosted_relays=True, segment_count=4, step_count=10)
    simulation = Simulation(schedule)
    simulation.run_until_saved(5)
    step_seconds = measure_step_seconds(simulation, 1)
    for worker in map(simulation.clients.__getitem__, schedule.worker_names):
        worker.send = partial(send_to_leader, worker.send)
    assert measure_step_seconds(finish_or_fail(simulation), 6) < MAX_SLOWDOWN * step_seconds


@expect_failure("the relay stays within the slack of its deadline")
def test_relay_that_is_late_by_half_a_step_costs_no_speed():
    times = {"latency_seconds": 0.0005, "transfer_seconds": 0.001, "write_seconds": 0.002}
    simulation = Simulation(replace(WITH_RELAYS, shard_seconds=0.01, step_count=30, **times))
    simulation.run_until_saved(12)
    step_seconds, draw_latency = measure_step_seconds(simulation, 4), simulation.draw_latency
    simulation.draw_latency = lambda sender, *frame: (
        draw_latency(sender, *frame) + (sender.name == "relay-0") * step_seconds / 2
    )
    assert measure_step_seconds(finish_or_fail(simulation), 20) < 1.2 * step_seconds


@expect_failure("a report that the leader's cache refutes resembles a refusal to work")
def test_outage_penalizes_no_worker_if_the_leader_has_cached_every_batch():
    simulation = Simulation(replace(ONE_GROUP, group_size=7, shards_per_group=2))
    simulation.run_until_saved(1)
    for name in simulation.schedule.worker_names[:4]:
        simulation.clients[name].core.compute_shard = lambda *_: ShardFailure("unavailable", "503")
    assert list_probation_names(finish_or_fail(simulation)) == []


@expect_failure("the spike stays in the reference, so honest sums are too far from it to decode")
def test_workers_of_a_diana_job_supply_the_bundles_again_after_a_spike():
    compression, amplitudes = CompressionConfig(reference="diana"), {(4, 0): 3000.0}
    schedule = replace(ONE_GROUP, compression=compression, amplitudes=amplitudes, step_count=7)
    metrics = finish_or_fail(Simulation(schedule)).history.commits[-1].record.metrics
    assert "supplied_bundles" not in metrics.event_counts


@expect_failure("the first forged version excludes only two of the ten")
def test_ten_colluders_that_forge_only_their_messages_slow_at_most_one_version():
    schedule, names = replace(ONE_GROUP, seed=1, step_count=6), ONE_GROUP.worker_names[:10]
    schedule = add_coalition(schedule, names, strategy="assigned", target="message")
    commits = finish_or_fail(Simulation(schedule)).history.commits
    assert sum("supplied_bundles" in commit.record.metrics.event_counts for commit in commits) <= 1
