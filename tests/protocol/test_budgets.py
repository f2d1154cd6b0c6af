"""What a worker and its hosted relay may send in a step, and what is reported of it."""

from collections import Counter
from dataclasses import replace
from functools import partial
from unittest.mock import Mock

import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    WITH_RELAYS,
    SentFrame,
    count_recoveries,
    fail_over,
    finish_simulation,
    list_events,
    list_probation_names,
    list_refusals,
    record_frames,
    record_offenses,
    run_until_planned,
    select_frames,
)
from simulation.cluster import Simulation
from simulation.promises import list_violations

from gradcode.nodes.relay.node import Relay
from gradcode.protocol.leader import routes
from gradcode.protocol.messages import (
    LEADER,
    Attestation,
    Blob,
    BlobRequest,
    BudgetSpent,
    JobOffer,
    JoiningUsage,
    Part,
    Progress,
    SumOrder,
    UpdateSlice,
)
from gradcode.protocol.relay.core import RelayCore
from gradcode.schema.config import CodingConfig, CompressionConfig
from gradcode.transport.frames import get_wire_size

HOSTED = replace(ONE_GROUP, segment_count=16, has_hosted_relays=True, step_count=5)


def count_step_bytes(frames, simulation, version):
    """Return the bytes that each worker and relay has sent for a version."""
    step_id, sizes = simulation.history.commits[version - 1].plan.step_id, Counter()
    for sender, _, message, payload in frames:
        is_update = isinstance(message, UpdateSlice) and message.version == version
        if sender in simulation.clients and (
            is_update or getattr(message, "step_id", b"") == step_id
        ):
            sizes[sender] += get_wire_size(message, len(payload))
    return sizes


def run_hosted_relays(relay_bit_budget):
    compression = CompressionConfig(relay_bit_budget=relay_bit_budget)
    simulation = Simulation(replace(HOSTED, compression=compression))
    frames = record_frames(simulation)
    return finish_simulation(simulation), count_step_bytes(frames, simulation, 4)


def test_the_reported_bits_of_a_machine_include_its_relay():
    simulation, sizes = run_hosted_relays(None)
    bits_per_byte = 8 / simulation.spec.inputs.parameter_count
    metrics, names = simulation.history.commits[3].record.metrics, HOSTED.worker_names
    machine_bytes = max(sizes[name] + sizes[f"{name}/relay"] for name in names)
    assert metrics.machine_bits_max == pytest.approx(bits_per_byte * machine_bytes, rel=0.05)
    assert metrics.bits_max == pytest.approx(bits_per_byte * max(map(sizes.get, names)), rel=0.05)
    assert metrics.machine_bits_max > 1.3 * metrics.bits_max


def test_bits_max_is_the_packed_size_in_a_step_that_is_saved_without_attestations():
    schedule = replace(ONE_GROUP, coding=CodingConfig(), segment_count=4, amplitudes={(2, 0): 40.0})
    simulation = Simulation(schedule)
    frames = record_frames(simulation)

    def drop_attestation(sender, message):
        if isinstance(message, Attestation):  # Its sender counts it.
            frames.append(SentFrame(sender, LEADER, message, b""))
        return isinstance(message, Attestation)

    for name in schedule.worker_names:
        simulation.clients[name].filters.append(partial(drop_attestation, name))
    commits = finish_simulation(simulation).history.commits
    saved_ids = {commit.plan.step_id for commit in commits}
    reports = select_frames(frames, (Progress, Attestation))
    reports = [frame for frame in reports if frame.message.step_id not in saved_ids]
    sizes = count_version_bytes(simulation, select_frames(frames, Part) + reports)
    bits_per_byte = 8 / simulation.spec.inputs.parameter_count
    expected = [
        bits_per_byte * max(sizes[name, version] for name in schedule.worker_names)
        for version in range(1, len(commits) + 1)
    ]
    assert max(expected) > 1.1 * min(expected)
    reported = [commit.record.metrics.bits_max for commit in commits]
    assert reported == pytest.approx(expected, rel=0.02)


@pytest.mark.parametrize(("sent_bytes", "expected"), [(1000, 2000), (2**63, 2**63 - 1)])
def test_joining_bytes_are_recorded_once(sent_bytes, expected):
    simulation = Simulation(HOSTED)
    run_until_planned(simulation, 2)
    for name in ("worker-0", "worker-1/relay"):
        simulation.clients[name].send(LEADER, JoiningUsage(sent_bytes))
    metrics = [commit.record.metrics for commit in finish_simulation(simulation).history.commits]
    assert [item.joining_bytes for item in metrics if item.joining_bytes] == [expected]


@pytest.mark.parametrize(("relay_bit_budget", "has_relay_duty"), [(1, False), (4, True)])
def test_a_hosted_relay_stays_within_relay_bit_budget(relay_bit_budget, has_relay_duty):
    simulation, sizes = run_hosted_relays(relay_bit_budget)
    relay_bytes = max(sizes[name] for name in HOSTED.relay_names)
    assert 8 * relay_bytes <= relay_bit_budget * simulation.spec.inputs.parameter_count
    assert bool(relay_bytes) == has_relay_duty
    assert count_recoveries(simulation, "rerouted_slices") == 0


def test_blob_requests_take_neither_a_relay_beyond_its_budget_nor_its_sums_from_the_step():
    simulation = Simulation(replace(HOSTED, compression=CompressionConfig(relay_bit_budget=8)))
    frames, relay_name = record_frames(simulation), "worker-1/relay"
    run_until_planned(simulation, 3)
    simulation.run_for_seconds(0.03)
    digest = next(reversed(simulation.clients[relay_name].blobs._pushed._blobs))
    for _ in range(100):
        simulation.clients["worker-0"].send(relay_name, BlobRequest((digest,) * 16))
    finish_simulation(simulation)
    reply_bytes = sum(len(frame.payload) for frame in select_frames(frames, Blob))
    assert 0 < reply_bytes < simulation.spec.relay_byte_budget / 2
    assert count_recoveries(simulation, "rerouted_slices") == 0


def test_empty_replies_do_not_exceed_a_budget_that_updates_have_spent():
    environment, byte_budget = Mock(), 100_000
    relay = RelayCore(environment, HOSTED.create_spec(), lambda sites: ["worker-0"])
    relay.handle_order(SumOrder(b"step", 1, (b"step",), byte_budget, 0, (), (), ()))
    for _ in range(100):
        relay.push_update(UpdateSlice(1, ("site-0",)), bytes(1000))
    for _ in range(1000):
        relay.send_blob("worker-0", Blob("0" * 32, found=False), b"", is_joining=False)
    frames = [call.args[1:] for call in environment.send.call_args_list]
    assert sum(get_wire_size(message, len(payload)) for message, payload in frames) <= byte_budget


@pytest.mark.parametrize("late_count", [1, 2, 3])
def test_late_messages_cause_no_refusal_at_a_budget_of_four_and_a_half_bits(late_count):
    simulation = Simulation(replace(WITH_RELAYS, compression=CompressionConfig(4.5)))
    team = run_until_planned(simulation, 3).attempt.placement.list_bundles()[0].team
    for member in team[:late_count]:
        simulation.clients[member.name].filters.append(lambda frame: isinstance(frame, Part))
    assert list_refusals(finish_simulation(simulation)) == []
    assert (count_recoveries(simulation, "supplied_bundles") == 0) == (late_count == 1)


def count_version_bytes(simulation, frames):
    """Return the bytes of all attempts, by worker and version."""
    sizes, plans = Counter(), simulation.history.plans
    for sender, _, message, payload in frames:
        if sender in simulation.schedule.worker_names and hasattr(message, "step_id"):
            version = plans[message.step_id].context.version
            sizes[sender, version] += get_wire_size(message, len(payload))
    return sizes


# Version 2 overflows repeatedly, and version 3 is refined repeatedly.
SPIKE = replace(ONE_GROUP, group_size=7, shards_per_group=2, segment_count=64, step_count=5)
SPIKE = replace(SPIKE, amplitudes={(2, segment): 1e6 for segment in range(64)})


@pytest.mark.parametrize("failover_count", [0, 3])
def test_all_attempts_at_a_version_share_one_budget(failover_count):
    simulation = Simulation(SPIKE)
    frames = record_frames(simulation)
    for _ in range(failover_count):
        simulation.run_until(
            lambda: any("finer" in event.message for event in simulation.leader.events.recent)
        )
        fail_over(simulation)
    finish_simulation(simulation)
    assert sum("finer" in text for text in list_events(simulation, "refusal")) >= 4
    assert max(count_version_bytes(simulation, frames).values()) <= simulation.spec.byte_budget
    assert list_refusals(simulation) == list_probation_names(simulation) == []


@pytest.mark.parametrize("max_cached_bytes", [0, 1 << 30], ids=["large_job", "small_job"])
def test_bits_max_covers_all_attempts_at_a_version(monkeypatch, max_cached_bytes):
    monkeypatch.setattr("gradcode.protocol.evidence.recomputer.MAX_CACHED_BYTES", max_cached_bytes)
    simulation = Simulation(SPIKE)
    frames = record_frames(simulation)
    sizes = count_version_bytes(finish_simulation(simulation), frames)
    for version, commit in enumerate(simulation.history.commits, 1):
        size = max(sizes[name, version] for name in SPIKE.worker_names)
        expected = 8 * size / simulation.spec.inputs.parameter_count
        assert commit.record.metrics.bits_max == pytest.approx(expected, rel=0.05)


@pytest.mark.parametrize("failover_count", [0, 3])
def test_attempts_share_one_budget_if_the_leader_cannot_hold_every_shard(
    monkeypatch, failover_count
):
    monkeypatch.setattr("gradcode.protocol.evidence.recomputer.MAX_CACHED_BYTES", 0)
    test_all_attempts_at_a_version_share_one_budget(failover_count)


def test_a_leader_that_supplies_every_shard_holds_only_a_few(monkeypatch):
    monkeypatch.setattr("gradcode.protocol.evidence.recomputer.MAX_CACHED_BYTES", 0)
    monkeypatch.setattr("gradcode.protocol.evidence.recomputer.MAX_CONCURRENT_VECTOR_BYTES", 0)
    simulation = Simulation(replace(SPIKE, group_count=6, step_count=3))
    run_until_planned(simulation, 2)
    for name in simulation.schedule.worker_names:  # As if earlier attempts had spent each budget.
        simulation.clients[name].core.version_bytes[2] += simulation.spec.part_byte_budget
    cache, cached_counts = simulation.leader.core._recomputer._cache, set()
    simulation.run_until(lambda: cached_counts.add(len(cache)))
    assert count_recoveries(finish_simulation(simulation), "supplied_bundles") >= 6
    assert max(cached_counts) <= 3 < simulation.spec.shard_count


def test_wide_segments_that_exceed_the_rest_of_a_budget_make_no_sender_late():
    amplitudes = {(2, segment): 3000.0 for segment in range(64)}
    simulation = Simulation(replace(SPIKE, amplitudes=amplitudes, step_count=2))
    frames, offenses = record_frames(simulation), record_offenses(simulation)
    run_until_planned(simulation, 2)
    for name in SPIKE.worker_names:  # As if each had sent one message in an earlier attempt.
        simulation.clients[name].core.version_bytes[2] += simulation.spec.byte_budget // 2
    finish_simulation(simulation)
    assert select_frames(frames, BudgetSpent)
    assert not offenses and list_refusals(simulation) == []
    bits = simulation.history.commits[1].record.metrics.bits_max
    assert bits * simulation.spec.inputs.parameter_count / 8 <= simulation.spec.byte_budget


@pytest.mark.parametrize("group_size", [16, 48])
def test_the_leader_supplies_a_bundle_that_fits_in_no_further_budget(group_size):
    """In a first attempt, each worker has sent one message, and has no room for that bundle."""
    schedule = replace(ONE_GROUP, group_size=group_size, step_count=2)
    simulation = Simulation(schedule)
    frames, offenses = record_frames(simulation), record_offenses(simulation)
    step = run_until_planned(simulation, 2)
    bundle = step.attempt.placement.list_bundles()[0]
    step.senders._byte_budget *= 4  # The leader does not know the size of wide segments.
    for name in schedule.worker_names:
        step.senders.ordered_bytes[name] += sum(step.senders._part_sizes)
        core = simulation.clients[name].core

        def send_frame(item, destination, message, payload=b"", send=core.send_frame):
            if isinstance(message, Part) and message.bundle == bundle.bounds:
                message, payload = BudgetSpent(message.step_id, item.sent_bytes), b""
                destination = LEADER
            send(item, destination, message, payload)

        core.send_frame = send_frame
    finish_simulation(simulation)
    senders = {frame.sender for frame in select_frames(frames, BudgetSpent)}
    assert len(senders) <= 16 and count_recoveries(simulation, "supplied_bundles")
    assert not offenses and list_refusals(simulation) == []


def test_a_spent_budget_does_not_excuse_the_first_message_of_a_version():
    simulation = Simulation(ONE_GROUP)
    senders = run_until_planned(simulation, 2).senders
    upload = next(iter(senders.uploads.values()))
    simulation.run_until(lambda: upload.senders)
    senders.exhaust_budget(name := next(iter(upload.senders)))
    assert name in upload.senders


def test_a_wide_first_message_over_its_budget_penalizes_no_sender(monkeypatch):
    monkeypatch.setattr("simulation.schedule.PART_HEADER_SIZE", 0)  # It would add a bit of budget.
    amplitudes = {(4, segment): 400.0 for segment in range(16)}
    schedule = replace(SPIKE, segment_count=16, amplitudes=amplitudes)
    simulation = Simulation(replace(schedule, compression=CompressionConfig(6.25)))
    frames, offenses = record_frames(simulation), record_offenses(simulation)
    simulation.run_until()
    if list_violations(simulation) or not select_frames(frames, BudgetSpent):
        pytest.fail("the schedule must keep all promises and exceed part_byte_budget")
    assert not offenses


@pytest.mark.parametrize("liar_count", [2, 4, 10])
def test_workers_that_claim_a_wide_first_message_falsely_get_probation(liar_count):
    simulation = Simulation(replace(WITH_RELAYS, compression=CompressionConfig(4.5), step_count=12))
    frames = record_frames(simulation)
    for name in simulation.schedule.worker_names[:liar_count]:
        core = simulation.clients[name].core

        def send_frame(item, destination, message, payload=b"", send=core.send_frame):
            if isinstance(message, Part):
                destination, message, payload = LEADER, BudgetSpent(message.step_id, 0), b""
            send(item, destination, message, payload)

        core.send_frame = send_frame
    finish_simulation(simulation)
    names = {frame.sender for frame in select_frames(frames, BudgetSpent)}
    assert names and set(list_probation_names(simulation)) == names


@pytest.mark.parametrize("is_resumed", [False, True])
def test_offer_of_a_new_leader_does_not_renew_the_budget_of_a_relay(is_resumed):
    relay, spec, byte_budget = Relay(Mock()), HOSTED.create_spec(), 100_000
    relay.environment = environment = Mock()
    relay._coordinators, relay._roots = Mock(has_leader=True), Mock()
    relay._handle_coordinator_frame(LEADER, JobOffer(1, spec), b"")
    order = SumOrder(b"step", 1, (b"step",), byte_budget, 0, (), (), ())
    relay._handle_coordinator_frame(LEADER, order, b"")
    for term in range(2, 8):
        for _ in range(100):
            relay._send_blob("worker-0", Blob("0" * 32), bytes(1000), is_joining=False)
        if is_resumed:
            relay._handle_coordinator_frame(LEADER, JobOffer(term, None), b"")
        relay._handle_coordinator_frame(LEADER, JobOffer(term, spec), b"")
    frames = [call.args[1:] for call in environment.send.call_args_list]
    assert sum(get_wire_size(message, len(payload)) for message, payload in frames) <= byte_budget


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="byte counts are only in memory")
def test_restart_does_not_renew_the_budget_of_a_relay(tmp_path):
    credentials, environment, byte_budget = Mock(directory=tmp_path), Mock(), 100_000
    for step_id in (b"a", b"b", b"c", b"d"):  # Replies take at most 30% of a budget.
        relay = Relay(credentials)
        relay.environment = environment
        relay._coordinators, relay._roots = Mock(has_leader=True), Mock()
        relay._handle_coordinator_frame(LEADER, JobOffer(1, HOSTED.create_spec()), b"")
        order = SumOrder(step_id, 1, (step_id,), byte_budget, 0, (), (), ())
        relay._handle_coordinator_frame(LEADER, order, b"")
        for _ in range(100):
            relay._send_blob("worker-0", Blob("0" * 32), bytes(1000), is_joining=False)
    frames = [call.args[1:] for call in environment.send.call_args_list]
    assert sum(get_wire_size(message, len(payload)) for message, payload in frames) <= byte_budget


def test_zero_gradient_takes_one_attempt():
    simulation = finish_simulation(Simulation(replace(ONE_GROUP, amplitudes={(2, 0): 0.0})))
    assert simulation.history.commits[1].record.metrics.refused_count == 0


@pytest.mark.parametrize("reopening_count", [2, 6])
def test_the_pushes_of_reopened_slices_leave_room_for_their_sums(reopening_count, monkeypatch):
    """Each ban of a sender reopens every slice, and the owners then push it again."""
    monkeypatch.setattr(routes, "MIN_RELAY_BUDGET_BYTES", 0)
    simulation = Simulation(HOSTED)
    step, frames = run_until_planned(simulation, 3), record_frames(simulation)
    owner = simulation.leader.core.pipeline.owner
    for _ in range(reopening_count):
        simulation.run_until(lambda: len(owner.steps[step.step_id].unpublished) == 1)
        step._reopen_slices(range(len(step.attempt.slices)))
        simulation.run_until(lambda: len(owner.steps[step.step_id].unpublished) > 1)
    assert list_refusals(finish_simulation(simulation)) == []
    assert count_recoveries(simulation, "rerouted_slices") == 0
    assert select_frames(frames, BlobRequest) == []
