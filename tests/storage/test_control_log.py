"""The size of the control log under churn."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace
from protocol.test_control_size import create_exclusions, create_names
from storage.replica_cluster import ALL, STREAM
from storage.test_retention_policy import create_job
from transport.endpoints import run_on_uvloop

from gradcode.errors import InputError
from gradcode.jobs import control_entry
from gradcode.jobs.catalog import JobIndex, read_ledger
from gradcode.jobs.retention import find_first_kept_index
from gradcode.nodes.coordinator.control_log import ControlLog
from gradcode.nodes.coordinator.revocation_log import RevocationLog, RevocationWriter
from gradcode.protocol.leader.home_group_note import decode_former_groups, decode_home_groups
from gradcode.schema.records import CONTROL_STREAM, REVOCATION_STREAM, ControlState, Readmission
from gradcode.schema.revocations import RevocationRecord
from gradcode.storage.entry import LeadershipLost
from gradcode.storage.rules import RetentionRules


async def test_replaced_workers_add_no_entry_and_their_groups_survive_a_failover(cluster):
    leadership = await cluster.bootstrap(entry_count=0)
    state = ControlState(create_job("a"), groups={"worker-0": 3}, home_groups={"worker-0": 5})
    state = replace(state, former_groups={"worker-0": (4, 5)})
    await leadership.append(CONTROL_STREAM, msgspec.msgpack.encode(state))  # As 0.2.0 did.
    log = ControlLog(cluster[0], leadership)
    assert await log.read_state() == state
    for first in range(50):
        state = replace(state, groups={f"worker-{n}": n % 30 for n in range(first, first + 480)})
        await log.write_state(state, [])
    assert cluster[0].get_local_head(CONTROL_STREAM).index == 2
    state = replace(state, revoked=("worker-1",))
    await log.write_state(state, [])
    assert b"worker-100" not in cluster[0].get_local_head(CONTROL_STREAM).body

    await cluster.stop(0)
    leadership = await cluster[1].campaign()
    assert await ControlLog(cluster[1], leadership).read_state() == state
    other_state = ControlState(create_job("b"))
    await leadership.append(CONTROL_STREAM, msgspec.msgpack.encode(other_state))
    assert await ControlLog(cluster[1], leadership).read_state() == other_state


async def test_deleted_ids_and_a_long_queue_keep_an_entry_small(cluster, monkeypatch):
    cluster.rules = RetentionRules(find_first_kept_index)
    leadership = await cluster.bootstrap(entry_count=3)
    deleted_ids = (STREAM, *(f"job-20270101-000000-{index:06x}" for index in range(1000)))
    queue = tuple(create_job(f"queued-{index}", f"seed={index}") for index in range(80))
    state = ControlState(deleted_job_ids=deleted_ids, queue=queue)
    await ControlLog(cluster[0], leadership).write_state(state, [])
    state = replace(state, deleted_job_ids=(*deleted_ids, "last"))
    await ControlLog(cluster[0], leadership).write_state(state, [])
    head = cluster[0].get_local_head(CONTROL_STREAM)
    assert not head.blobs and len(head.body) < 10_000 < len(msgspec.msgpack.encode(state)) / 10

    for index in ALL:
        await cluster[index].wait_for_entry(STREAM, 3)
        await cluster[index].compact_stream(STREAM, keeps_last_snapshot=False)
    monkeypatch.setattr(control_entry, "_deletion_pages", {})
    await cluster.replace_disk(0)  # Only a page shows that the job's payloads were deleted.
    assert await ControlLog(cluster[0], await cluster[0].campaign()).read_state() == state
    with pytest.raises(InputError, match="has been deleted"):
        await read_ledger(JobIndex(cluster[1]), STREAM)


async def test_home_groups_outlast_another_job_within_a_size_limit(cluster, monkeypatch):
    monkeypatch.setattr("gradcode.protocol.leader.home_group_note.MAX_NOTE_BYTES", 30)
    leadership = await cluster.bootstrap(entry_count=0)
    for group, job_id in enumerate("abcad"):  # Each write is a new leader's first.
        state = ControlState(create_job(job_id), home_groups={"worker-0": group})
        await ControlLog(cluster[0], leadership).write_state(state, [])
    home_groups = decode_home_groups(await leadership.read_notes())
    assert home_groups == {"c": {"worker-0": 2}, "a": {"worker-0": 3}}


async def test_last_groups_of_a_job_become_former_groups_when_another_job_follows(cluster):
    leadership = await cluster.bootstrap(entry_count=0)
    state = ControlState(create_job("a"), {"worker-0": 3}, {"worker-0": 5}, {"worker-0": (4, 5)})
    log = ControlLog(cluster[0], leadership)
    await log.write_state(state, [])
    await log.write_state(ControlState(create_job("b")), [])
    assert decode_former_groups(await leadership.read_notes()) == {"a": {"worker-0": (3, 4, 5)}}


async def test_denials_beyond_the_size_of_an_entry_are_stored(cluster, monkeypatch):
    leadership, exclusions = await cluster.bootstrap(entry_count=0), create_exclusions(5000)
    state = ControlState(
        exclusions={item.name: item for item in exclusions},
        readmissions=tuple(Readmission(item, "operator", 0.0) for item in exclusions),
        revoked=create_names(17_000),
    )
    await (log := ControlLog(cluster[0], leadership)).write_state(state, [])
    (digest,) = cluster[0].get_local_head(CONTROL_STREAM).blobs
    await log.write_state(state := replace(state, job=create_job("a")), [])
    assert not cluster[0].get_local_head(CONTROL_STREAM).blobs

    await cluster.replace_disk(0)
    assert cluster.get_blob_path(0, digest).exists()
    monkeypatch.setattr(control_entry, "_last_decoded", ("", None))
    assert await ControlLog(cluster[0], await cluster[0].campaign()).read_state() == state
    assert (await read_ledger(JobIndex(cluster[1]))).exclusions == exclusions


def create_records(generations):
    return [RevocationRecord("replaced_key", *item) for item in generations.items()]


async def read_generations(replica):
    await (log := RevocationLog(replica, list)).read_changes()
    return log.records.key_generations


async def test_enrollments_add_a_bounded_number_of_records_each(cluster):
    leadership = await cluster.bootstrap(entry_count=0)
    writer, follower = (
        RevocationWriter(cluster[0], leadership, list),
        RevocationLog(cluster[1], list),
    )
    generations, count = {}, 150
    for index in range(count):
        generations = generations | {f"worker-{index % 40}": index}
        await writer.save_records(create_records(generations))
        if index % 50 == 7 or index == count - 1:
            await cluster[1].wait_for_entry(REVOCATION_STREAM, index + 1)
            await follower.read_changes()
            assert follower.records.key_generations == generations
    entries = await cluster[0].read_entries(REVOCATION_STREAM, 1, count)
    assert sum(entry.body.count(b"replaced_key") for entry in entries) < 2 * count

    await cluster.stop(0)
    await cluster[2].campaign()
    assert await read_generations(cluster[2]) == generations


async def test_names_beyond_the_size_of_an_entry_are_stored(cluster):
    leadership = await cluster.bootstrap(entry_count=0)
    writer = RevocationWriter(cluster[0], leadership, list)
    for name_count in (17_000, 34_000):  # All names, and then only changes.
        generations = {f"worker-{index:056}": index % 3 for index in range(name_count)}
        await writer.save_records(create_records(generations))
    assert await read_generations(cluster[0]) == generations


def create_mock_replica(entries):
    replica = Mock(get_local_head=lambda _: entries[-1] if entries else None)
    replica.read_entries = AsyncMock(side_effect=lambda _, first, last: entries[first - 1 : last])
    return replica


@run_on_uvloop
async def test_term_that_ends_between_key_entries_loses_no_name(monkeypatch):
    monkeypatch.setattr("gradcode.nodes.coordinator.revocation_log.RECORDS_PER_MESSAGE", 1)
    entries, saved = [], {}
    replica = create_mock_replica(entries)

    async def append_entry(stream, body):
        entries.append(SimpleNamespace(stream=stream, index=len(entries) + 1, body=body))
        recovered = await read_generations(replica)
        assert all(recovered[name] >= value for name, value in saved.items())

    writer = RevocationWriter(replica, Mock(append=append_entry), list)
    for index in range(30):
        await writer.save_records(create_records(change := {f"worker-{index % 5}": index}))
        saved |= change
        assert await read_generations(replica) == saved
    assert len(entries) > 30


@run_on_uvloop
async def test_record_that_only_the_local_log_has_is_not_reported_as_saved():
    async def append_entry(stream, body):
        entries.append(SimpleNamespace(stream=stream, index=len(entries) + 1, body=body))
        await asyncio.sleep(0)
        raise LeadershipLost("no follower has acknowledged the entry")

    writer = RevocationWriter(create_mock_replica(entries := []), Mock(append=append_entry), list)
    writes = [writer.save_records(create_records({"worker": 1})) for _ in range(2)]
    results = await asyncio.gather(*writes, return_exceptions=True)
    assert list(map(type, results)) == [LeadershipLost] * 2


async def test_validations_add_no_entry_and_survive_a_failover(cluster):
    leadership, job = await cluster.bootstrap(entry_count=0), create_job("a")
    log = ControlLog(cluster[0], leadership)
    for version in range(10):
        state = ControlState(replace(job, validated_version=version), queue=(create_job("b"),))
        await log.write_state(state, [])
    assert cluster[0].get_local_head(CONTROL_STREAM).index == 1
    await cluster.stop(0)
    log = ControlLog(cluster[1], await cluster[1].campaign())
    assert await log.read_state() == state

    await log.write_state(state, [])
    stopped_early = replace(job, validated_version=10, target_version=10)
    await log.write_state(replace(state, job=stopped_early), [])
    head = cluster[1].get_local_head(CONTROL_STREAM)
    assert msgspec.msgpack.decode(head.body, type=ControlState).job == stopped_early
    await log.write_state(state := ControlState(replace(job, submitted_at=9.0)), [])
    assert await log.read_state() == state
