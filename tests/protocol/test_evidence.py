"""A worker lies in one attempt only. Its exclusion must survive whatever happens next."""

from dataclasses import replace
from unittest.mock import patch

import msgspec
import pytest
from protocol.protocol_fixtures import count_recoveries, finish_simulation, get_excluded_names
from protocol.test_collusion import THREE_SITES, hold_attestations
from simulation.cluster import Simulation
from simulation.schedule import Fault, Schedule

from gradcode.protocol.leader.adjudicator import decode_disputes
from gradcode.protocol.messages import TraceReply
from gradcode.schema.config import CodingConfig
from gradcode.schema.records import Readmission
from gradcode.testing.faults import Lie

LIAR = "worker-0"
LIE_VERSION = 4  # Every group has a dispatcher outside the leader by then.
MERGED = CodingConfig(trusted_audits=False, routing="merged")
FAILOVER = Fault("failover", 0, "audit", seconds=0.5)


def start_lie(schedule=THREE_SITES, step_count=7, **options):
    """Return the simulation and the step in which LIAR lies, once that is planned."""
    lie = Lie(step=LIE_VERSION - 1, workers=(LIAR,), **options)
    simulation = Simulation(replace(schedule, behaviors=(lie,), step_count=step_count))
    steps, core = simulation.leader.core.pipeline.steps, simulation.clients[LIAR].core
    simulation.run_until(lambda: steps and steps[-1].version == LIE_VERSION)
    step_id, find_lie = steps[-1].attempt.plan.step_id, core.find_lie
    core.find_lie = lambda step: find_lie(step) if step.plan.step_id == step_id else None
    return simulation, steps[-1]


def crash_leader_at_first_write(simulation):
    """The leader crashes when it starts to store a dispute."""
    leader, notes = simulation.leader, []
    leader.save_note = lambda *arguments: notes.append(arguments)
    simulation.run_until(lambda: notes)
    simulation.inject_fault(FAILOVER)
    simulation.run_until(lambda: simulation.leader is not leader)
    assert (len(notes), simulation.storage.notes, get_excluded_names(simulation)) == (1, {}, set())


@pytest.mark.parametrize("crash_count", [1, 2])
@pytest.mark.parametrize(
    "lie",
    [{"target": "fingerprint"}, {"target": "message"}, {"behavior": "false_objection"}],
    ids=["attestation", "part", "error_report"],
)
def test_the_next_leader_judges_a_dispute_that_was_never_stored(lie, crash_count):
    simulation, _ = start_lie(**lie)
    for _ in range(crash_count):
        crash_leader_at_first_write(simulation)
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}


def test_a_wrong_message_is_judged_if_the_leader_crashes_during_the_repair():
    simulation, step = start_lie(replace(THREE_SITES, relay_count=0), target="message")
    simulation.run_until(lambda: step.phase == "correcting")
    for name in step.attempt.dispatcher_names:
        simulation.inject_fault(Fault("pause", 0, "audit", (name,), seconds=0.3))
    simulation.run_until(lambda: simulation.storage.notes)
    assert step.collection._repairs
    simulation.inject_fault(FAILOVER)
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}


@pytest.mark.parametrize("coding", [THREE_SITES.coding, MERGED], ids=["site", "merged"])
@pytest.mark.parametrize(
    "has_reached",
    [
        lambda step: step.is_tracing,
        lambda step: step.phase == "correcting",
        lambda step: step.attempt.event_counts["traces"],
    ],
    ids=["check", "diagnosis", "trace"],
)
def test_a_wrong_sum_is_traced_after_its_attempt_was_refused(coding, has_reached):
    simulation, step = start_lie(replace(THREE_SITES, coding=coding), target="message")
    simulation.run_until(lambda: has_reached(step))
    simulation.leader.core.pipeline._refuse_step(step, "the test refuses it")
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}


def test_a_false_attestation_that_is_30_versions_late_is_judged():
    schedule = replace(THREE_SITES, group_count=1)
    simulation, _ = start_lie(schedule, LIE_VERSION + 32, target="fingerprint")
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
    simulation.inject_fault(FAILOVER)
    assert get_excluded_names(finish_simulation(simulation)) == set()


def test_delayed_statements_of_another_job_exclude_no_worker():
    """Jobs with equal initial weights share the parent_id of version 1, whatever their data."""
    lie = Lie(step=0, workers=(LIAR,), target="fingerprint")
    previous = Simulation(replace(THREE_SITES, behaviors=(lie,), step_count=2, dispatcher_count=0))
    dispatcher = finish_simulation(previous).leader.core.pipeline.dispatchers.local
    spec = msgspec.structs.replace(previous.spec, job_id="next-job")
    with patch.object(Schedule, "create_spec", return_value=spec):
        simulation = Simulation(replace(THREE_SITES, step_count=2, amplitudes={(1, 0): 0.5}))
    assert dispatcher.list_statements()[0].plan.parent_id == simulation.initial.weights_id
    for statements in dispatcher.list_statements():
        simulation.leader.core.handle_dispatcher_message("dispatcher-0", statements)
    assert get_excluded_names(finish_simulation(simulation)) == set()


def test_a_withheld_trace_does_not_block_a_step_whose_sum_is_complete():
    """The leader has recomputed the only group, while its relay still owes a trace."""
    simulation, step = start_lie(replace(THREE_SITES, group_count=1), target="message")
    for name in simulation.schedule.relay_names:
        simulation.clients[name].filters.append(lambda frame: isinstance(frame, TraceReply))
    collection = step.collection
    simulation.run_until(lambda: collection.relays.is_tracing)
    collection.sums.disputed_groups.add(0)
    simulation.run_until(lambda: collection.add_recomputed_sums() or collection.is_complete)
    assert collection.is_complete and collection.relays.is_tracing
    commits = finish_simulation(simulation).history.commits
    assert commits[LIE_VERSION - 1].plan == step.attempt.plan


def test_a_repaired_wraparound_leaves_no_dispute():
    schedule = replace(THREE_SITES, amplitudes={(2, 0): 12.0})
    simulation = finish_simulation(Simulation(schedule))
    assert count_recoveries(simulation, "repair") > 0
    assert count_recoveries(simulation, "recomputed_shards") == 0
    assert simulation.storage.notes and decode_disputes(simulation.storage.notes) == []


def test_open_disputes_in_a_note_of_an_unknown_format_are_refused():
    assert decode_disputes({"disputes-2": msgspec.msgpack.encode([]), "audit": b"\xc1"}) == []
    with pytest.raises(ValueError, match="'disputes-2' has an unknown format"):
        decode_disputes({"disputes-2": msgspec.msgpack.encode([{"job_id": "job"}])})
