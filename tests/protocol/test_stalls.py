"""A single worker or relay cannot keep the leader from saving versions."""

from dataclasses import replace as replace_fields

from msgspec.structs import replace
from protocol.protocol_fixtures import count_recoveries, finish_simulation, list_events
from simulation.cluster import Simulation
from simulation.schedule import Fault, Schedule

from gradcode.protocol.leader.core import TAKEOVER_QUIET_SECONDS
from gradcode.protocol.messages import LEADER, ErrorReport, Progress
from gradcode.protocol.statements import encode_error_statement
from gradcode.schema.config import CodingConfig
from gradcode.testing.faults import RelayFault, Stop

SCHEDULE = Schedule(shards_per_group=8)


def test_a_reconnecting_worker_does_not_delay_the_first_step_of_a_term():
    """worker-1 is gone, so the new leader starts only after a period without a new worker."""
    faults = (Fault("leave", 2, "plan", ("worker-1",)), Fault("failover", 2, "plan", seconds=0.5))
    simulation = Simulation(Schedule(faults=faults))
    worker = simulation.clients["worker-0"]

    def reconnect_repeatedly():
        worker.reconnect()
        simulation.clock.call_later(TAKEOVER_QUIET_SECONDS / 2, reconnect_repeatedly)

    simulation.run_until(lambda: len(simulation.leaders) == 2)
    reconnect_repeatedly()
    deadline = simulation.clock.now + 5 * TAKEOVER_QUIET_SECONDS
    simulation.run_until(lambda: simulation.clock.now > deadline)
    assert simulation.leader.core.pipeline.is_started
    finish_simulation(simulation)


def test_a_reconnecting_worker_forces_one_recomputation_per_step():
    simulation = Simulation(SCHEDULE)
    simulation.run_until_saved(1)
    worker, pipeline = simulation.clients["worker-0"], simulation.leader.core.pipeline
    step_id = pipeline.steps[-1].attempt.plan.step_id

    def report_and_reconnect(count):
        fields = (step_id, count % SCHEDULE.shards_per_group, "error")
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
    assert count_recoveries(simulation, "traces") > 0
    assert list_events(simulation, "refusal") == []


def test_false_durations_do_not_delay_the_hedge_for_a_silent_worker():
    coding = CodingConfig(1, 1, audits=1, trusted_audits=False)
    schedule = Schedule(coding=coding, group_size=4, segment_count=1, step_count=44)
    simulation = Simulation(schedule)
    liar = simulation.clients["worker-1"]

    def send_false_duration(destination, message, payload=b"", send=liar.send):
        is_false = isinstance(message, Progress)
        send(destination, replace(message, seconds=80_000.0) if is_false else message, payload)

    liar.send = send_false_duration
    simulation.run_until_saved(40)
    assert simulation.leader.core.fleet.timings.latencies.shard < 1
    simulation.clients["worker-0"].pause()
    finish_simulation(simulation)


def test_a_group_whose_workers_all_stop_computing_is_refilled():
    schedule = Schedule(coding=CodingConfig(0, 0, audits=1), group_count=3, group_size=2)
    probe = Simulation(schedule)
    probe.run_until_saved(1)
    names = tuple(probe.leader.core.pipeline.steps[0].attempt.groups[0].by_name)
    stop = Stop(step=1, workers=names, phase="compute", repeat=True)
    finish_simulation(Simulation(replace_fields(schedule, behaviors=(stop,))))


def test_a_leader_saves_with_one_candidate_while_a_snapshot_holds_a_state(monkeypatch):
    def count_peak_candidates(held_count):
        simulation, counts = Simulation(SCHEDULE), []
        simulation.run_until(lambda: simulation.leader is not None)
        pipeline = simulation.leader.core.pipeline
        monkeypatch.setattr(pipeline._environment, "count_held_states", lambda: held_count)

        def record_count():
            counts.append(sum(step.candidate is not None for step in pipeline.steps))
            return pipeline.is_ended

        simulation.run_until(record_count)
        finish_simulation(simulation)
        return max(counts)

    assert [count_peak_candidates(held_count) for held_count in (0, 1)] == [2, 1]
