"""No job whose code blocks holds the queue, and none starts twice after a data loss."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace
from simulation.schedule import Schedule

from gradcode.errors import GradcodeError, InputError, StoreUnavailable
from gradcode.nodes.coordinator import jobs
from gradcode.nodes.coordinator.leader import Leader
from gradcode.nodes.coordinator.node import Coordinator, NotLeader
from gradcode.schema.records import ControlState, JobRecord


def create_job(job_id, state):
    return JobRecord(replace(Schedule().create_spec(), job_id=job_id), 10, 8, state=state)


def create_manager(state, load_job, data_loss_id=None):
    """Return a leader and its JobManager. Only job "blocked" has a saved version."""

    async def read_head(stream):
        return Mock(index=1) if stream == "blocked" else None

    replica = Mock(data_loss_id=data_loss_id, get_local_head=lambda _: None, read_head=read_head)
    replica.leader_name, replica.founding_id = "a", ""
    leadership, standby = AsyncMock(lost=asyncio.Event()), Mock(get_job=load_job)
    leader = Leader(Mock(), replica, leadership, state, Mock(), standby, Mock())
    leader._environment.save_control = lambda state, blobs, on_saved: on_saved()
    retention = AsyncMock(read_started_jobs=AsyncMock(return_value={}))
    return leader, jobs.JobManager(leader, leadership, replica, standby, retention, AsyncMock())


async def run_queue(state, data_loss_id=None, on_block=None):
    """Return the state once the queue is empty. Job "blocked" never loads, and others raise."""

    async def load_job(spec, *_):
        if spec.job_id == "blocked":
            await (on_block(manager) if on_block else asyncio.sleep(0))
            await asyncio.Future()
        raise ValueError("the load has begun")

    leader, manager = create_manager(state, load_job, data_loss_id)
    task = asyncio.gather(manager.run(), manager.enforce_deadlines())
    async with asyncio.timeout(20):
        while leader.control.saved.queue and not task.done():
            await asyncio.sleep(0.01)
    if task.done() and "another leader must try" in str(task.exception()):
        return await run_queue(leader.control.saved, data_loss_id, on_block)
    return task.result() if task.done() else leader.control.saved


def test_cancelled_job_whose_load_blocks_releases_the_queue():
    state = ControlState(queue=(create_job("blocked", "queued"), create_job("next", "queued")))
    coroutine = run_queue(state, on_block=lambda manager: manager.stop_job("blocked", "", "ana"))
    assert "the load has begun" in asyncio.run(coroutine).dequeued[-1].message


def test_cancelled_load_logs_no_traceback(caplog):
    state = ControlState(queue=(create_job("blocked", "queued"), create_job("next", "queued")))
    asyncio.run(run_queue(state, on_block=lambda manager: manager.stop_job("blocked", "", "ana")))
    assert not [record for record in caplog.records if record.exc_info and "blocked" in record.args]


@pytest.mark.parametrize(
    ("job_state", "timeout_name"),
    [("finished", "OUTAGE_TIMEOUT_SECONDS"), ("stopped", "UNFINISHED_VERDICT_TIMEOUT_SECONDS")],
)
def test_validation_that_blocks_releases_the_queue(monkeypatch, job_state, timeout_name):
    monkeypatch.setattr(jobs, timeout_name, 0.0, raising=False)
    state = ControlState(create_job("blocked", job_state), queue=(create_job("next", "queued"),))
    state = asyncio.run(run_queue(state))
    assert "the validation failed" in state.job.quality_gate.reason
    assert "the load has begun" in state.dequeued[-1].message


def test_job_that_was_queued_before_a_data_loss_fails():
    state = ControlState(queue=(create_job("job", "queued"),), revocations_data_loss_id=7)
    (job,) = asyncio.run(run_queue(state, data_loss_id=7)).dequeued
    assert job.state == "failed" and "--accept-data-loss" in job.message


@pytest.mark.parametrize(("leader_name", "error_type"), [("a", InputError), ("b", NotLeader)])
def test_only_the_current_leader_refuses_a_request(leader_name, error_type):
    async def read_head(stream):
        coordinator.replica.leader_name = leader_name

    coordinator = Coordinator.__new__(Coordinator)
    coordinator.credentials = SimpleNamespace(identity=SimpleNamespace(name="a"))
    coordinator.replica = Mock(leader_name="a", read_head=read_head)
    coordinator._leader, coordinator._jobs = Mock(), AsyncMock()
    coordinator._jobs.submit_job.side_effect = InputError("another job is still running")
    with pytest.raises(error_type):
        asyncio.run(coordinator.submit_job(create_job("job", "running")))


def test_queue_limit_counts_the_running_and_the_cancelled_job():
    running, cancelled, job = (replace(create_job(n, "running"), name="x" * 380_000) for n in "abc")
    leader = Mock(control=Mock(latest=ControlState(running, dequeued=(cancelled,))))
    leader.control.update = lambda on_saved, **_: on_saved()
    manager = jobs.JobManager(leader, AsyncMock(), AsyncMock(), Mock(), AsyncMock(), AsyncMock())
    manager._replica.data_loss_id = None
    with pytest.raises(InputError, match="the job's record has"):
        asyncio.run(manager.enqueue_job(job))


def test_no_queued_job_starts_after_its_deadline():
    queue = tuple(replace(create_job(name, "queued"), deadline=1.0) for name in "abc")
    (job,) = asyncio.run(run_queue(ControlState(queue=queue))).dequeued
    assert job.state == "deadline"


def test_direct_submission_during_a_store_outage_does_not_fail_the_previous_validation():
    async def submit_during_outage():
        load_job = AsyncMock(side_effect=StoreUnavailable("HTTP status 503"))
        leader, manager = create_manager(ControlState(create_job("blocked", "finished")), load_job)
        manager._retention.read_started_jobs.return_value = {}
        with suppress(StoreUnavailable, jobs.RestoreError):
            await manager.submit_job(create_job("next", "running"))
        return leader.control.saved.job

    assert asyncio.run(submit_during_outage()).quality_gate is None


@pytest.mark.parametrize("error_type", [StoreUnavailable, MemoryError])
def test_queued_job_is_kept_after_one_transient_error_of_the_leader(error_type):
    async def attempt_start():
        state = ControlState(queue=(create_job("next", "queued"),))
        leader, manager = create_manager(state, load_job)
        with suppress(GradcodeError):
            await manager._perform_due_work()
        return leader.control.saved

    load_job = AsyncMock(side_effect=error_type())
    state = asyncio.run(attempt_start())
    assert [job.message for job in state.dequeued] == []
    assert len(state.queue) == load_job.await_count == 1


@pytest.mark.parametrize("leader_names", ["ab", "aaa"])
def test_queued_job_fails_on_a_second_leader_or_after_three_loads(leader_names):
    async def run_term(state, name):
        leader, manager = create_manager(state, AsyncMock(side_effect=MemoryError()))
        manager._replica.leader_name = name
        with suppress(GradcodeError):
            await manager._perform_due_work()
        return leader.control.saved

    state = ControlState(queue=(create_job("next", "queued"),))
    for name in leader_names:
        assert state.queue
        state = asyncio.run(run_term(state, name))
    assert "MemoryError" in state.dequeued[0].message and not state.queue


def test_deferred_validation_that_the_next_job_interrupts_stores_no_verdict():
    job = replace(create_job("blocked", "finished"), is_verdict_deferred=True)

    async def interrupt_validation():
        async def load_job(spec, *_):
            leader.control.update(queue=(create_job("next", "queued"),))
            await asyncio.Future()

        leader, manager = create_manager(ControlState(job), load_job)
        manager._retention.read_started_jobs.return_value = {"blocked": job}
        await manager._perform_due_work()
        return leader.control.saved

    state = asyncio.run(interrupt_validation())
    assert state.queue and (state.job, state.amendment) == (job, None)


def test_stopped_job_that_does_not_load_is_validated_after_the_queue():
    async def attempt_start():
        state = ControlState(
            create_job("blocked", "stopped"), queue=(create_job("next", "queued"),)
        )
        leader, manager = create_manager(state, load_job)
        with suppress(GradcodeError):
            await manager._perform_due_work()
        return leader.control.saved.job

    load_job = AsyncMock(side_effect=FileNotFoundError())
    assert asyncio.run(attempt_start()).is_verdict_deferred
    assert load_job.await_args.args[0].job_id == "next"


def test_validation_that_a_silent_store_may_block_is_deferred(monkeypatch):
    monkeypatch.setattr(jobs, "UNFINISHED_VERDICT_TIMEOUT_SECONDS", 0.0)
    job = create_job("blocked", "stopped")
    inputs = replace(job.spec.inputs, dataset_location="memory://dataset")
    job = replace(job, spec=replace(job.spec, inputs=inputs))

    async def store_verdict():
        state = ControlState(job, queue=(create_job("next", "queued"),))
        leader, manager = create_manager(state, lambda _: asyncio.Future())
        await manager._store_or_defer_verdict()
        return leader.control.saved.job

    assert asyncio.run(store_verdict()) == replace(job, is_verdict_deferred=True)


def test_deferred_validation_that_blocks_fails_after_a_timeout(monkeypatch):
    monkeypatch.setattr(jobs, "DEFERRED_VERDICT_TIMEOUT_SECONDS", 0.0)
    monkeypatch.setattr(jobs, "has_remote_dataset", lambda _: True)
    job = replace(create_job("blocked", "stopped"), is_verdict_deferred=True)

    async def amend_job():
        leader, manager = create_manager(ControlState(job), lambda _: asyncio.Future())
        manager._retention.read_started_jobs.return_value = {"blocked": job}
        await manager._perform_due_work()
        return leader.control.saved.job

    assert "the validation failed" in asyncio.run(amend_job()).quality_gate.reason


def test_outage_before_a_resume_does_not_shorten_a_later_wait(monkeypatch):
    async def report_outages():
        _, manager = create_manager(ControlState(), AsyncMock())
        job, error = create_job("job", "finished"), StoreUnavailable("HTTP status 503")
        for now in (0.0, 1000.0):
            monkeypatch.setattr(jobs, "time", SimpleNamespace(monotonic=lambda now=now: now))
            with pytest.raises(StoreUnavailable):
                manager._describe_failure(replace(job, submitted_at=now), error, 600)
        assert "503" in manager._describe_failure(replace(job, submitted_at=0.0), error, 600)

    asyncio.run(report_outages())


def test_revocation_during_a_load_fails_the_queued_job_in_the_same_term():
    async def start_job():
        async def revoke_owner(spec, *_):
            leader.control.update(revoked=("ana",))
            return Mock()

        job = replace(create_job("job", "queued"), owner="ana")
        leader, manager = create_manager(ControlState(queue=(job,)), revoke_owner)
        leader.events = AsyncMock()
        await manager._perform_due_work()
        return leader.control.saved.dequeued

    assert "ana are revoked" in asyncio.run(start_job())[0].message


@pytest.mark.parametrize(
    ("first_id", "is_first_refused", "expected_id"),
    [
        ("direct", False, "direct"),
        ("queued", False, "queued"),
        ("direct", True, "queued"),
        ("queued", True, "direct"),
    ],
)
def test_direct_and_queued_submission_with_one_id_create_one_job(
    monkeypatch, first_id, is_first_refused, expected_id
):
    monkeypatch.setattr(jobs, "SUBMISSION_POLL_SECONDS", 0.01)

    async def submit_both():
        leader, manager = create_manager(ControlState(), AsyncMock())

        async def check_job_fits(record):
            if record.spec.job_id == first_id:
                await asyncio.sleep(0.1)  # The second call does no I/O, so it would end first.
                if is_first_refused:
                    raise InputError("the job does not fit")

        async def start_job(record, *_):
            leader.control.update(job=record)

        async def find_submitted_job(submission_id):
            return next((job.spec.job_id for job in leader.control.saved.list_jobs()), None)

        async def poll_submission(job_id):
            send_job = manager.submit_job if job_id == "direct" else manager.enqueue_job
            record = replace(create_job(job_id, "running"), submission_id="one")
            with suppress(InputError):
                while (submitted_id := await send_job(record)) is None:
                    pass
                return submitted_id

        leader.submit_job, manager.find_submitted_job = start_job, find_submitted_job
        manager._retention.check_job_fits = check_job_fits
        manager._retention.read_submission_times.return_value = {}
        second_id = "queued" if first_id == "direct" else "direct"
        results = await asyncio.gather(poll_submission(first_id), poll_submission(second_id))
        return results, [job.spec.job_id for job in leader.control.saved.list_jobs()]

    results, job_ids = asyncio.run(submit_both())
    assert job_ids == [expected_id]
    assert results == [None if is_first_refused else expected_id, expected_id]
