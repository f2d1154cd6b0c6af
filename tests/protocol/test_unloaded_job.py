"""A stop and the deadline end a job that the leader is still loading."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from simulation.schedule import Schedule

from gradcode.nodes.coordinator import leader as leader_module
from gradcode.schema.records import ControlState, JobRecord


@pytest.mark.parametrize(
    ("method", "expected_state"), [("stop_job", "stopped"), ("end_expired_job", "deadline")]
)
def test_job_ends_during_its_load_and_does_not_start_afterwards(
    monkeypatch, method, expected_state
):
    record = JobRecord(Schedule().create_spec(), 10, 8, 1.0, probe_checks={"source": "digest"})
    monkeypatch.setattr(leader_module, "check_coordinator", Mock())
    monkeypatch.setattr(leader_module, "LeaderCore", create_core := Mock())

    async def end_job():
        is_loading, is_loaded = asyncio.Event(), asyncio.Event()

        async def load_job(spec, *_):
            is_loading.set()
            await is_loaded.wait()
            return Mock()

        replica, sessions = Mock(data_loss_id=0, get_local_head=lambda _: None), Mock(by_name={})
        arguments = (AsyncMock(), ControlState(record), sessions, Mock(get_job=load_job), Mock())
        leader = leader_module.Leader(Mock(), replica, *arguments)
        leader._environment.save_control = lambda state, blobs, on_saved: on_saved()
        leader._environment.set_job = Mock()
        takeover = asyncio.create_task(leader._take_over())
        await is_loading.wait()
        await asyncio.wait_for(getattr(leader, method)(), 20)
        is_loaded.set()
        await takeover
        return leader.control.saved.job.state

    assert asyncio.run(end_job()) == expected_state
    create_core.assert_not_called()
