"""The audits of a later step never take all of a worker's room from the oldest step."""

from functools import partial

import pytest
from protocol.protocol_fixtures import (
    count_recoveries,
    finish_simulation,
    measure_step_seconds,
    run_until_planned,
)
from protocol.test_gradient_capacity import create_schedule
from simulation.cluster import Simulation

from gradcode.protocol.messages import LEADER, Attestation, Progress
from gradcode.protocol.worker.core import WorkerCore


@pytest.mark.parametrize("version", [2, 3])
def test_a_worker_that_fills_its_room_with_audits_of_the_child_does_not_delay_the_parent(version):
    """It reports them ahead of their turn, and never attests them."""
    simulation = Simulation(create_schedule(9, *[1000] * 15, step_count=4))
    liar, child = simulation.clients["worker-0"], run_until_planned(simulation, version)
    liar.filters.append(lambda m: isinstance(m, Attestation) and m.step_id == child.step_id)
    for shard, names in enumerate(child.attempt.tasks.assigned):
        if liar.name in names:
            liar.send(LEADER, Progress(child.step_id, shard, b"false"))
    assert count_recoveries(finish_simulation(simulation), "recomputed_shards") == 0
    assert measure_step_seconds(simulation, 1) < 2


@pytest.mark.parametrize("capacity", [9, 11])
def test_audits_of_a_child_without_a_key_leave_room_for_replacements_in_the_parent(capacity):
    """The owners have no vector of weights for the child until the parent is saved."""
    simulation = Simulation(create_schedule(1000, *[capacity] * 15, step_count=4))
    simulation.job.numerics.optimizer.count_spare_weight_vectors = lambda: -1
    parent, worker = run_until_planned(simulation, 2), simulation.clients["worker-0"]
    worker.filters.append(lambda message: isinstance(message, Attestation))
    parent.verifier.handle_tick = lambda now: None  # The worker is not replaced yet.
    run_until_planned(simulation, 3)
    simulation.run_for_seconds(2)
    del parent.verifier.handle_tick
    simulation.crash_client(worker, 0)
    simulation.run_for_seconds(1)
    assert parent.is_final
    assert count_recoveries(finish_simulation(simulation), "recomputed_shards") == 0


class EarlyAttester(WorkerCore):
    """Attests an audit before it reports it. A further attestation then ends its deadline."""

    def send_frame(self, step, destination, message, payload=b""):
        if isinstance(message, Progress) and step.request:
            self.attest_shard(step, message.shard)
            self.environment.call_later(0.01, partial(self.send_late_report, step, message))
        else:
            super().send_frame(step, destination, message, payload)

    def send_late_report(self, step, report):
        super().send_frame(step, LEADER, report)
        for shard in sorted(set(range(self.job.spec.shard_count)) - step.attested)[-1:]:
            self.attest_shard(step, shard)

    def attest_shard(self, step, shard):
        step.attested.add(shard)
        results = {shard: self.compute_shard(step, self.store.weights[step.parent_id], shard)}
        super().send_frame(step, LEADER, *self._create_attestation(step, step.request, results))


def test_an_audit_that_is_attested_before_its_report_makes_room_for_the_next():
    simulation = Simulation(create_schedule(5, 5, *[1000] * 14))
    for name in ("worker-0", "worker-1"):
        simulation.clients[name].core.__class__ = EarlyAttester
    assert count_recoveries(finish_simulation(simulation), "recomputed_shards") == 0
    assert measure_step_seconds(simulation, 1) < 1.5
