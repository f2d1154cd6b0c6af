"""What a leader refuses to resume."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace
from simulation.schedule import Schedule

from gradcode.errors import InputError
from gradcode.nodes.coordinator.leader import Leader
from gradcode.schema.records import ControlState, JobRecord


def test_a_job_that_halts_while_its_resubmission_loads_is_not_resumed():
    record = JobRecord(Schedule().create_spec(), 10, 8, probe_digest="probe")
    halted = replace(record, state="failed", message="version 3 is wrong", invalid_version=3)

    async def resubmit_job():
        async def load_job(spec, *_):
            leader.control.update(job=halted)
            return Mock(probe_digest="probe")

        leadership, standby = AsyncMock(), Mock(get_job=load_job)
        state = ControlState(record)
        replica = Mock(get_local_head=lambda stream: None, data_loss_id=None)
        leader = Leader(Mock(), replica, leadership, state, Mock(), standby, Mock())
        with pytest.raises(InputError, match="cannot be resumed: version 3 is wrong"):
            await leader.submit_job(record, "operator")
        assert leader.control.latest.job == halted

    asyncio.run(resubmit_job())
