"""What one bad machine says excludes no other, delays nothing and excuses nobody."""

from collections import Counter
from dataclasses import replace

import msgspec
import numpy as np
import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    WITH_RELAYS,
    WORKER_AUDITS,
    count_recoveries,
    fail_over,
    finish_simulation,
    get_excluded_names,
    list_probation_names,
    list_refusals,
    record_frames,
    record_offenses,
    run_until_planned,
    select_frames,
)
from simulation.adversary.attack import Attack
from simulation.adversary.checker import list_violations
from simulation.adversary.forgery import ForgerySimulation
from simulation.adversary.tactics import WRONG_PARTS, Tactic
from simulation.cluster import Simulation
from simulation.promises import describe_wait

from gradcode.coding.byte_code import decode_bytes
from gradcode.common.hashing import compute_short_digest
from gradcode.compression.packing import strip_padding
from gradcode.protocol.health.probation import Offense
from gradcode.protocol.messages import (
    LEADER,
    MAX_UNSAVED_STEPS,
    Accusation,
    Drain,
    Part,
    Progress,
    Ready,
    SignedPart,
    SyncRequest,
)
from gradcode.protocol.parts import encode_part
from gradcode.protocol.statements import encode_part_statement
from gradcode.schema.config import CodingConfig
from gradcode.testing.faults import RelayFault
from gradcode.training.shard import ShardFailure

HOSTED = replace(ONE_GROUP, segment_count=4, has_hosted_relays=True, step_count=6)


def test_wrong_parts_under_a_second_key_are_dropped_and_blame_no_relay():
    tactic = replace(WRONG_PARTS, signs_parts_with_second_key=True)
    simulation = ForgerySimulation(
        Attack(HOSTED, (tactic,), colluder_count=1, withholds_forever=True)
    )
    offenses = record_offenses(simulation)
    simulation.run_until()
    assert list(list_violations(simulation, simulation.evidence)) == []
    assert simulation.liar_names == set(simulation.colluder_names) >= set(offenses)
    assert (get_excluded_names(simulation), count_recoveries(simulation, "corrections")) == (
        set(),
        0,
    )


def test_a_worker_that_changes_its_key_within_a_step_excludes_nobody_else():
    tactic = replace(WRONG_PARTS, trigger="encode", interruption="replace_keys")
    simulation = ForgerySimulation(Attack(HOSTED, (tactic,), colluder_count=1))
    simulation.run_until()
    assert list(list_violations(simulation, simulation.evidence)) == []
    assert get_excluded_names(simulation) <= set(simulation.colluder_names)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_relay_that_repeats_its_traces_after_a_failover_does_not_delay_the_end(is_stopped):
    lie = RelayFault(step=1, until_step=2, relays=("relay-0",), behavior="wrong_sum")
    simulation = Simulation(replace(WITH_RELAYS, behaviors=(lie,)))
    frames = record_frames(simulation)
    simulation.run_until_saved(2)
    accusations = select_frames(frames, Accusation)
    assert any(frame.message.traced_lane is not None for frame in accusations)
    fail_over(simulation)

    def repeat_accusations():
        for sender, _, message, _ in accusations:
            simulation.clients[sender].send(LEADER, message)
            for step in simulation.leader.core.pipeline.steps:
                relabeled = msgspec.structs.replace(message, step_id=step.step_id)
                simulation.clients[sender].send(LEADER, relabeled)
        simulation.clock.call_later(0.05, repeat_accusations)

    repeat_accusations()
    if is_stopped:
        simulation.run_until_saved(3)
        simulation.leader.core.pipeline.end_job("stopped", "")
    simulation.run_for_seconds(3)
    assert simulation.record.state == ("stopped" if is_stopped else "finished")


@pytest.mark.parametrize("count", [1, 9, 10])
def test_false_reports_of_an_outage_are_penalized_and_blame_no_store(count):
    simulation = Simulation(replace(ONE_GROUP, step_count=8))
    names, activities = ONE_GROUP.worker_names[:count], set()
    for name in names:
        simulation.clients[name].core.compute_shard = lambda *_: ShardFailure("unavailable", "503")
    simulation.run_until(lambda: activities.add(describe_wait(simulation)))
    assert set(list_probation_names(finish_simulation(simulation))) == set(names)
    assert not any("store" in activity for activity in activities)
    assert list_refusals(simulation) == []


@pytest.mark.parametrize("relay_fault", ["false_parity", "unsigned_parity"])
def test_relays_that_accuse_right_parts_and_pause_their_heartbeats_gain_nothing(relay_fault):
    schedule = replace(WITH_RELAYS, step_count=8)
    tactic = Tactic(relay_fault=relay_fault, interruption="stop_heartbeats")
    simulation = ForgerySimulation(Attack(schedule, (tactic,), colluder_count=1, seconds=99))
    simulation.run_until()
    assert list(list_violations(simulation, simulation.evidence)) == []
    is_signed, fleet = relay_fault == "false_parity", simulation.leader.core.fleet
    for name in schedule.relay_names if is_signed else ():
        probation = fleet.policy.find_probation(name, simulation.clock.now)
        assert probation.reason == Offense.FALSE_ACCUSATION.value[0]
    assert count_recoveries(simulation, "parity_errors") <= is_signed * 2 * schedule.relay_count


def sign_part(worker, step, bundle, segments, shards, is_true=True):
    """Return a part that no order asked for. A false one has one wrong bit, and still unpacks."""
    spec, layout = worker.simulation.spec, worker.simulation.job.layout
    header = Part(step.step_id, bundle.bounds, 7, (segments.start, segments.stop), (), b"")
    payload, other = (bytes(encode_part(spec, layout, shards, n, segments)) for n in (7, 0))
    for offset in () if is_true else range(len(payload)):
        forged = payload[:offset] + bytes([payload[offset] ^ 1]) + payload[offset + 1 :]
        unpacked = strip_padding(
            decode_bytes({7: forged, 0: other}), layout.get_length(segments), 1
        )
        if offset > 1 and unpacked is not None:
            payload = forged
            break
    statement = encode_part_statement(header, compute_short_digest(payload))
    return msgspec.structs.replace(header, signature=worker.sign(statement)), payload


def compute_bundle(simulation, step, bundle):
    context, job = step.attempt.plan.context, simulation.job
    simulation.run_until(lambda: context.parent_id in simulation.weights)
    weights, scales = simulation.weights[context.parent_id], np.frombuffer(context.scales, "f4")
    return [job.compute_shard(weights, step.version, n, scales).quantized for n in bundle.shards]


@pytest.mark.parametrize("relay_count", [0, 4])
@pytest.mark.parametrize("joins_later", [False, True])
def test_a_worker_outside_the_step_that_sends_wrong_parts_and_leaves_is_excluded(
    relay_count, joins_later
):
    """With joins_later, only the roster of the next step has its key."""
    simulation = Simulation(replace(WITH_RELAYS, relay_count=relay_count, step_count=6))
    simulation.run_until_saved(1)
    worker, core = simulation.clients["worker-0"], simulation.leader.core
    simulation.liar_names.add(worker.name)
    worker.filters.append(lambda message: isinstance(message, Ready | Progress))
    core.handle_message(worker.name, SyncRequest(()))
    core.fleet.workers[worker.name].is_compatible = not joins_later
    step = run_until_planned(simulation, 4)
    assert worker.name not in step.attempt.members
    bundle = step.attempt.placement.list_bundles()[0]
    if joins_later:  # The other senders' parts make way for its own.
        core.fleet.workers[worker.name].is_compatible = True
        run_until_planned(simulation, 5)
        step.senders.ban_senders(bundle, list(step.senders.uploads[bundle].senders)[1:])
        step._reopen_slices(range(len(step.attempt.slices)))
    shards = compute_bundle(simulation, step, bundle)
    for index, segments in enumerate(step.attempt.slices):
        frame = sign_part(worker, step, bundle, segments, shards, is_true=False)
        if relay_count:
            worker.send(step.routes.get_relay(0, index), *frame)
        else:
            core.handle_message(worker.name, *frame)
    core.handle_message(worker.name, Drain())
    simulation.run_until(lambda: step.attempt.event_counts["corrections"] > 1)
    assert (step.attempt.event_counts["corrections"], list_probation_names(simulation)) == (1, [])
    assert get_excluded_names(finish_simulation(simulation)) == {worker.name}


def test_a_relay_on_probation_cannot_make_the_leader_recompute_a_bundle_in_every_step():
    simulation = Simulation(replace(HOSTED, step_count=12))
    worker, core = simulation.clients["worker-0"], simulation.leader.core
    encode_slice, relay = worker.core.encode_slice, simulation.clients["worker-0/relay"]

    def accuse_own_part(step, order, segments, shards):
        if leader_step := core.pipeline.find_step(order.step_id):
            bundle = leader_step.senders.by_shard[order.bundle[0]].bundle
            header, payload = sign_part(worker, leader_step, bundle, segments, shards)
            part = SignedPart(worker.name, header, compute_short_digest(payload))
            relay.send(LEADER, Accusation(order.step_id, ((part,),)))
        return encode_slice(step, order, segments, shards)

    worker.core.encode_slice, worker.compute_factor = accuse_own_part, 0.5
    assert set(list_probation_names(finish_simulation(simulation))) == {relay.name}
    assert count_recoveries(simulation, "recomputed_shards") <= MAX_UNSAVED_STEPS


def run_with_invalid_parts(kind, colluder_count):
    """The colluders send the first parts of one bundle, which has one spare sender too few."""
    coding = msgspec.structs.replace(WORKER_AUDITS, spare_senders=colluder_count - 1)
    schedule = replace(WITH_RELAYS, coding=coding, step_count=8, segment_count=8)
    tactics = (Tactic(withheld_parts="all", invalid_part=kind),)
    simulation = ForgerySimulation(
        Attack(schedule, tactics, "", colluder_count, first_version=3, withholds_forever=True)
    )
    simulation.run_until(lambda: list_refusals(simulation))
    assert list_refusals(simulation) == []
    assert list(list_violations(simulation, simulation.evidence)) == []
    assert count_recoveries(simulation, "rerouted_slices") == 0
    return simulation


@pytest.mark.parametrize(
    ("kind", "colluder_count"),
    [("signature", 1), ("size", 1), ("header", 1), ("point", 1), ("point", 2)],
)
def test_unprovable_invalid_parts_delay_three_steps_at_most(kind, colluder_count):
    """Each delay costs one point. With the decay, the third one starts the probation."""
    simulation = run_with_invalid_parts(kind, colluder_count)
    counts = [commit.record.metrics.event_counts for commit in simulation.history.commits]
    assert 1 <= sum("replaced_senders" in count for count in counts) <= 3
    assert sorted(list_probation_names(simulation)) == sorted(simulation.colluder_names)
    assert get_excluded_names(simulation) == set()


@pytest.mark.parametrize("colluder_count", [1, 2])
@pytest.mark.parametrize("kind", ["unequal_size", "undecodable"])
def test_workers_whose_false_parts_block_a_bundle_are_excluded(kind, colluder_count):
    simulation = run_with_invalid_parts(kind, colluder_count)
    assert get_excluded_names(simulation) == set(simulation.colluder_names)
    assert list_probation_names(simulation) == []


def test_a_lying_relay_costs_only_the_first_leader_one_correction():
    lie = RelayFault(step=0, relays=("relay-0",), behavior="wrong_sum")
    simulation = Simulation(replace(WITH_RELAYS, step_count=18, behaviors=(lie,)))
    for version in (6, 12):
        simulation.run_until_saved(version)
        fail_over(simulation)
    records = [commit.record for commit in finish_simulation(simulation).history.commits]
    counts = Counter()
    for record in records:
        counts[record.term] += record.metrics.event_counts.get("corrections", 0)
    assert counts == {1: 1, 2: 0, 3: 0}
    assert list_probation_names(simulation) == ["relay-0"]
    assert list_refusals(simulation) == []


@pytest.mark.parametrize(("fails_on_workers", "state"), [(False, "finished"), (True, "failed")])
def test_an_exception_in_a_trusted_audit_fails_the_job_only_if_workers_have_it(
    fails_on_workers, state
):
    simulation = Simulation(replace(ONE_GROUP, coding=CodingConfig(), step_count=8))
    simulation.run_until_saved(2)
    compute_shard = simulation.job.compute_shard
    simulation.job.compute_shard = lambda *_: ShardFailure("error", "FileNotFoundError")
    for name in () if fails_on_workers else simulation.schedule.worker_names:
        simulation.clients[name].core.compute_shard = lambda step, weights, shard: compute_shard(
            weights, step.version, shard, step.scales
        )
    simulation.run_until()
    assert simulation.record.state == state
    assert list_refusals(simulation) == []


def test_an_outage_penalizes_no_worker_if_the_leader_has_cached_one_batch():
    simulation = Simulation(replace(ONE_GROUP, group_size=7, shards_per_group=2))
    simulation.run_until_saved(1)
    compute_shard, failure = simulation.job.compute_shard, ShardFailure("unavailable", "503")

    def compute_cached_shard(weights, version, shard, scales):
        return compute_shard(weights, version, shard, scales) if shard == 0 else failure

    simulation.job.compute_shard = compute_cached_shard  # Only the leader calls it from here on.
    for name in simulation.schedule.worker_names:
        simulation.clients[name].core.compute_shard = lambda *_: failure
    simulation.run_for_seconds(5)
    if "store" not in describe_wait(simulation):
        pytest.fail("the leader must have the outage too")
    assert list_probation_names(simulation) == []
