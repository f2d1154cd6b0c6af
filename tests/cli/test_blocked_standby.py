"""A load that blocked while a coordinator followed does not block its term as the leader."""

import asyncio
import threading
from unittest.mock import Mock

from msgspec.structs import replace
from storage.test_retention_policy import create_job
from transport.endpoints import run_on_uvloop

from gradcode.common.parallel import get_cancellation
from gradcode.nodes.coordinator import standby as standby_module
from gradcode.nodes.coordinator.cancellation import OperationCancelled
from gradcode.schema.records import ControlState


@run_on_uvloop
async def test_new_leader_loads_the_next_job_once_the_blocked_one_is_stopped(monkeypatch):
    blocked, has_started = replace(create_job("blocked"), state="running"), threading.Event()

    def load_job(spec, *_):
        if spec.job_id == "blocked":
            has_started.set()
            get_cancellation().wait(30)
        return spec.job_id

    monkeypatch.setattr(standby_module, "load_job", load_job)
    monkeypatch.setattr(standby_module, "release_idle_memory", Mock())
    controls = [ControlState(blocked)]
    standby = standby_module.Standby(Mock(), lambda: controls[-1])
    task = asyncio.create_task(standby._follow_job(blocked))
    assert await asyncio.to_thread(has_started.wait, 30)
    standby.is_following = False
    controls.append(ControlState(replace(blocked, state="stopped")))
    (error,) = await asyncio.gather(task, return_exceptions=True)
    assert isinstance(error, OperationCancelled)
    assert await standby.get_job(create_job("next").spec) == "next"
