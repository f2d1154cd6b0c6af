"""On full disks, only a job that goes on training waits for the copy of its best weights."""

import asyncio
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace
from protocol.test_job_manager import create_job, create_manager

from gradcode.errors import InputError
from gradcode.jobs.validation import read_best_weights, read_validations
from gradcode.nodes.coordinator import jobs
from gradcode.schema.records import ControlState
from gradcode.storage.entry import Entry
from gradcode.storage.space import DiskFull

WEIGHTS = np.arange(4, dtype="<f4")
SHORTAGE = DiskFull("the disk of a and b is full")


class ValidationLog:
    """The job's head is self.version. In place of their digests, entries have their blobs."""

    def __init__(self, version):
        self.version, self.loss, self.entries = version, 1.0, []

    async def read_head(self, stream):
        if stream.endswith(".validation"):
            return self.entries[-1] if self.entries else None
        return Mock(index=self.version)

    async def read_entries(self, stream, first, last):
        return self.entries[first - 1 : last]

    async def read_blob(self, digest):
        return digest

    async def append_entry(self, stream, body, blobs):
        self.entries.append(Entry(stream, len(self.entries) + 1, "", body, tuple(blobs)))

    async def validate_version(self, job, version):
        return {"validation_loss": self.loss}, Mock(weights=WEIGHTS)


def create_full_cluster(state, version):
    job = create_job("job", state)
    training = replace(job.spec.config.training, validation_interval=5)
    job = replace(job, spec=replace(job.spec, config=replace(job.spec.config, training=training)))
    leader, manager = create_manager(ControlState(job), AsyncMock())
    log, replica = ValidationLog(version), manager._replica
    replica.read_head, replica.read_entries = log.read_head, log.read_entries
    replica.get_local_head = lambda _: Mock(index=log.version)
    manager._leadership.append, manager._validate_version = log.append_entry, log.validate_version
    manager._leadership.check_space.side_effect = SHORTAGE
    manager.find_submitted_job, leader.submit_job = AsyncMock(return_value=None), AsyncMock()
    return leader, manager, log


@pytest.mark.parametrize("state", ["stopped", "deadline", "finished"])
def test_ended_job_gets_its_validation_and_verdict_on_full_disks(state):
    async def store_verdict():
        leader, manager, log = create_full_cluster(state, 3)
        await asyncio.wait_for(manager._perform_due_work(), 5)
        return leader.control.saved.job, await read_validations(log, "job")

    job, (record,) = asyncio.run(store_verdict())
    assert (record.best_version, record.metrics) == (3, {"validation_loss": 1.0})
    assert job.quality_gate and "validation failed" not in job.quality_gate.reason


def test_resume_first_stores_the_best_weights_that_did_not_fit(monkeypatch):
    monkeypatch.setattr(jobs, "restore_weights", AsyncMock(return_value=WEIGHTS), raising=False)

    async def resume_job():
        leader, manager, log = create_full_cluster("stopped", 3)
        await asyncio.wait_for(manager._perform_due_work(), 5)
        records = await read_validations(log, "job")
        resumed = replace(leader.control.saved.job, state="running", quality_gate=None)
        with pytest.raises(InputError, match=r"a and b is full.*jobs --delete"):
            await manager.submit_job(resumed)
        leader.submit_job.assert_not_awaited()
        manager._leadership.check_space.side_effect = None
        for _ in range(2):
            assert await manager.submit_job(resumed) == "job"
        assert len(log.entries) == 2 and await read_validations(log, "job") == records
        for log.version, log.loss, best_version in [(5, 2.0, 3), (10, 0.5, 10)]:
            await manager._store_validation(resumed, log.version, lambda: True)
            assert (await read_best_weights(log, "job", best_version) == WEIGHTS).all()
        assert [record.version for record in await read_validations(log, "job")] == [3, 5, 10]

    asyncio.run(resume_job())


def test_status_names_the_disks_for_which_the_best_weights_wait():
    async def wait_for_space():
        leader, manager, log = create_full_cluster("running", 5)
        leader._sessions.by_name = {}
        task = asyncio.create_task(manager._perform_due_work())
        while not manager._leadership.check_space.await_count:
            await asyncio.sleep(0)
        status = leader.get_status()
        assert status.waiting and not log.entries
        assert str(SHORTAGE) in status.activity and "jobs --delete" in status.activity
        manager._leadership.check_space.side_effect = None
        await task
        assert "full" not in leader.get_status().activity
        assert (await read_best_weights(log, "job", 5) == WEIGHTS).all()

    asyncio.run(asyncio.wait_for(wait_for_space(), 20))
