"""Retention and reads of a job do not block or fail each other."""

import asyncio
import threading
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from cli.test_job_index import MemoryLog
from cli.test_replay import SNAPSHOT_VERSION, STEP_COUNT
from msgspec.structs import replace
from storage.test_retention_policy import create_job
from transport.endpoints import run_on_uvloop

from gradcode import Client
from gradcode.client.stored import StoredCluster, StoredLog
from gradcode.common.parallel import ComputationCancelled, get_cancellation
from gradcode.errors import GradcodeError
from gradcode.job_file import load_job_config
from gradcode.jobs import reader
from gradcode.jobs.inputs import list_training_inputs
from gradcode.jobs.reader import HistoryError
from gradcode.nodes.coordinator import api, retention
from gradcode.schema.job import create_job_spec
from gradcode.schema.records import ControlState, JobRecord
from gradcode.storage.offline import OfflineLog
from gradcode.storage.retention import StreamUsage
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import prepare_inputs


def test_trial_export_that_blocks_does_not_stop_retention(job_file, tmp_path, monkeypatch):
    config = load_job_config(job_file)
    spec = create_job_spec("job", config, prepare_inputs(config, tmp_path / "tmp"), 4)
    replica, is_released = Mock(apply_pin_policy=AsyncMock()), threading.Event()
    monkeypatch.setattr(retention, "list_export_inputs", lambda *_: {str(is_released.wait(20))})
    monkeypatch.setattr(retention, "PinPolicy", lambda digests, _: digests)
    monkeypatch.setattr(retention, "TRIAL_WAIT_SECONDS", 0.0, raising=False)

    async def delete_inputs():
        manager = retention.Retention(replica, tmp_path)
        manager._index.list_undeleted_jobs = lambda: [JobRecord(spec, 1, 4, state="finished")]
        await manager._delete_inputs({"job"})
        is_released.set()
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
        await manager._delete_inputs({"job"})

    asyncio.run(delete_inputs())
    kept_digests = [call.args[0] for call in replica.apply_pin_policy.await_args_list]
    assert kept_digests == [list_training_inputs(spec, open_input_reader(spec.inputs)), {"True"}]


def create_retention(directory, jobs, usages):
    """Return a Retention for jobs, which two later jobs follow, and its mock of a replica."""
    replica = AsyncMock(set_retention_rules=Mock(), get_local_head=lambda _: None)
    replica.get_unused_bytes, replica.set_max_entry_bytes = lambda: 10**12, Mock()
    replica.read_head.side_effect = lambda stream: Mock(index=3) if stream in usages else None
    manager, jobs = retention.Retention(replica, directory), [*jobs, *map(create_job, "yz")]
    manager._index.jobs = {job.spec.job_id: job for job in jobs}
    manager._index.control = ControlState(jobs[-1])
    manager._measure_streams = AsyncMock(return_value=usages)
    manager._delete_inputs = AsyncMock()
    return manager, replica


@pytest.mark.parametrize("cause", ["timeout", "deletion", "resume"])
@run_on_uvloop
async def test_restore_that_blocks_does_not_stop_retention(tmp_path, monkeypatch, cause):
    usages = dict.fromkeys(["blocked", "other"], StreamUsage(3))
    manager, replica = create_retention(tmp_path, map(create_job, usages), usages)
    restored_ids, compacted_ids = [], []

    async def restore_version(spec, *_):
        restored_ids.append(spec.job_id)
        if spec.job_id == "blocked":
            await asyncio.Future()

    async def compact_stream(job_id, keeps_last_snapshot):
        if keeps_last_snapshot and not replica.write_snapshot.called:
            raise OSError("no snapshot")
        compacted_ids.append(job_id)

    replica.compact_stream = compact_stream
    monkeypatch.setattr(retention, "restore_version", restore_version)
    monkeypatch.setattr(retention, "encode_checkpoint", Mock())
    monkeypatch.setattr(retention, "Numerics", Mock())
    monkeypatch.setattr(retention, "RESTORE_WAIT_SECONDS", 0.0, raising=False)
    while not restored_ids:
        await manager.apply_policy()
    await manager.apply_policy()
    assert (restored_ids, compacted_ids) == (["blocked"], [])
    if cause == "timeout":
        monkeypatch.setattr(retention, "RESTORE_TIMEOUT_SECONDS", 0.0)
        await manager.apply_policy()
        monkeypatch.setattr(retention, "RESTORE_TIMEOUT_SECONDS", 600.0)
    elif cause == "deletion":
        manager._index.control = replace(manager._index.control, deleted_job_ids=("blocked",))
    else:
        job = replace(manager._index.jobs.pop("blocked"), submitted_at=1.0)
        manager._index.jobs["blocked"], manager._index.control = job, ControlState(job)
    while "other" not in compacted_ids:
        await manager.apply_policy()
        await asyncio.sleep(0.01)
    assert restored_ids == ["blocked", "other"]
    assert ("blocked" in compacted_ids) == (cause == "deletion")


@run_on_uvloop
async def test_job_with_a_deferred_verdict_keeps_its_training_inputs(tmp_path):
    jobs = [replace(create_job("deferred"), is_verdict_deferred=True), create_job("judged")]
    manager, _ = create_retention(tmp_path, jobs, {})
    await manager.apply_policy()
    manager._delete_inputs.assert_awaited_once_with({"judged"})


@run_on_uvloop
async def test_export_whose_factory_blocks_ends_when_its_client_disconnects(monkeypatch):
    request = SimpleNamespace(match_info={"job_id": "a"}, query={"version": "1"}, transport=Mock())
    has_ended = threading.Event()

    def block_until_cancellation(*_):
        request.transport = None
        if get_cancellation().wait(30):
            has_ended.set()
        raise ComputationCancelled

    monkeypatch.setattr(reader, "Numerics", Mock())
    monkeypatch.setattr(reader, "create_task", block_until_cancellation)
    monkeypatch.setattr(api, "read_ledger", AsyncMock(return_value=Mock()))
    monkeypatch.setattr(api, "read_best_weights", AsyncMock(return_value=None))
    coordinator = AsyncMock()
    coordinator.replica.read_snapshot.return_value = None
    coordinator.standby.find_weights.return_value = None
    with pytest.raises(GradcodeError, match="the restore was cancelled"):
        await api.OperatorApi(coordinator)._get_weights(request)
    assert await asyncio.to_thread(has_ended.wait, 60)


def test_export_of_the_latest_version_follows_the_pruning(stored_run, tmp_path, monkeypatch):
    client, read_weights = Client(stored_run), StoredCluster.read_weights
    ledgers = [client.get_ledger(), replace(client.get_ledger(), head=client.list_versions()[0])]

    def prune_and_read(source, spec, version):
        if version == 1:
            del ledgers[1:]
            raise HistoryError("version 1 was removed")
        return read_weights(source, spec, version)

    monkeypatch.setattr(StoredCluster, "read_weights", prune_and_read)
    monkeypatch.setattr(client, "get_ledger", lambda _: ledgers[-1])
    assert client.export(tmp_path / "model").version == STEP_COUNT
    with pytest.raises(HistoryError):
        client.export(tmp_path / "model", 1)


def test_restore_uses_a_snapshot_that_has_replaced_its_payloads(stored_run, monkeypatch):
    expected = Client(stored_run).read_weights()
    entries = OfflineLog(sorted((stored_run / "replicas").iterdir())).read_entries("job")
    read_blob, read_snapshot = StoredLog.read_blob, StoredLog.read_snapshot

    async def prune_and_read(log, digest):
        if digest in entries[SNAPSHOT_VERSION - 1].blobs:
            monkeypatch.setattr(StoredLog, "read_snapshot", read_snapshot)
            raise KeyError(digest)
        return await read_blob(log, digest)

    monkeypatch.setattr(StoredLog, "read_snapshot", AsyncMock(return_value=None))
    monkeypatch.setattr(StoredLog, "read_blob", prune_and_read)
    assert (Client(stored_run).read_weights() == expected).all()


@run_on_uvloop
async def test_inputs_of_a_cancelled_job_are_unused(tmp_path):
    log, replica, uploaded_at = MemoryLog(), Mock(apply_pin_policy=AsyncMock()), time.time() - 60
    job = replace(create_job("job", state="cancelled"), submitted_at=uploaded_at + 1)
    log.append_record("control", ControlState(dequeued=(job,)))
    manager = retention.Retention(replica, tmp_path)
    manager._index.log = log
    await manager._index.read_control(1)
    await manager._delete_inputs(set())
    assert replica.apply_pin_policy.await_args.args[0].is_unused("input", uploaded_at)
