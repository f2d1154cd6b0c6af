"""The leader checks signatures in batches, and blames no worker for the time that this takes."""

from protocol.protocol_fixtures import (
    ONE_GROUP,
    count_recoveries,
    finish_simulation,
    record_offenses,
)
from simulation.cluster import Simulation


def test_a_slow_signature_check_gets_larger_batches_and_makes_no_attestation_late():
    simulation, sizes = Simulation(ONE_GROUP), []
    leader, offenses = simulation.leader, record_offenses(simulation)
    submit = leader.submit

    def submit_slowly(executor, function, callback):
        if executor != "signature":
            return submit(executor, function, callback)
        sizes.append(len(function.args[0]))
        return leader.call_later(0.3, lambda: submit(executor, function, callback))

    leader.submit = submit_slowly
    finish_simulation(simulation)
    assert max(sizes) >= len(ONE_GROUP.worker_names) - 1
    assert (count_recoveries(simulation, "late_attestations"), offenses) == (0, {})
