from dataclasses import replace
from itertools import pairwise

import pytest
from protocol.protocol_fixtures import ONE_GROUP, finish_simulation
from simulation.cluster import Simulation

from gradcode.common.spans import list_spans
from gradcode.protocol.messages import Attestation, Part
from gradcode.schema.trace import ReportedSpan


@pytest.mark.parametrize(
    ("delayed_type", "write_seconds", "expected"),
    [(Part, 0.02, "owners"), (Attestation, 0.02, "verification"), ((), 3, "save")],
)
def test_the_wait_before_a_plan_names_the_slow_condition(
    monkeypatch, delayed_type, write_seconds, expected
):
    monkeypatch.setattr("gradcode.common.spans._spans", [])
    simulation = Simulation(replace(ONE_GROUP, step_count=10, write_seconds=write_seconds))
    draw_latency = simulation.draw_latency

    def add_delay(sender, receiver, message, payload):
        delay = 0.3 * isinstance(message, delayed_type)
        return draw_latency(sender, receiver, message, payload) + delay

    simulation.draw_latency = add_delay
    finish_simulation(simulation)
    spans = [ReportedSpan(*span) for span in list_spans()]
    waits = [span for span in spans if span.phase == "wait" and span.version > 4]
    assert all(first.end == second.start for first, second in pairwise(waits))
    releases = {(span.version, span.end): span.detail for span in waits}
    steps = [span for span in spans if span.phase == "step" and span.version > 3]
    assert [releases[step.version + 1, step.end] for step in steps] == [expected] * 6
