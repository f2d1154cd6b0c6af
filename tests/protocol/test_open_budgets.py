"""Bytes that exceed a budget of P6, or that it cannot hold. No result is affected."""

from dataclasses import replace
from unittest.mock import Mock

import pytest
from protocol.protocol_fixtures import ONE_GROUP, run_until_planned
from simulation.cluster import Simulation

from gradcode.errors import InputError
from gradcode.job_file import load_job_config
from gradcode.protocol.messages import LEADER, Progress, SumOrder, Term
from gradcode.protocol.relay.core import RelayCore
from gradcode.schema.job import JobInputs, Region, create_job_spec
from gradcode.transport.frames import get_wire_size


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each attempt renews the reserve")
def test_reports_of_a_further_attempt_stay_within_the_budget_of_the_version():
    simulation = Simulation(ONE_GROUP)
    step_id, core = run_until_planned(simulation, 2).step_id, simulation.clients["worker-0"].core
    simulation.run_until(lambda: step_id in core.steps)
    core.version_bytes[2] = simulation.spec.byte_budget  # As if earlier attempts had spent it.
    core.send_frame(core.steps[step_id], LEADER, Progress(step_id, 0, bytes(8)))
    assert core.version_bytes[2] <= simulation.spec.byte_budget


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each attempt renews the budget")
def test_attempts_at_a_version_share_the_budget_of_a_relay():
    environment, byte_budget = Mock(), 100_000
    spec = replace(ONE_GROUP, has_hosted_relays=True).create_spec()
    relay = RelayCore(environment, spec, lambda sites: ())
    for step_id in (b"first", b"second"):
        relay.handle_order(SumOrder(step_id, 1, (step_id,), byte_budget, 0, (), (), ()))
        relay.send_frame(LEADER, Term(step_id, 0, 0, (0,)), bytes(60_000))
    frames = [call.args[1:] for call in environment.send.call_args_list]
    assert sum(get_wire_size(message, len(payload)) for message, payload in frames) <= byte_budget


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the reserve is a constant")
def test_job_whose_reports_exceed_the_budget_is_refused():
    settings = ["training.batch_size=8000", "coding.shards=8000", "coding.trusted_audits=false"]
    inputs = JobInputs("", (Region("dense", 10_000),), "")
    with pytest.raises(InputError, match="bit_budget"):
        create_job_spec("job", load_job_config(None, settings), inputs, 12)
