"""Listings and ledgers of a replica whose local log is behind, or long."""

import asyncio

import msgspec
from cli.test_verdict import create_job, create_record
from msgspec.structs import replace

from gradcode.jobs.catalog import JobIndex, read_ledger
from gradcode.schema.records import CONTROL_STREAM, ControlState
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
