"""Which workers the status shows as slow."""

from dataclasses import replace

import pytest
from protocol.protocol_fixtures import THREE_SITES, WITH_RELAYS
from simulation.cluster import Simulation

from gradcode.schema.config import CodingConfig


def list_abnormal_workers(simulation):
    fleet, now = simulation.leader.core.fleet, simulation.clock.now
    return [m.name for m in fleet.workers.values() if fleet.get_state(m, now)[0] != "active"]


@pytest.mark.parametrize("schedule", [WITH_RELAYS, THREE_SITES])
@pytest.mark.parametrize("trusted_audits", [False, True])
def test_a_worker_that_never_finishes_a_shard_is_shown(schedule, trusted_audits):
    coding = CodingConfig(trusted_audits=trusted_audits)
    simulation = Simulation(replace(schedule, coding=coding, step_count=60, audit_thread_count=16))
    simulation.clients["worker-3"].compute_factor = 20
    for version in range(30, 50):
        simulation.run_until_saved(version)
        assert list_abnormal_workers(simulation) == ["worker-3"]
