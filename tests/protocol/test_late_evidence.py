"""Evidence that arrives late, or that the leader has no free thread for, is judged correctly."""

from dataclasses import replace
from unittest.mock import Mock

import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    THREE_SITES,
    WITH_RELAYS,
    create_identity,
    finish_simulation,
    get_excluded_names,
    hold_attestations,
    record_frames,
    record_offenses,
    run_until_planned,
    select_frames,
)
from protocol.test_evidence import LIAR, LIE_VERSION, lift_exclusion, start_lie
from protocol.test_streaming import enable_streaming
from simulation.cluster import Simulation

from gradcode.common.hashing import compute_short_digest
from gradcode.protocol.evidence.disputes import Disputes
from gradcode.protocol.evidence.proofs import AttestedShard
from gradcode.protocol.health.probation import Offense
from gradcode.protocol.messages import (
    LEADER,
    Accusation,
    Attestation,
    Part,
    Progress,
    SignedPart,
    StepContext,
)
from gradcode.schema.config import CodingConfig
from gradcode.testing.faults import Lie, RelayFault


def test_leader_that_recomputes_every_shard_judges_a_dispute_within_20_versions():
    schedule = replace(ONE_GROUP, coding=CodingConfig(), group_size=8, audit_thread_count=1)
    simulation, _ = start_lie(schedule, LIE_VERSION + 30, target="fingerprint")
    simulation.job.machine = {"CPU model": "a"}  # Its disputes need a second computation.
    simulation.run_until_saved(LIE_VERSION + 20)
    assert get_excluded_names(simulation) == {LIAR}


def test_parity_accusation_that_arrives_after_the_save_is_judged():
    simulation, step = start_lie(replace(THREE_SITES, group_count=1), target="message")
    liar, parts, accusations = simulation.clients[LIAR], [], []
    send, frames = liar.send, record_frames(simulation)

    def send_spare_part(name, message, payload=b""):
        if isinstance(message, Part) and message.step_id == step.step_id:
            parts.append((name, message, payload))
        else:
            send(name, message, payload)

    def hold_accusation(message):
        return isinstance(message, Accusation) and not accusations.append(message)

    liar.send = send_spare_part
    for name in simulation.schedule.relay_names:
        simulation.clients[name].filters.append(hold_accusation)
    simulation.run_until(lambda: parts and step.routes.is_reported)
    for frame in parts:
        send(*frame)
    simulation.run_until_saved(LIE_VERSION + 1)
    assert accusations and not select_frames(frames, Accusation)
    relay = simulation.clients[parts[0][0]]
    relay.filters.clear()
    relay.send(LEADER, accusations[0])
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}


@pytest.mark.parametrize("has_rejoined", [False, True])
def test_late_attestation_does_not_restore_a_lifted_exclusion(has_rejoined):
    simulation, _ = start_lie(ONE_GROUP, LIE_VERSION + 10, target="fingerprint")
    core = simulation.leader.core
    identity = core.fleet.workers[LIAR].identity
    releases = [hold_attestations(simulation.clients[f"worker-{n}"]) for n in (1, 2, 3, 4)]
    simulation.run_until(lambda: get_excluded_names(simulation))
    simulation.run_until_saved(LIE_VERSION + 2)
    lift_exclusion(simulation)
    if has_rejoined:
        core.handle_join(identity)
    for release_frames in releases:
        release_frames()
    simulation.run_until()
    assert get_excluded_names(simulation) == set()
    if has_rejoined:
        assert not core.fleet.policy.find_probation(LIAR, simulation.clock.now)


def test_lie_after_a_readmission_is_judged():
    lie = Lie(step=LIE_VERSION - 1, workers=(LIAR,), target="fingerprint")
    simulation = Simulation(replace(ONE_GROUP, behaviors=(lie,), step_count=LIE_VERSION + 16))
    simulation.run_until_saved(LIE_VERSION + 1)
    lift_exclusion(simulation)
    assert get_excluded_names(simulation) == set()
    simulation.start_process(LIAR)
    simulation.run_until()
    assert get_excluded_names(simulation) == {LIAR}


def test_wrong_checksum_about_a_discarded_candidate_does_not_delay_the_exclusion():
    """The liar's attestation arrives after its attempt was discarded with the wrong parent."""
    fault = RelayFault(step=1, relays=("relay-1",), behavior="wrong_sum_without_trace")
    behaviors = (fault, Lie(step=2, workers=(LIAR,)))
    schedule = replace(WITH_RELAYS, coding=CodingConfig(), step_count=8, behaviors=behaviors)
    simulation = Simulation(schedule)
    step, liar = run_until_planned(simulation, 3), simulation.clients[LIAR]
    send, release_frames = liar.send, hold_attestations(liar)
    simulation.run_until(lambda: step.verifier.comparison)
    assert any(LIAR in checksums for checksums in step.attempt.tasks.checksums)
    simulation.run_until(lambda: step not in simulation.leader.core.pipeline.steps)
    assert len(simulation.history.commits) == 1  # Version 2 still has the relay's wrong sum.
    release_frames()
    liar.send = send
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}


def claim_shards_without_signing(simulation, attempt_count):
    """LIAR reports shards that it has not computed, and signs nothing in attempt_count attempts."""
    step_ids = {}

    def is_withheld(message):
        if isinstance(message, Progress):
            step_ids.setdefault(message.step_id, len(step_ids))
        is_signed = isinstance(message, Part | Attestation)
        return is_signed and step_ids[message.step_id] < attempt_count

    simulation.clients[LIAR].filters.append(is_withheld)


@pytest.mark.parametrize("attempt_count", [2, 3])
def test_liar_that_was_too_late_to_sign_gets_another_task_and_is_excluded(attempt_count):
    lie = Lie(workers=(LIAR,), strategy="answer_first")
    simulation = Simulation(replace(ONE_GROUP, behaviors=(lie,), step_count=30))
    claim_shards_without_signing(simulation, attempt_count)
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}


def test_worker_that_only_reports_wrong_checksums_gets_probation():
    simulation = Simulation(replace(ONE_GROUP, step_count=8))
    simulation.clients[LIAR].core.compute_checksum = lambda shard: b""
    simulation.clients[LIAR].filters.append(lambda message: isinstance(message, Attestation))
    policy = finish_simulation(simulation).leader.core.fleet.policy
    assert (
        policy.find_probation(LIAR, simulation.clock.now).reason == Offense.WRONG_CHECKSUM.value[0]
    )


def start_lie_in_overflowing_attempt(monkeypatch):
    """Honest workers stream the slices that do not overflow, and the liar forges those too."""
    enable_streaming(monkeypatch)
    lie = Lie(step=1, workers=(LIAR,), behavior="weight_decay")
    schedule = replace(WITH_RELAYS, segment_count=8, amplitudes={(2, 0): 1e6}, behaviors=(lie,))
    simulation = Simulation(replace(schedule, liar_compute_factor=0.5))
    return simulation, record_frames(simulation), record_offenses(simulation)


def test_relay_that_reports_a_liar_in_an_overflowing_attempt_keeps_its_duty(monkeypatch):
    simulation, frames, offenses = start_lie_in_overflowing_attempt(monkeypatch)
    finish_simulation(simulation)
    assert select_frames(frames, Accusation)
    assert [name for name in offenses if Offense.FALSE_ACCUSATION in offenses[name]] == []


def test_streamed_part_of_an_overflowing_attempt_is_judged(monkeypatch):
    simulation, _, _ = start_lie_in_overflowing_attempt(monkeypatch)
    step, core = run_until_planned(simulation, 2), simulation.clients[LIAR].core
    find_lie = core.find_lie
    core.find_lie = lambda other: find_lie(other) if other.plan.step_id == step.step_id else None
    hold_attestations(simulation.clients[LIAR])
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}


@pytest.mark.parametrize("amplitude", [1.0, 40.0], ids=["narrow", "wide"])
def test_relay_that_accuses_right_parts_of_an_overflowing_attempt_loses_its_duty(
    monkeypatch, amplitude
):
    enable_streaming(monkeypatch)
    amplitudes = {(2, 0): 1e6} | {(2, segment): amplitude for segment in range(1, 8)}
    simulation = Simulation(replace(WITH_RELAYS, segment_count=8, amplitudes=amplitudes))
    step_id = run_until_planned(simulation, 2).step_id
    frames, offenses = record_frames(simulation), record_offenses(simulation)
    simulation.run_until(lambda: select_frames(frames, Part))
    sender, relay, header, payload = select_frames(frames, Part)[0]
    assert header.step_id == step_id
    entry = (SignedPart(sender, header, compute_short_digest(payload)),)
    simulation.clients[relay].send(LEADER, Accusation(step_id, (entry,)))
    assert get_excluded_names(finish_simulation(simulation)) == set()
    assert offenses == {relay: [Offense.FALSE_ACCUSATION]}


@pytest.mark.parametrize(("signer_count", "expected"), [(1, True), (10, True), (11, False)])
def test_few_signers_that_only_an_excluded_worker_contradicts_are_judged(signer_count, expected):
    recomputer, context = Mock(), StepContext("job", 1, "parent", b"", b"")
    recomputer.get_results.return_value = None
    job, live_contexts = Mock(spec=["spec"]), {context}
    job.spec = ONE_GROUP.create_spec()
    disputes = Disputes(Mock(), job, recomputer, "excluded".__eq__, live_contexts.__contains__, {})
    for name in ("excluded", *map(str, range(signer_count))):
        digests = (bytes([name == "excluded"]),)
        statement = AttestedShard(create_identity(name), 0, b"key", (0,), digests, b"")
        disputes.add_statements(context, [statement])
    disputes.advance(0, Mock(), are_outcomes_saved=True)
    assert not recomputer.get_results.called
    live_contexts.clear()
    disputes.advance(0, Mock(), are_outcomes_saved=True)
    assert recomputer.get_results.called == expected


def test_false_error_report_is_judged_if_its_attempt_is_refused_before_the_check():
    simulation, step = start_lie(ONE_GROUP, behavior="false_objection")
    step.verifier._check_error_reports = lambda weights: None  # The leader has no free thread.
    reports, checksums = step.verifier.error_reports, step.attempt.tasks.checksums
    simulation.run_until(lambda: LIAR in reports and checksums[reports[LIAR].shard])
    simulation.clients[LIAR].core.find_lie = lambda step: None
    pipeline = simulation.leader.core.pipeline
    simulation.clock.call_later(0, lambda: pipeline._refuse_step(step, "the test refuses it"))
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}
