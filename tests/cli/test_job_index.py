"""Listings and ledgers of a replica whose local log is behind, or long."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from cli.test_verdict import create_job, create_record
from msgspec.structs import replace

from gradcode.jobs.catalog import JobIndex, read_ledger
from gradcode.nodes.coordinator import node
from gradcode.schema.ledger import Ledger
from gradcode.schema.records import CONTROL_STREAM, ControlState
from gradcode.schema.status import ClusterStatus, Event
from gradcode.storage.entry import Entry
from gradcode.storage.retention import StreamUsage


class MemoryLog:
    def __init__(self):
        self.streams, self.read_entry_count = {}, 0

    def append_record(self, stream, record):
        entries = self.streams.setdefault(stream, [])
        entries.append(Entry(stream, len(entries) + 1, "", msgspec.msgpack.encode(record), ()))

    async def read_head(self, stream):
        return self.streams.get(stream, [None])[-1]

    async def read_entries(self, stream, first, last):
        self.read_entry_count += last - first + 1
        return self.streams[stream][first - 1 : last]


def test_listing_has_the_saved_version_although_the_local_disk_is_behind():
    index, job = JobIndex(log := MemoryLog()), create_job()
    for version in (1, 2, 3):  # Each is the result of a resume.
        log.append_record("job", create_record(version, 0))
        log.append_record(CONTROL_STREAM, ControlState(replace(job, submitted_at=version)))
        (listing,) = asyncio.run(index.list_jobs({"job": StreamUsage(last_index=1)}))
        assert (listing.saved_version, listing.model_digest) == (version, f"digest-{version}")


def test_ledger_of_an_earlier_job_reads_each_control_entry_once():
    index, job = JobIndex(log := MemoryLog()), create_job()
    for version in range(1, job.target_version + 1):
        log.append_record("job", create_record(version, 0))
    log.append_record(CONTROL_STREAM, ControlState(job))
    for _ in range(999):
        log.append_record(CONTROL_STREAM, ControlState())
    for _ in range(3):
        assert asyncio.run(read_ledger(index, "job")).job == job
    assert log.read_entry_count <= 1000


@pytest.mark.parametrize("reads_listing", [False, True])
@pytest.mark.parametrize(
    ("state", "expected"), [("queued", ("queued", 0)), ("stopped", ("running", 2))]
)
def test_state_and_version_have_coexisted(reads_listing, state, expected):
    """The job starts or resumes, and saves a version, after the control entry has been read."""
    index, job = JobIndex(log := MemoryLog()), create_job(state=state)
    log.append_record(
        CONTROL_STREAM, ControlState(queue=(job,)) if state == "queued" else ControlState(job)
    )
    if state == "stopped":
        log.append_record("job", create_record(1, 0))
    read_head = log.read_head

    async def read_head_after_start(stream):
        if stream != CONTROL_STREAM and len(log.streams[CONTROL_STREAM]) == 1:
            started_job = replace(job, state="running", submitted_at=5.0)
            log.append_record(CONTROL_STREAM, ControlState(started_job))
            log.append_record("job", create_record(len(log.streams.get("job", [])) + 1, 0))
        return await read_head(stream)

    log.read_head = read_head_after_start
    if reads_listing:
        (listing,) = asyncio.run(index.list_jobs({}))
        assert (listing.state, listing.saved_version) == expected
    else:
        ledger = asyncio.run(read_ledger(index, "job"))
        assert (ledger.job.state, ledger.saved_version) == expected


def test_status_has_the_events_of_its_own_job(monkeypatch):
    first = create_job(state="running")
    second = replace(first, spec=replace(first.spec, job_id="next"))
    status = ClusterStatus("a", 1, second, 0, "", events=[Event(0.0, "start", 0, "next")])
    coordinator = node.Coordinator.__new__(node.Coordinator)
    coordinator.credentials = SimpleNamespace(identity=SimpleNamespace(name="a"))
    coordinator.replica, coordinator.job_index = SimpleNamespace(leader_name="a"), None
    coordinator._leader = SimpleNamespace(get_status=lambda: status)
    monkeypatch.setattr(node, "read_ledger", AsyncMock(side_effect=map(Ledger, (first, second))))
    result = asyncio.run(coordinator.read_status())
    assert result.job.spec.job_id == result.events[0].message
