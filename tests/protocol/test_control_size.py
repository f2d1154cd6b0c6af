"""A request that would overflow the control entry is refused, and does not end the term."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace
from protocol.test_job_manager import create_job, create_manager, run_queue
from transport.endpoints import run_on_uvloop

from gradcode.errors import InputError
from gradcode.nodes.coordinator.control_log import ControlLog
from gradcode.nodes.coordinator.node import Coordinator
from gradcode.schema.records import ControlState, Exclusion
from gradcode.storage.entry import MAX_BODY_SIZE


def create_names(name_count):
    return tuple(f"worker-{index:056}" for index in range(name_count))


def create_exclusions(name_count):
    return tuple(Exclusion(name, "job", 1, "lied", "a" * 64) for name in create_names(name_count))


@pytest.mark.parametrize("method_name", ["_start_job", "enqueue_job"])
def test_job_that_does_not_fit_beside_the_revoked_names_is_refused(method_name):
    async def submit_job():
        load_job = AsyncMock(side_effect=ValueError("the load has begun"))
        _, manager = create_manager(ControlState(revoked=create_names(10_000)), load_job)
        manager._retention.read_submission_times.return_value = {}
        await getattr(manager, method_name)(replace(create_job("a", "running"), name="x" * 450_000))

    with pytest.raises(InputError, match="10,000 revoked names"):
        asyncio.run(submit_job())


def test_queued_job_whose_inherited_exclusions_do_not_fit_fails():
    job = replace(create_job("a", "queued"), inherited_exclusions=create_exclusions(2500))
    (job,) = asyncio.run(run_queue(ControlState(queue=(job,)))).dequeued
    assert job.state == "failed" and "2,500 exclusions" in job.message


@run_on_uvloop
async def test_revocation_that_does_not_fit_is_refused_unless_it_is_stored():
    names, coordinator = create_names(16_100), Coordinator.__new__(Coordinator)
    coordinator.credentials = SimpleNamespace(cluster=SimpleNamespace(coordinators=()))
    coordinator.revocations = Mock()
    coordinator._leader, _ = create_manager(ControlState(revoked=names), None)
    coordinator._leader.add_revocations = AsyncMock()
    await coordinator.revoke(names[0])
    with pytest.raises(InputError, match="16,101 revoked names"):
        await coordinator.revoke("worker")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each entry has every exclusion")
@run_on_uvloop
async def test_control_entry_with_many_exclusions_fits_in_the_log():
    exclusions, leadership = {item.name: item for item in create_exclusions(5000)}, AsyncMock()
    log = ControlLog(Mock(get_local_head=lambda _: None), leadership)
    await log.write_state(ControlState(exclusions=exclusions), [])
    assert max(len(call.args[1]) for call in leadership.append.await_args_list) <= MAX_BODY_SIZE
