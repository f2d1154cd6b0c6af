"""A lying relay loses its duty until the next submission, and a slow one frames no worker."""

from collections import Counter
from dataclasses import replace
from math import inf
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    THREE_SITES,
    WITH_RELAYS,
    count_recoveries,
    fail_over,
    finish_simulation,
    list_events,
    list_probation_names,
    record_offenses,
    run_until_planned,
)
from simulation.adversary.attack import Attack
from simulation.adversary.forgery import ForgerySimulation
from simulation.adversary.tactics import Tactic
from simulation.cluster import Simulation

from gradcode.protocol.health.probation import Offense
from gradcode.protocol.health.relay_faults import RelayFaults
from gradcode.protocol.leader import routes
from gradcode.protocol.leader.fleet import Fleet
from gradcode.protocol.messages import LEADER, Accusation, Part, WrongTerms
from gradcode.schema.config import CompressionConfig
from gradcode.testing.faults import Lie, RelayFault


def create_lying_relays(trace):
    schedule = replace(ONE_GROUP, relay_count=2, segment_count=2, step_count=30)
    return ForgerySimulation(Attack(schedule, (Tactic("unit", "relay", trace=trace),), seconds=100))


def test_a_relay_that_lies_and_withholds_its_trace_does_not_return(monkeypatch):
    monkeypatch.setattr("gradcode.protocol.health.probation.MAX_PROBATION_SECONDS", 2.0)
    simulation = create_lying_relays("withheld")
    simulation.run_until(lambda: count_recoveries(simulation, "corrections") > 2)
    assert count_recoveries(simulation, "corrections") <= 2
    assert simulation.record.state == "finished"


@pytest.mark.parametrize("trace", [Tactic().trace, "blame"])
def test_a_lying_relay_does_not_return_under_the_next_leader(trace):
    simulation = create_lying_relays(trace)
    simulation.run_until_saved(10)
    correction_count = count_recoveries(simulation, "corrections")
    fail_over(simulation)
    simulation.run_until_saved(20)
    assert count_recoveries(simulation, "corrections") == correction_count > 0


def create_fleet(notes, submitted_at):
    def save_note(key, value, callback):
        notes[key] = value
        callback()

    environment = Mock(save_note=save_note)
    job = SimpleNamespace(spec=Mock(job_id="job"), submitted_at=submitted_at)
    return Fleet(Mock(), RelayFaults(environment, job, notes))


def test_the_next_submission_restores_the_duty_of_a_relay():
    notes = {}
    create_fleet(notes, 1.0).penalize("relay-0", Offense.WRONG_SUM, 0)
    assert create_fleet(notes, 1.0).policy.find_probation("relay-0", 0).ends_at == inf
    assert create_fleet(notes, 2.0).policy.find_probation("relay-0", 0) is None


def test_an_exclusion_limits_only_the_probation_of_a_relay_that_has_missed_a_trace():
    notes = {}
    fleet = create_fleet(notes, 1.0)
    fleet.penalize("relay-0", Offense.UNTRACED_SUM, 0)
    fleet.penalize("relay-1", Offense.WRONG_SUM, 0)
    fleet.record_exclusion(1)
    for policy in (fleet.policy, create_fleet(notes, 1.0).policy):
        assert policy.find_probation("relay-0", 1e6) is None
        assert policy.find_probation("relay-1", 1e6).ends_at == inf


def test_relay_whose_trace_is_late_keeps_its_duty_if_the_liar_is_excluded_meanwhile(monkeypatch):
    monkeypatch.setattr("gradcode.protocol.leader.correction.get_trace_timeout", lambda _: 2.0)
    lie = Lie(step=1, workers=("worker-0",), target="message")
    schedule = replace(ONE_GROUP, relay_count=1, behaviors=(lie,), liar_compute_factor=0.5)
    simulation = Simulation(schedule)
    relay, accusations = simulation.clients["relay-0"], []
    relay.filters.append(lambda m: isinstance(m, Accusation) and not accusations.append(m))
    simulation.run_until(lambda: any(m.traced_lane is not None for m in accusations))
    offenses = record_offenses(simulation)
    reply = next(message for message in accusations if message.traced_lane is not None)
    relay.filters.clear()
    relay.send(LEADER, Accusation(reply.step_id, reply.entries))  # As a parity error.
    simulation.run_until(lambda: simulation.storage.control.exclusions)
    assert relay.name not in offenses
    finish_simulation(simulation)
    assert offenses[relay.name] == [Offense.LATE_TRACE]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a slow relay resembles late senders")
def test_the_only_relay_of_a_site_is_slow_and_puts_no_worker_on_probation():
    compression = CompressionConfig(13, prime=4093)  # For messages of about 4 bits.
    simulation = Simulation(replace(THREE_SITES, step_count=40, compression=compression))
    simulation.run_until_saved(5)
    simulation.clients["relay-0"].interface.slowdown_factor = 12
    assert set(list_probation_names(finish_simulation(simulation))) <= {"relay-0"}


def test_late_senders_give_an_only_relay_no_points():
    simulation = Simulation(replace(ONE_GROUP, relay_count=1, step_count=16))
    draw_latency = simulation.draw_latency

    def delay_last_parts(sender, receiver, message, payload):
        seconds, pipeline = (
            draw_latency(sender, receiver, message, payload),
            simulation.leader.core.pipeline,
        )
        if isinstance(message, Part) and (step := pipeline.find_step(message.step_id)):
            seconds += step.version > 5 and step.senders.is_cut(0)
        return seconds

    simulation.run_until_saved(1)
    simulation.draw_latency = delay_last_parts
    offenses = record_offenses(simulation)
    simulation.run_until(lambda: any(offenses.values()))
    assert offenses and "relay-0" not in offenses


def test_an_attempt_on_a_wrong_parent_starts_no_correction():
    fault = RelayFault(step=2, relays=("relay-0",), behavior="wrong_sum")
    simulation = Simulation(replace(ONE_GROUP, relay_count=3, step_count=6, behaviors=(fault,)))
    parent = run_until_planned(simulation, 3)
    handle_tick, handle_reply, replies = parent.handle_tick, parent.handle_owner_reply, []
    parent.handle_tick = lambda *arguments: parent._correction or handle_tick(*arguments)
    parent.handle_owner_reply = lambda name, reply: (
        replies.append((name, reply))
        if isinstance(reply, WrongTerms)
        else handle_reply(name, reply)
    )
    child = run_until_planned(simulation, 4)
    simulation.run_until(lambda: child.verifier.comparison)
    assert child.verifier.comparison.wrong_segments and not parent.is_final
    parent.handle_tick, parent.handle_owner_reply = handle_tick, handle_reply
    for name, reply in replies:
        handle_reply(name, reply)
    assert count_recoveries(finish_simulation(simulation), "corrections") == 1


@pytest.mark.parametrize(
    "names", [["relay-1"], ["relay-1", "relay-2"], ["relay-0", "relay-1", "relay-3"]]
)
def test_a_relay_that_is_late_within_its_deadline_is_named_in_the_spans(monkeypatch, names):
    simulation, seconds = Simulation(replace(WITH_RELAYS, step_count=12)), Counter()
    draw_latency = simulation.draw_latency

    def add_delay(sender, *arguments):
        return draw_latency(sender, *arguments) + 0.015 * (sender.name in names)

    def add_span(phase, version, start, end, name):
        seconds[name] += end - start

    simulation.draw_latency = add_delay
    monkeypatch.setattr(routes, "record_span", add_span)
    finish_simulation(simulation)
    assert list_events(simulation, "probation") == []
    assert min(seconds[name] for name in names) > max(0.8 * seconds.total() / len(names), 0.1)
