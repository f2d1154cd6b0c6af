"""The reports of a worker, and the frames of its relay, fit one budget for each version."""

from dataclasses import replace
from unittest.mock import Mock

import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    count_recoveries,
    fail_over,
    finish_simulation,
    list_refusals,
    measure_step_seconds,
    record_frames,
    record_offenses,
    run_until_planned,
    select_frames,
)
from protocol.test_budgets import SPIKE
from simulation.cluster import Simulation
from simulation.coordinator import CoordinatorProcess

from gradcode._native import kernels
from gradcode.errors import InputError
from gradcode.job_file import load_job_config
from gradcode.protocol.messages import LEADER, SumOrder, Term, Usage, VersionBudgetSpent
from gradcode.protocol.relay.core import RelayCore
from gradcode.schema import job
from gradcode.schema.config import CompressionConfig
from gradcode.transport.frames import get_wire_size
from gradcode.verification.summary import get_summary_type

MANY_SHARDS = replace(
    ONE_GROUP,
    group_size=12,
    shards_per_group=20,
    step_count=2,
    segment_count=2,
    amplitudes={(2, 0): 1e-9, (2, 1): 1e-9},  # Version 2 is refined repeatedly.
)
HOSTED_SPIKE = replace(SPIKE, has_hosted_relays=True, step_count=4)


def get_max_bits(simulation, version, suffixes=("",)):
    sizes = {(node.name, n): size for (node, n), size in simulation.history.sent_bytes.items()}
    names = simulation.schedule.worker_names
    size = max(sum(sizes.get((name + suffix, version), 0) for suffix in suffixes) for name in names)
    return 8 * size / simulation.spec.inputs.parameter_count


def test_reports_of_all_attempts_fit_the_budget_and_are_recorded():
    simulation = Simulation(MANY_SHARDS)
    frames, offenses = record_frames(simulation), record_offenses(simulation)
    finish_simulation(simulation)
    assert len(select_frames(frames, VersionBudgetSpent)) >= MANY_SHARDS.group_size
    assert not offenses and list_refusals(simulation) == []
    for version, commit in enumerate(simulation.history.commits, 1):
        expected = get_max_bits(simulation, version)
        assert commit.record.metrics.bits_max == pytest.approx(expected, rel=0.05)


def test_next_leader_does_not_wait_for_workers_whose_budgets_are_spent():
    simulation = Simulation(MANY_SHARDS)
    cores = [simulation.clients[name].core for name in MANY_SHARDS.worker_names]
    simulation.run_until(lambda: all(2 in core.list_spent_versions() for core in cores))
    assert len(simulation.history.commits) == 1
    fail_over(simulation)
    offenses = record_offenses(simulation)
    assert list_refusals(finish_simulation(simulation)) == [] and not offenses


@pytest.mark.parametrize("is_resumed", [False, True])
def test_version_is_saved_after_restarts_have_spent_every_budget(is_resumed, monkeypatch):
    if is_resumed:  # A resume starts another LeaderCore in the same term.
        start_term = CoordinatorProcess.start_term
        monkeypatch.setattr(CoordinatorProcess, "start_term", lambda self, _: start_term(self, 1))
    schedule = replace(ONE_GROUP, has_hosted_relays=True, step_count=2)
    simulation = Simulation(schedule)
    simulation.run_until_saved(1)
    cores = [simulation.clients[name].core for name in schedule.worker_names]
    while not all(2 in core.list_spent_versions() for core in cores):
        simulation.leader.save_version = Mock()
        simulation.run_until(lambda: simulation.leader.core.pipeline.is_committing)
        assert simulation.leader.core.pipeline.is_committing
        fail_over(simulation)
    assert len(simulation.history.commits) == 1
    assert list_refusals(finish_simulation(simulation)) == []


def test_leader_takes_over_at_once_if_the_reports_of_one_attempt_exceed_the_budget():
    schedule = replace(MANY_SHARDS, shards_per_group=60, amplitudes={})
    simulation = Simulation(schedule)
    frames, offenses = record_frames(simulation), record_offenses(simulation)
    assert list_refusals(finish_simulation(simulation)) == [] and not offenses
    assert select_frames(frames, VersionBudgetSpent)
    assert measure_step_seconds(simulation, 1) < 2 * 60 * schedule.shard_seconds


def test_spent_budget_excuses_no_node_in_the_first_attempt_at_a_version():
    simulation = Simulation(replace(ONE_GROUP, has_hosted_relays=True))
    step, core = run_until_planned(simulation, 2), simulation.leader.core
    relay = step.routes.get_relay(0, 0)
    core.handle_message("worker-0", VersionBudgetSpent(2, simulation.spec.byte_budget))
    core.handle_message(relay, Usage(0, step.step_id, 2**40))
    assert "worker-0" in step.attempt.tasks.active and step.routes.get_relay(0, 0) == relay


def test_attempts_at_a_version_share_the_budget_of_a_relay():
    environment, byte_budget = Mock(), 100_000
    spec = replace(ONE_GROUP, has_hosted_relays=True).create_spec()
    relay = RelayCore(environment, spec, lambda sites: ())
    for index in range(2000):
        step_id = str(index).encode()
        relay.handle_order(SumOrder(step_id, 1, (step_id,), byte_budget, 0, (), (), ()))
        relay.send_frame(LEADER, Term(step_id, 0, 0, (0,)), bytes(60_000))
    frames = [(*call.args[1:], b"")[:2] for call in environment.send.call_args_list]
    assert sum(get_wire_size(message, len(payload)) for message, payload in frames) <= byte_budget


@pytest.mark.parametrize("relay_bit_budget", [None, 5])
@pytest.mark.parametrize("has_failover", [False, True])
def test_leader_adds_the_slices_of_relays_whose_budgets_are_spent(relay_bit_budget, has_failover):
    compression = CompressionConfig(80, relay_bit_budget=relay_bit_budget)
    simulation = Simulation(replace(HOSTED_SPIKE, compression=compression))
    if has_failover:
        recent_events = simulation.leader.events.recent
        simulation.run_until(lambda: sum("finer" in event.message for event in recent_events) > 2)
        fail_over(simulation)
    offenses = record_offenses(simulation)
    assert list_refusals(finish_simulation(simulation)) == [] and not offenses
    assert count_recoveries(simulation, "rerouted_slices")
    metrics = simulation.history.commits[2].record.metrics
    if not has_failover:
        expected = get_max_bits(simulation, 3, ("", "/relay"))
        assert metrics.machine_bits_max == pytest.approx(expected, rel=0.05)


def create_spec(worker_count, *settings):
    settings = ["training.batch_size=8000", "coding.shards=8000", *settings]
    inputs = job.JobInputs("", (job.Region("dense", 10_000),), "")
    return job.create_job_spec("job", load_job_config(None, settings), inputs, worker_count)


def test_job_whose_reports_exceed_the_budget_is_refused():
    with pytest.raises(InputError, match=r"bit_budget = 8\.5 .* lower coding\.shards"):
        create_spec(24, "coding.trusted_audits=false")
    assert create_spec(48, "coding.trusted_audits=false") and create_spec(24)


def test_constants_of_the_refusal_are_those_of_the_summaries():
    assert job.MAX_SEGMENT_LENGTH == kernels.MAX_SEGMENT_LENGTH
    assert get_summary_type(5, 0).itemsize == job.SUMMARY_BYTES + 5 * job.SUMMARY_BYTES_PER_SEGMENT
