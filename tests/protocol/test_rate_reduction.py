"""The restart of a job for a reduction of its learning rate."""

import asyncio
from unittest.mock import AsyncMock, Mock

from protocol.protocol_fixtures import ONE_GROUP
from simulation.cluster import Simulation

from gradcode.nodes.coordinator.leader import Leader


def test_restart_waits_neither_for_departed_workers_nor_for_stragglers():
    before, after = Simulation(ONE_GROUP), Simulation(ONE_GROUP)
    before.run_until_saved(1)
    for name in ONE_GROUP.worker_names[:3]:
        before.leader.core.handle_leave(name)
        after.crash_client(after.clients[name], 0)
    for name in ONE_GROUP.worker_names[3:5]:
        after.clients[name].pause()
    leader = Mock(_job_lock=asyncio.Lock(), _core=before.leader.core, control=before.leader.control)
    leader._await_job_end, leader._update_control = AsyncMock(), AsyncMock()
    leader._start_job = AsyncMock(
        side_effect=lambda is_takeover: setattr(leader, "_core", after.leader.core)
    )
    asyncio.run(Leader.reduce_rate(leader, before.leader.control.latest.job, before.spec, 1))
    after.run_for_seconds(5)
    assert after.history.commits
