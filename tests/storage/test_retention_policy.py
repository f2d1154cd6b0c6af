import asyncio
import time
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from gradcode.errors import InputError
from gradcode.job_file import load_job_config
from gradcode.jobs.queue import list_open_uploads
from gradcode.jobs.retention import (
    check_disk_space,
    estimate_max_entry_bytes,
    estimate_required_bytes,
    plan_retention,
)
from gradcode.nodes.coordinator.retention import Retention
from gradcode.nodes.coordinator.standby import LoadedJob, Standby
from gradcode.schema.job import JobInputs, Region, create_job_spec
from gradcode.schema.records import VALIDATION_SUFFIX, ControlState, JobRecord
from gradcode.schema.status import CoordinatorStatus
from gradcode.storage.retention import StreamUsage
from gradcode.storage.space import compute_extra_reserve

GB = 10**9
PAYLOAD_BYTES = 250 * 10**6


def create_job(job_id, *overrides, state="finished", owner="", revision=3):
    """Return a job of 200M parameters and 5,000 steps."""
    config = load_job_config(None, ["training.batch_size=32768", *overrides])
    inputs = JobInputs("manifest", (Region("weights", 200 * 10**6),), "")
    spec = replace(create_job_spec(job_id, config, inputs, 480), revision=revision)
    return JobRecord(spec, 5000, 480, state=state, owner=owner)


@pytest.mark.parametrize("disk_gigabytes", [100, 500, 3000, 20_000])
def test_default_policy_never_fills_the_disk_and_levels_off(disk_gigabytes):
    """Run seven nights against a model of the disk, with a pass after every snapshot."""
    jobs, payload_counts, pruned_ids, peaks = [], {}, set(), []
    snapshot_bytes = 12 * 200 * 10**6

    def get_used_bytes():
        return PAYLOAD_BYTES * sum(payload_counts.values()) + snapshot_bytes * (len(jobs) + 2)

    for night in map(str, range(7)):
        jobs.append(create_job(night, state="running"))
        payload_counts[night] = 0
        peaks.append(0)
        for version in range(0, 5000, 100):
            usages = {
                key: StreamUsage(version + 2, 2 * (key in pruned_ids), PAYLOAD_BYTES * count)
                for key, count in payload_counts.items()
            }
            plan = plan_retention(jobs, jobs[-1], usages, disk_gigabytes * GB - get_used_bytes())
            payload_counts |= dict.fromkeys(plan.compacted_job_ids, 0)
            if plan.prunes_current_job:
                payload_counts[night] = min(payload_counts[night], 100)
                pruned_ids.add(night)
            payload_counts[night] += 100
            peaks[-1] = max(peaks[-1], get_used_bytes())
        jobs[-1] = replace(jobs[-1], state="finished")
    assert max(peaks) < 0.8 * disk_gigabytes * GB
    assert peaks[6] <= peaks[2] + 4 * snapshot_bytes
    assert (payload_counts["6"] == 5000) == (disk_gigabytes >= 3000)
    assert (payload_counts["5"] == 5000) == (disk_gigabytes == 20_000)


@pytest.mark.parametrize(
    ("keep_counts", "owners", "expected_ids"),
    [
        ((2, 2, 2, 3), "xxxx", "a"),
        ((2, 2, 2, 3), "xxxy", "ab"),
        ((2, 2, 2, 3), ("", "", "x", "y"), "a"),
        ((30, 1, 1, 1), "xyyy", "bc"),
        ((30, 1, 1, 1), "xxxx", "bc"),
        ((3, 3, 1, 1), "xxyy", "ac"),
    ],
)
def test_later_job_never_shortens_the_retention_of_an_earlier_one(
    keep_counts, owners, expected_ids
):
    jobs = [
        create_job(job_id, f"storage.keep_jobs={count}", owner=owner)
        for job_id, count, owner in zip("abcd", keep_counts, owners, strict=True)
    ]
    assert plan_retention(jobs, jobs[-1], {}, 1000 * GB).compacted_job_ids == set(expected_ids)


@pytest.mark.parametrize("setting", ["storage.keep_jobs=30", "storage.keep_versions=5000"])
def test_job_that_lacks_space_is_refused_rather_than_delete_what_another_asked_to_keep(setting):
    earlier, new = create_job("earlier", setting), create_job("new", state="running")
    usages = {"earlier": StreamUsage(5000, 0, 500 * GB)}
    assert plan_retention([earlier, new], new, usages, 20 * GB).compacted_job_ids == set()
    coordinators = [CoordinatorStatus(name, "site", "follower", 20 * GB) for name in "abc"]
    with pytest.raises(InputError, match="disk space"):
        check_disk_space(new, [earlier], dict.fromkeys("abc", usages), coordinators)


def test_jobs_of_the_first_release_and_explicit_settings_are_never_pruned():
    usages = dict.fromkeys("abcd", StreamUsage(5000, 0, 1000 * GB))
    old_jobs = [create_job(name, revision=1) for name in "abc"]
    for latest in (create_job("d", revision=1), create_job("d", "storage.keep_versions=5000")):
        plan = plan_retention([*old_jobs, latest], latest, usages, 0)
        assert (plan.compacted_job_ids, plan.prunes_current_job) == (set(), False)


@pytest.mark.parametrize(
    ("free_gigabytes", "overrides", "earlier_gigabytes", "is_accepted"),
    [
        ((100, 100, 100), (), 0, True),
        ((100, 100, 1), (), 0, True),
        ((100, None, 1), (), 0, True),
        ((100, 20, 20), (), 0, False),
        ((20, 20, 20), (), 500, True),
        ((1000, 1000, 1000), ("storage.keep_versions=5000",), 0, False),
    ],
)
def test_job_must_fit_on_a_majority(free_gigabytes, overrides, earlier_gigabytes, is_accepted):
    coordinators = [
        CoordinatorStatus(f"coordinator-{index}", "site", "follower", size and size * GB)
        for index, size in enumerate(free_gigabytes)
    ]
    usages = {"earlier": StreamUsage(5000, 0, earlier_gigabytes * GB)}
    usages = {item.name: usages for item in coordinators}
    arguments = create_job("new", *overrides), [create_job("earlier")], usages, coordinators
    if is_accepted:
        assert check_disk_space(*arguments) is None
    else:
        with pytest.raises(InputError, match=r"disk space .* coordinator-2 has .* --delete"):
            check_disk_space(*arguments)


def test_upload_for_a_resume_is_open_until_the_job_is_resumed():
    control = ControlState(uploads={"new": 20.0, "resuming": 20.0, "resumed": 20.0})
    submission_times = {"resuming": 10.0, "resumed": 30.0}
    assert list_open_uploads(control, submission_times, 40.0).keys() == {"new", "resuming"}


@pytest.mark.parametrize("setting", ["storage.keep_jobs=30", "storage.keep_versions=10"])
def test_compacted_job_stays_compacted_after_later_jobs_are_deleted(setting):
    plan = plan_retention([create_job("a", setting)], None, {"a": StreamUsage(5000, 5001)}, GB)
    assert plan.compacted_job_ids == {"a"}


@pytest.mark.parametrize("snapshot_indices", [(), (200, 100)])
def test_resume_may_use_the_space_of_the_snapshots_that_it_replaces(snapshot_indices):
    """Three snapshots, two payloads and the reserve need less than 9 GB."""
    job = create_job("job", "storage.snapshot_interval=1")
    size = len(snapshot_indices) * 12 * 200 * 10**6
    coordinators = [CoordinatorStatus(name, "site", "follower", 9 * GB - size) for name in "abc"]
    usages = {"job": StreamUsage(200, 0, 0, size, snapshot_indices)}
    assert check_disk_space(job, [job], dict.fromkeys("abc", usages), coordinators) is None


@pytest.mark.parametrize(
    ("overrides", "free_gigabytes"), [((), 3), (("storage.keep_versions=4",), 10)]
)
def test_resume_needs_space_for_the_snapshots_that_precede_a_deletion(overrides, free_gigabytes):
    """A snapshot has 2.4 GB. One is added by default, and four with storage.keep_versions."""
    job = create_job("job", "storage.snapshot_interval=1", *overrides)
    coordinators = [CoordinatorStatus(n, "site", "follower", free_gigabytes * GB) for n in "abc"]
    usages = {"job": StreamUsage(200, 0, 0, 0, (200, 100))}
    with pytest.raises(InputError, match="disk space"):
        check_disk_space(job, [job], dict.fromkeys("abc", usages), coordinators)


@pytest.mark.parametrize(
    ("overrides", "stored_count", "is_accepted"),
    [
        (("storage.keep_versions=100000",), 4900, False),
        (("storage.keep_versions=100",), 4900, True),
        ((), 4900, True),
        ((), 100, False),
    ],
)
def test_resume_reclaims_only_the_payloads_that_it_will_drop(overrides, stored_count, is_accepted):
    """The 100 added payloads need about 20 GB."""
    job = create_job("job", *overrides)
    usage = StreamUsage(4900, 4901 - stored_count, stored_count * GB // 4, 0, (4900, 4800))
    coordinators = [CoordinatorStatus(name, "site", "follower", 10 * GB) for name in "abc"]
    with nullcontext() if is_accepted else pytest.raises(InputError, match="disk space"):
        check_disk_space(job, [job], {key: {"job": usage} for key in "abc"}, coordinators)


@pytest.mark.parametrize(
    ("spare_bytes", "best_bytes", "is_accepted"),
    [
        (2.3 * GB, 0, False),
        (2.5 * GB, 0, True),
        (1.5 * GB, 0.8 * GB, False),
        (1.7 * GB, 0.8 * GB, True),
    ],
)
def test_job_needs_space_for_its_best_weights(spare_bytes, best_bytes, is_accepted):
    """They have 0.8 GB, and new ones wait for twice that."""
    job = create_job("job", "training.validation_interval=100")
    plain_spec, reserve_bytes = create_job("job").spec, compute_extra_reserve(8 * 10**8)
    reserve_bytes -= compute_extra_reserve(estimate_max_entry_bytes(plain_spec))
    free_bytes = int(estimate_required_bytes(plain_spec, 5000) + reserve_bytes + spare_bytes)
    coordinators = [CoordinatorStatus(name, "site", "follower", free_bytes) for name in "abc"]
    usages = {"job" + VALIDATION_SUFFIX: StreamUsage(1, 0, int(best_bytes))}
    with nullcontext() if is_accepted else pytest.raises(InputError, match="disk space"):
        check_disk_space(job, [], dict.fromkeys("abc", usages), coordinators)


@pytest.mark.parametrize(("names", "is_accepted"), [("a", False), ("ab", True)])
def test_each_coordinator_reclaims_only_its_own_payloads(names, is_accepted):
    usages = {key: {"earlier": StreamUsage(5000, 0, 500 * GB)} for key in names}
    coordinators = [CoordinatorStatus(name, "site", "follower", 20 * GB) for name in "abc"]
    with nullcontext() if is_accepted else pytest.raises(InputError, match=r"b has 20.* c has 20"):
        check_disk_space(create_job("new"), [create_job("earlier")], usages, coordinators)


@pytest.mark.parametrize(
    "waits_for_snapshot",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="no step waits for a snapshot"
            ),
        ),
    ],
)
def test_fast_job_with_keep_versions_gets_a_snapshot_for_each_interval(
    monkeypatch, waits_for_snapshot
):
    monkeypatch.setattr("gradcode.nodes.coordinator.standby.stream_checkpoint", lambda *_: [])
    monkeypatch.setattr("gradcode.nodes.coordinator.standby.POLL_SECONDS", 3600)
    record = create_job("job", "storage.snapshot_interval=1", "storage.keep_versions=2")
    standby = Standby(AsyncMock(), lambda: ControlState(replace(record, state="running")))
    checkpoints = [Mock(state=Mock(version=version)) for version in range(31)]
    job = LoadedJob(Mock(), None, "", {}, checkpoints[0], frozenset())
    standby.led_job, job.resources.spec = job, record.spec

    async def save_versions():
        task = asyncio.create_task(standby.run(lambda: False))
        for version in range(1, 31):
            job.update_checkpoint(checkpoints[version])
            while job.snapshot_version < version and (waits_for_snapshot or version == 30):
                await asyncio.sleep(0.001)
        task.cancel()

    standby.is_following = False
    asyncio.run(asyncio.wait_for(save_versions(), 60))
    calls = standby._replica.write_snapshot.await_args_list
    assert [call.args[1] for call in calls] == list(range(1, 31))


@pytest.mark.parametrize(
    "is_interrupted",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="an open upload keeps all later blocks"
            ),
        ),
    ],
)
def test_inputs_of_a_deleted_job_are_freed_after_an_earlier_submit(is_interrupted, tmp_path):
    uploaded_at, replica = time.time() - 3600, Mock(apply_pin_policy=AsyncMock())
    uploads = {"interrupted": uploaded_at - 12 * 3600} if is_interrupted else {}
    retention = Retention(replica, tmp_path)
    retention._index = index = Mock(jobs={})
    index.control = ControlState(uploads=uploads, deleted_job_ids=("deleted",))
    index.list_job_ids.return_value, index.list_undeleted_jobs.return_value = ["deleted"], []
    index.get_last_submission_time.return_value = uploaded_at + 60
    asyncio.run(retention._delete_inputs(set()))
    (policy,) = replica.apply_pin_policy.await_args.args
    assert policy.is_unused("block of the deleted job", uploaded_at)
