"""A few workers or relays cannot keep the leader from saving versions."""

from dataclasses import replace

import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    count_recoveries,
    finish_simulation,
    list_refusals,
    measure_step_seconds,
    run_schedule,
    run_until_planned,
)
from simulation.cluster import Simulation
from simulation.schedule import Fault, Schedule

from gradcode.protocol.leader.replanner import NEW_JOB_STEADY_SECONDS, TAKEOVER_STEADY_SECONDS
from gradcode.protocol.messages import (
    LEADER,
    ErrorReport,
    Progress,
)
from gradcode.protocol.statements import encode_error_statement
from gradcode.schema.config import CodingConfig
from gradcode.testing.faults import RelayFault, Stop

SCHEDULE = replace(ONE_GROUP, shards_per_group=8)


def test_a_reconnecting_worker_does_not_delay_the_first_step_of_a_term():
    """worker-1 is gone, so the new leader starts only after a period without a new worker."""
    faults = (Fault("leave", 2, "plan", ("worker-1",)), Fault("failover", 2, "plan", seconds=0.5))
    simulation = Simulation(Schedule(faults=faults))
    worker = simulation.clients["worker-0"]

    def reconnect_repeatedly():
        worker.reconnect()
        simulation.clock.call_later(TAKEOVER_STEADY_SECONDS / 2, reconnect_repeatedly)

    simulation.run_until(lambda: len(simulation.leaders) == 2)
    reconnect_repeatedly()
    deadline = simulation.clock.now + 5 * TAKEOVER_STEADY_SECONDS
    simulation.run_until(lambda: simulation.clock.now > deadline)
    assert simulation.leader.core.pipeline.is_started
    finish_simulation(simulation)


def test_a_reconnecting_worker_forces_at_most_one_recomputation_per_step():
    simulation = Simulation(SCHEDULE)
    simulation.run_until_saved(1)
    worker, pipeline = simulation.clients["worker-0"], simulation.leader.core.pipeline
    step = run_until_planned(simulation, pipeline.steps[-1].version + 1)
    assigned = step.attempt.tasks.assigned  # The leader ignores a report about another shard.
    first_shard = next(n for n in range(SCHEDULE.shards_per_group) if worker.name in assigned[n])

    def report_and_reconnect(count):
        fields = (step.step_id, (first_shard + count) % SCHEDULE.shards_per_group, "error")
        signature = worker.sign(encode_error_statement(*fields))
        worker.send(LEADER, ErrorReport(*fields, "", signature))
        worker.reconnect()
        if count < 100:
            delay_seconds = SCHEDULE.shard_seconds / 4
            simulation.clock.call_later(delay_seconds, lambda: report_and_reconnect(count + 1))

    simulation.clock.call_later(0, lambda: report_and_reconnect(0))
    finish_simulation(simulation)
    assert count_recoveries(simulation, "recomputed_shards") == 1


def test_a_withheld_trace_costs_a_resend_and_no_refusal():
    lie = RelayFault(relays=("relay-0",), behavior="wrong_sum_without_trace")
    simulation = finish_simulation(Simulation(Schedule(relay_count=2, behaviors=(lie,))))
    assert count_recoveries(simulation, "rerouted_slices") > 0
    assert list_refusals(simulation) == []


def test_a_group_whose_workers_all_stop_computing_is_refilled():
    schedule = Schedule(coding=CodingConfig(0, 0, audits=1), group_count=3, group_size=2)
    probe = Simulation(schedule)
    probe.run_until_saved(1)
    names = tuple(m.name for m in probe.leader.core.pipeline.steps[0].attempt.placement.groups[0])
    stop = Stop(step=1, workers=names, phase="compute", repeat=True)
    finish_simulation(Simulation(replace(schedule, behaviors=(stop,))))


def repeat_call(simulation, seconds, function):
    function()
    simulation.clock.call_later(seconds, lambda: repeat_call(simulation, seconds, function))


def test_a_fleet_that_is_one_short_starts_although_workers_keep_being_replaced():
    simulation = Simulation(replace(ONE_GROUP, absent_worker_count=1))
    workers, started_at = list(simulation.clients.values()), simulation.clock.now

    def replace_worker():
        workers.pop(0).crash()
        simulation.clock.call_later(1, lambda: workers.append(simulation.add_worker()))

    repeat_call(simulation, 5, replace_worker)
    simulation.run_until_saved(1)
    assert simulation.clock.now - started_at < NEW_JOB_STEADY_SECONDS + 5
    finish_simulation(simulation)


@pytest.mark.parametrize("is_reused", [False, True])
def test_idle_progress_reports_move_no_timeout_and_do_not_delay_a_hedge(is_reused):
    stop = Stop(step=2, workers=("worker-0",), phase="plan")
    schedule = replace(ONE_GROUP, step_count=40, behaviors=(stop,))
    clean, simulation = run_schedule(schedule), Simulation(schedule)
    worker, core, estimates = simulation.clients["worker-0"], simulation.leader.core, set()
    simulation.run_until_saved(2)

    def send_reports():
        for step in core.pipeline.steps:
            for shard in range(simulation.spec.shard_count):
                if worker.name not in step.attempt.tasks.assigned[shard]:
                    worker.send(LEADER, Progress(step.step_id, shard, b"", (0,), is_reused))

    repeat_call(simulation, 0.01, send_reports)
    simulation.run_until(lambda: estimates.add(core.fleet.timings.task_seconds))
    assert [min(estimates), max(estimates)] == pytest.approx([schedule.shard_seconds] * 2, rel=0.2)
    assert measure_step_seconds(simulation, 3) < 1.1 * measure_step_seconds(clean, 3)


@pytest.mark.parametrize("behavior", ["silent", "withhold_sum", "false_receipts"])
def test_timeouts_do_not_grow_while_every_step_waits_for_one(behavior):
    relay_names = tuple(f"relay-{index}" for index in range(8))
    schedule = replace(ONE_GROUP, relay_count=8, step_count=12)
    fault = RelayFault(relays=relay_names, behavior=behavior)
    clean, simulation = run_schedule(schedule), Simulation(replace(schedule, behaviors=(fault,)))
    timings, estimates = simulation.leader.core.fleet.timings, set()
    simulation.run_until(lambda: estimates.add(timings.step_seconds * bool(timings.step.seconds)))
    assert max(estimates) < 2 * clean.leader.core.fleet.timings.step_seconds
    finish_simulation(simulation)
