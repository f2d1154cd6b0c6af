"""A worker lies in one attempt only. Its exclusion must survive whatever happens next."""

from dataclasses import replace

import msgspec
import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    THREE_SITES,
    WORKER_AUDITS,
    count_recoveries,
    fail_over,
    finish_simulation,
    get_excluded_names,
    hold_attestations,
    list_probation_names,
    record_frames,
    run_until_planned,
    select_frames,
)
from simulation.cluster import Simulation
from simulation.schedule import SEGMENT_LENGTH, Schedule

from gradcode.coding import get_message_size
from gradcode.protocol.evidence.disputes import NOTE_KEY
from gradcode.protocol.health.probation import Offense
from gradcode.protocol.messages import (
    LEADER,
    Accusation,
    Part,
    Trace,
)
from gradcode.schema.config import CodingConfig, CompressionConfig
from gradcode.schema.records import Readmission
from gradcode.testing.faults import Lie

LIAR = "worker-0"
LIE_VERSION = 4
MERGED = CodingConfig(trusted_audits=False, routing="merged")
LIES = {
    "attestation": {"target": "fingerprint"},
    "part": {"target": "message"},
    "error_report": {"behavior": "false_objection"},
}


def start_lie(schedule=THREE_SITES, step_count=7, **options):
    """Return the simulation and the step in which LIAR lies, once that is planned."""
    lie = Lie(step=LIE_VERSION - 1, workers=(LIAR,), **options)
    schedule = replace(schedule, behaviors=(lie,), step_count=step_count, liar_compute_factor=0.5)
    simulation = Simulation(schedule)
    step, core = run_until_planned(simulation, LIE_VERSION), simulation.clients[LIAR].core
    find_lie = core.find_lie
    core.find_lie = lambda other: find_lie(other) if other.plan.step_id == step.step_id else None
    return simulation, step


def list_stored_disputes(simulation):
    return msgspec.msgpack.decode(simulation.storage.notes.get(NOTE_KEY, b"\x90"))


@pytest.mark.parametrize("failover_count", [1, 2])
@pytest.mark.parametrize("lie", LIES)
def test_the_next_leader_judges_a_stored_dispute(lie, failover_count):
    simulation, _ = start_lie(**LIES[lie])
    simulation.leader.save_control = lambda *_: None
    simulation.run_until(lambda: list_stored_disputes(simulation))
    for _ in range(failover_count):
        assert get_excluded_names(simulation) == set()
        fail_over(simulation)
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}


def test_a_dispute_that_is_not_stored_delays_no_earlier_version():
    simulation, _ = start_lie(replace(THREE_SITES, write_seconds=1.0), **LIES["attestation"])
    keys, save_note = [], simulation.leader.save_note
    simulation.leader.save_note = lambda key, *rest: (
        keys.append(key) if key == NOTE_KEY else save_note(key, *rest)
    )
    simulation.run_until(lambda: keys)
    assert simulation.leader.core.pipeline.saved.state.version < LIE_VERSION - 2
    simulation.run_for_seconds(5)
    assert len(simulation.history.commits) == LIE_VERSION - 1


@pytest.mark.parametrize("lie", LIES)
def test_no_version_is_saved_until_the_disputes_about_it_are_stored(lie):
    simulation, _ = start_lie(**LIES[lie])
    simulation.leader.save_note = lambda *_: None
    simulation.run_for_seconds(5)
    assert len(simulation.history.commits) < LIE_VERSION
    fail_over(simulation)
    finish_simulation(simulation)


@pytest.mark.parametrize("coding", [WORKER_AUDITS, MERGED], ids=["site", "merged"])
def test_a_wrong_message_is_judged_although_its_attempt_is_refused(coding):
    simulation, step = start_lie(replace(THREE_SITES, coding=coding), target="message")
    simulation.run_until(lambda: step.attempt.event_counts["corrections"])
    simulation.leader.core.pipeline._refuse_step(step, "the test refuses it")
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}


@pytest.mark.parametrize("coding", [WORKER_AUDITS, MERGED], ids=["site", "merged"])
def test_a_wrong_message_is_judged_if_its_attempt_is_refused_during_the_trace(coding):
    coding = msgspec.structs.replace(coding, spare_senders=0)  # A spare part needs no trace.
    simulation, step = start_lie(replace(THREE_SITES, coding=coding), target="message")
    frames = record_frames(simulation)
    simulation.run_until(lambda: select_frames(frames, Trace))
    simulation.leader.core.pipeline._refuse_step(step, "the test refuses it")
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}


def start_lie_without_spare_parts(coding=WORKER_AUDITS):
    coding = msgspec.structs.replace(coding, spare_senders=0)
    simulation, step = start_lie(replace(THREE_SITES, coding=coding), target="message")
    return simulation, step, record_frames(simulation)


@pytest.mark.parametrize("coding", [WORKER_AUDITS, MERGED], ids=["site", "merged"])
@pytest.mark.parametrize("is_reopened", [False, True], ids=["term_check", "reopened"])
def test_a_wrong_message_is_judged_if_its_attempt_is_refused_in_a_correction(coding, is_reopened):
    simulation, step, _ = start_lie_without_spare_parts(coding)
    simulation.run_until(lambda: step.attempt.event_counts["corrections"])
    if is_reopened:
        simulation.run_until(lambda: step.candidate is None)
    simulation.leader.core.pipeline._refuse_step(step, "the test refuses it")
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}
    assert set(list_probation_names(simulation)) <= {LIAR}


@pytest.mark.parametrize("has_replies", [True, False])
def test_a_job_that_ends_during_a_trace_waits_for_the_replies_or_their_timeout(has_replies):
    simulation, _, frames = start_lie_without_spare_parts()
    for name in () if has_replies else THREE_SITES.relay_names:
        simulation.clients[name].filters.append(lambda frame: isinstance(frame, Accusation))
    simulation.run_until(lambda: select_frames(frames, Trace))
    simulation.leader.core.pipeline.end_job("deadline", "the test ends it")
    simulation.run_until(lambda: simulation.storage.control.job.state == "deadline")
    assert simulation.storage.control.job.state == "deadline"
    assert get_excluded_names(simulation) == ({LIAR} if has_replies else set())


def test_a_reply_to_a_trace_is_judged_after_its_timeout():
    simulation, _, _ = start_lie_without_spare_parts()
    core, replies = simulation.leader.core, []
    handle_message = core._handle_relay_message

    def hold_replies(name, message, payload):
        if isinstance(message, Accusation):
            replies.append((name, message))
            simulation.clients[LIAR].core.find_lie = lambda step: None
        else:
            handle_message(name, message, payload)

    core._handle_relay_message = hold_replies
    simulation.run_until_saved(LIE_VERSION)
    assert replies and get_excluded_names(simulation) == set()
    core._handle_relay_message = handle_message
    for name, message in replies:
        simulation.clients[name].send(LEADER, message)
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}


def test_a_false_attestation_that_is_30_versions_late_is_judged():
    simulation, _ = start_lie(ONE_GROUP, LIE_VERSION + 32, target="fingerprint")
    release_frames = hold_attestations(simulation.clients[LIAR])
    simulation.run_until_saved(LIE_VERSION + 30)
    assert get_excluded_names(simulation) == set()
    release_frames()
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}


def test_a_failover_does_not_repeat_an_exclusion_that_an_operator_has_lifted():
    simulation, _ = start_lie(target="fingerprint")
    simulation.run_until_saved(LIE_VERSION + 1)
    control = simulation.leader.control
    readmission = Readmission(control.saved.exclusions[LIAR], "operator", 0.0)
    control.update(exclusions={}, readmissions=(readmission,))
    simulation.run_until(lambda: control.saved is control.latest)
    fail_over(simulation)
    assert get_excluded_names(finish_simulation(simulation)) == set()


def lift_exclusion(simulation, excluded_version=LIE_VERSION):
    control = simulation.leader.control
    exclusion = msgspec.structs.replace(control.saved.exclusions[LIAR], version=excluded_version)
    readmission = Readmission(exclusion, "operator", 0.0, saved_version=LIE_VERSION + 1)
    control.update(exclusions={}, readmissions=(readmission,))
    simulation.run_until(lambda: control.saved is control.latest)


@pytest.mark.parametrize("excluded_version", [LIE_VERSION, LIE_VERSION - 1])
def test_a_stale_note_does_not_restore_a_lifted_exclusion(excluded_version):
    simulation, _ = start_lie(target="fingerprint")
    simulation.run_until(lambda: list_stored_disputes(simulation))
    stale_note = simulation.storage.notes[NOTE_KEY]
    simulation.run_until_saved(LIE_VERSION + 1)
    lift_exclusion(simulation, excluded_version)
    simulation.run_until(lambda: not list_stored_disputes(simulation))
    simulation.storage.notes[NOTE_KEY] = stale_note
    fail_over(simulation)
    assert get_excluded_names(finish_simulation(simulation)) == set()


def test_a_readmission_ends_the_probation_for_the_lie_once():
    simulation, _ = start_lie(target="fingerprint")
    core = simulation.leader.core
    identity, now = core.fleet.workers[LIAR].identity, simulation.clock.now
    simulation.run_until_saved(LIE_VERSION + 1)
    core.fleet.penalize(LIAR, Offense.CONTRADICTED, now)
    lift_exclusion(simulation)
    core.handle_join(identity)
    assert not core.fleet.policy.find_probation(LIAR, simulation.clock.now)
    core.fleet.penalize(LIAR, Offense.CONTRADICTED, simulation.clock.now)
    core.handle_join(identity)
    assert core.fleet.policy.find_probation(LIAR, simulation.clock.now)


def test_stored_disputes_of_another_job_exclude_no_worker(monkeypatch):
    """Jobs with equal initial weights share the parent_id of version 1, whatever their data."""
    lie = Lie(workers=(LIAR,), target="fingerprint")
    previous = Simulation(replace(ONE_GROUP, behaviors=(lie,)))
    previous.run_until(lambda: list_stored_disputes(previous))
    spec = msgspec.structs.replace(previous.spec, job_id="next-job")
    monkeypatch.setattr(Schedule, "create_spec", lambda _: spec)
    simulation = Simulation(replace(ONE_GROUP, amplitudes={(1, 0): 0.5}))
    simulation.storage.notes[NOTE_KEY] = previous.storage.notes[NOTE_KEY]
    fail_over(simulation)
    assert get_excluded_names(finish_simulation(simulation)) == set()


def test_withheld_traces_do_not_block_the_correction_of_a_wrong_message():
    simulation, step = start_lie(replace(THREE_SITES, group_count=1), target="message")
    for name in simulation.schedule.relay_names:
        simulation.clients[name].filters.append(lambda frame: isinstance(frame, Accusation))
    commits = finish_simulation(simulation).history.commits
    assert commits[LIE_VERSION - 1].plan == step.attempt.plan


# Two later versions are refined, and their two attempts need twice the bit_budget.
@pytest.mark.parametrize(
    "changes",
    [{"step_count": 2}, {"compression": CompressionConfig(17)}],
    ids=["default_budget", "refined_versions"],
)
def test_a_sum_beyond_the_prime_leaves_no_dispute(changes):
    simulation = Simulation(replace(THREE_SITES, amplitudes={(2, 0): 40.0}, **changes))
    frames = record_frames(simulation)
    finish_simulation(simulation)
    sizes = [len(frame.payload) for frame in select_frames(frames, Part)]
    assert max(sizes) > get_message_size(SEGMENT_LENGTH, 2, 251)
    assert count_recoveries(simulation, "corrections") == 0
    assert count_recoveries(simulation, "recomputed_shards") == 0
    assert NOTE_KEY not in simulation.storage.notes


def test_a_false_error_report_is_judged_although_its_step_is_saved_before_the_check():
    simulation, _ = start_lie(**LIES["error_report"])
    simulation.leader._busy_until["audit"] = [simulation.clock.now + 5]
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}
