"""A request that would overflow the control entry is refused, and does not end the term."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace
from protocol.test_job_manager import create_job, create_manager, run_queue

from gradcode.errors import InputError
from gradcode.schema.records import ControlState, Exclusion


def create_names(name_count):
    return tuple(f"worker-{index:056}" for index in range(name_count))


def create_exclusions(name_count):
    return tuple(Exclusion(name, "job", 1, "lied", "a" * 64) for name in create_names(name_count))


@pytest.mark.parametrize("method_name", ["_start_job", "enqueue_job"])
def test_job_that_does_not_fit_beside_the_open_uploads_is_refused(method_name):
    async def submit_job():
        load_job = AsyncMock(side_effect=ValueError("the load has begun"))
        state = ControlState(uploads=dict.fromkeys(create_names(8_800), 0.0))
        _, manager = create_manager(state, load_job)
        manager._retention.read_submission_times.return_value = {}
        await getattr(manager, method_name)(replace(create_job("a", "running"), name="x" * 450_000))

    with pytest.raises(InputError, match="8,800 open uploads"):
        asyncio.run(submit_job())


@pytest.mark.parametrize("method_name", ["submit_job", "enqueue_job"])
def test_refused_job_leaves_no_open_upload(method_name):
    async def submit_job():
        state = ControlState(create_job("other", "running"), uploads={"a": 1.0, "b": 1.0})
        _, manager = create_manager(state, AsyncMock())
        manager._retention.read_submission_times.return_value = {}
        with pytest.raises(InputError, match=r"still running|record has"):
            job = replace(create_job("a", "running"), name="x" * 10**6)
            await getattr(manager, method_name)(job)
        return manager._control.latest

    assert list(asyncio.run(submit_job()).uploads) == ["b"]


def test_queued_job_whose_inherited_exclusions_do_not_fit_fails():
    job = replace(create_job("a", "queued"), inherited_exclusions=create_exclusions(6000))
    (job,) = asyncio.run(run_queue(ControlState(queue=(job,)))).dequeued
    assert job.state == "failed" and "the control state would have" in job.message


def test_job_starts_after_40_000_deletions():
    deleted_ids = tuple(f"job-20270101-000000-{index:06x}" for index in range(40_000))
    state = ControlState(queue=(create_job("a", "queued"),), deleted_job_ids=deleted_ids)
    (job,) = asyncio.run(run_queue(state)).dequeued
    assert "the load has begun" in job.message
