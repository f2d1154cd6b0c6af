"""A leader's own save may overtake the standby's catch-up."""

import asyncio
import weakref
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from gradcode.client.stored import StoredCluster
from gradcode.errors import GradcodeError
from gradcode.jobs import reader
from gradcode.jobs.reader import restore_checkpoint
from gradcode.nodes.coordinator.standby import Standby, load_job
from gradcode.storage.run_directory import RunDirectory


def test_payload_is_applied_once_if_its_save_ends_during_the_catch_up(stored_run):
    stored = StoredCluster(RunDirectory(stored_run))
    spec = stored.read_ledger(None).job.spec
    job = load_job(spec, stored.open_input_reader(spec))

    async def read_entries(*arguments):
        numerics, task = job.resources.numerics, job.resources.task
        job.checkpoint = await restore_checkpoint(numerics, task, stored.log, spec.job_id, 1)
        return await stored.log.read_entries(*arguments)

    replica = Mock(read_entries=read_entries, read_blob=stored.log.read_blob)
    replica.get_pruned_before.return_value = 0
    asyncio.run(Standby(replica, lambda: None).advance_job(job, 1))
    (record,) = stored.read_records(spec.job_id, 1, 1, wait=False)
    assert (job.checkpoint.state.version, job.checkpoint.weights_id) == (1, record.weights_id)


def test_leader_writes_snapshots_after_a_resume_has_failed_to_load(stored_run):
    stored = StoredCluster(RunDirectory(stored_run))
    record = stored.read_ledger(None).job
    job = load_job(spec := record.spec, stored.open_input_reader(spec))
    replica = AsyncMock(read_blob=AsyncMock(side_effect=KeyError))
    standby = Standby(replica, lambda: None)
    standby._job = standby.led_job = job

    async def fail_resume_and_save():
        with pytest.raises(GradcodeError):
            await standby.get_job(replace(spec, inputs=replace(spec.inputs, manifest="0" * 64)))
        numerics, task = job.resources.numerics, job.resources.task
        job.checkpoint = await restore_checkpoint(numerics, task, stored.log, spec.job_id, 4)
        await standby._write_snapshot(record)

    asyncio.run(fail_resume_and_save())
    assert [call.args[:2] for call in replica.write_snapshot.call_args_list] == [(spec.job_id, 4)]
    assert standby.is_uploaded_input(spec.inputs.manifest)


def test_an_export_gets_the_newest_weights_from_memory_if_they_match_their_record(stored_run):
    stored = StoredCluster(RunDirectory(stored_run))
    spec = stored.read_ledger(None).job.spec
    replica = Mock(wraps=stored.log, get_pruned_before=lambda _: 0)
    standby = Standby(replica, lambda: None)
    job = standby._job = load_job(spec, stored.open_input_reader(spec))

    def find_weights(version, job_id=spec.job_id):
        return asyncio.run(standby.find_weights(job_id, version))

    assert find_weights(2) is job.checkpoint.state.weights
    assert job.checkpoint.state.version == 2
    assert (find_weights(1), find_weights(2, "other")) == (None, None)
    job.checkpoint.state.weights[0] += 1
    assert find_weights(2) is None


def test_the_initial_moments_are_released_before_a_snapshot_is_read(stored_run, monkeypatch):
    monkeypatch.setattr("gradcode.nodes.coordinator.standby.MAX_INCREMENTAL_VERSIONS", 0)
    stored = StoredCluster(RunDirectory(stored_run))
    spec = stored.read_ledger(None).job.spec
    job = load_job(spec, stored.open_input_reader(spec))
    numerics, moments = job.resources.numerics, weakref.ref(job.checkpoint.state.moments)
    initial_bytes = b"".join(numerics.encode_state(job.checkpoint.state))

    async def read_snapshot(*_):
        assert moments() is None
        assert b"".join(numerics.encode_state(job.checkpoint.state)) == initial_bytes

    replica = Mock(wraps=stored.log, get_pruned_before=lambda _: 0)
    replica.find_snapshot_index = AsyncMock(return_value=3)
    replica.read_snapshot = AsyncMock(side_effect=read_snapshot)
    asyncio.run(Standby(replica, lambda: None).advance_job(job, 4))
    (record,) = stored.read_records(spec.job_id, 4, 4, wait=False)
    assert (replica.read_snapshot.await_count, job.checkpoint.weights_id) == (1, record.weights_id)


def test_reserved_states_are_freed_once_the_job_has_ended(stored_run, monkeypatch):
    monkeypatch.setattr("gradcode._native.pool.MIN_POOLED_SIZE", 0)
    stored = StoredCluster(RunDirectory(stored_run))
    record, standby = stored.read_ledger(None).job, Standby(AsyncMock(), lambda: None)
    standby._job = load_job(record.spec, stored.open_input_reader(record.spec))
    optimizer = standby._job.resources.numerics.optimizer
    optimizer.reserve_states()
    for state, idle_count in ("running", 3), ("finished", 0):
        asyncio.run(standby._write_snapshot(replace(record, state=state)))
        assert len(optimizer._weight_pool._idle) == len(optimizer._moment_pool._idle) == idle_count


@pytest.mark.parametrize("is_loaded", [False, True])
def test_a_restore_retains_no_state_before_the_parent(stored_run, monkeypatch, is_loaded):
    stored = StoredCluster(RunDirectory(stored_run))
    spec, apply_entry = stored.read_ledger(None).job.spec, reader.apply_entry
    read_blob, references, is_first_retained = stored.open_input_reader(spec), [], []

    async def apply_counted_entry(numerics, log, checkpoint, entry):
        references.append(weakref.ref(checkpoint))
        is_first_retained.append(references[0]() is not None)
        return await apply_entry(numerics, log, checkpoint, entry)

    monkeypatch.setattr(reader, "apply_entry", apply_counted_entry)
    log = Mock(wraps=stored.log, read_snapshot=AsyncMock(return_value=None))
    if is_loaded:
        resources = load_job(spec, read_blob).resources
        restore = restore_checkpoint(resources.numerics, resources.task, log, spec.job_id, 4)
    else:
        restore = reader.restore_version(spec, read_blob, log, 4)
    with asyncio.Runner() as runner:
        # A descheduled thread retains its last result. A single one drops it before its next task.
        runner.get_loop().set_default_executor(ThreadPoolExecutor(1))
        runner.run(restore)
    assert is_first_retained[0] and not is_first_retained[-1]
