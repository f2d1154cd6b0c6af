"""Verification of everything that a run directory or a data directory stores about a job."""

import asyncio
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from gradcode.client.stored import StoredCluster
from gradcode.errors import GradcodeError, InputError
from gradcode.jobs.exclusions import list_exclusions
from gradcode.jobs.reader import RETENTION_CAUSES
from gradcode.jobs.replay import ReplayReport, replay_versions
from gradcode.jobs.resume_check import check_saved_step
from gradcode.pki.authority import AUTHORITY_DIRECTORY, list_enrolled_keys
from gradcode.schema.job import JobSpec
from gradcode.schema.ledger import Ledger
from gradcode.schema.records import CONTROL_STREAM
from gradcode.storage.files import FileStore
from gradcode.storage.run_directory import RunDirectory
from gradcode.tasks.registry import create_task
from gradcode.training.numerics import Numerics

MAX_ATTEMPT_COUNT = 5


class _ReportedVersion(msgspec.Struct):
    job_id: str
    saved_version: int
    model_digest: str | None


def verify_directory(
    directory: Path,
    first: int,
    last: int | None,
    job_id: str | None,
    on_version: Callable[[int], None],
    device: str = "cpu",
) -> ReplayReport:
    """Check every stored copy of the job's history, then replay versions first to last.

    The retention of a running job can end the replay early, or prune its first step.
    """
    for _ in range(MAX_ATTEMPT_COUNT):
        report = _verify_once(directory, first, last, job_id, on_version, device)
        if report.violations or report.first_version <= report.last_version:
            return report
    raise InputError(f"{RETENTION_CAUSES} removed each step before its replay; stop the job first")


def _verify_once(
    directory: Path,
    first: int,
    last: int | None,
    job_id: str | None,
    on_version: Callable[[int], None],
    device: str,
) -> ReplayReport:
    run = RunDirectory(directory)
    if not run.list_data_directories():
        raise InputError(f"{directory} holds neither a run nor a coordinator's data")
    stored = StoredCluster(run)
    report = ReplayReport(first, last or 0, violations=_list_corrupt_copies(stored, CONTROL_STREAM))
    ledger = stored.read_ledger(job_id)
    if ledger.job is not None:
        report.violations += _list_corrupt_copies(stored, ledger.job.spec.job_id)
        report.violations += _check_head(run, stored, ledger)
    report.last_version = last or ledger.saved_version
    if report.violations:
        return report
    spec = ledger.get_job().spec
    ledger.check_saved(first)
    ledger.check_saved(last)
    report.first_version = max(first, _find_first_replayable_version(run, stored, spec.job_id))
    if report.first_version > report.last_version:
        raise InputError(f"{RETENTION_CAUSES} left no step before version {report.first_version}")
    task = create_task(spec, stored.open_input_reader(spec))
    # A statement about the step after the last saved version can be proven false too.
    last_version = report.last_version + (report.last_version == ledger.saved_version)
    exclusions = []
    for item in asyncio.run(list_exclusions(stored.log, spec.job_id)):
        if report.first_version <= item.version <= last_version:
            exclusions.append(item)
        else:
            report.add_unchecked_exclusion(item, "that version is outside the replayed range")
    list_keys = partial(list_enrolled_keys, run.credentials / AUTHORITY_DIRECTORY)

    def is_pruned(version: int) -> bool:
        return version < _find_first_replayable_version(run, StoredCluster(run), spec.job_id)

    asyncio.run(
        replay_versions(
            spec, task, stored.log, exclusions, list_keys, report, on_version, device, is_pruned
        )
    )
    return report


def check_resumed_run(run: RunDirectory, spec: JobSpec) -> None:
    """Apply check_saved_step. A cluster continues an interrupted job before any submission."""
    stored = StoredCluster(run)
    task = create_task(spec, stored.open_input_reader(spec))
    asyncio.run(check_saved_step(Numerics(spec), task, stored.log))


def _find_first_replayable_version(run: RunDirectory, stored: StoredCluster, job_id: str) -> int:
    """Return the first version that follows a snapshot, or version 0, and no pruned payload.

    A replica that was down still has old payloads and snapshots, which may end before that.
    """
    stores = [FileStore(directory) for directory in run.list_data_directories()]
    for entry in reversed(stored.log.list_entries(job_id)):
        if not all(any(store.has_blob(digest) for store in stores) for digest in entry.blobs):
            indices = [index for store in stores for index, _ in store.list_snapshots(job_id)]
            # Without such a snapshot, the replay reports the missing payload.
            return min((index + 1 for index in indices if index >= entry.index), default=1)
    return 1


def _list_corrupt_copies(stored: StoredCluster, stream: str) -> list[str]:
    return [f"{path} is corrupt" for path in stored.offline_log.find_corrupt_copies(stream)]


def _check_head(run: RunDirectory, stored: StoredCluster, ledger: Ledger) -> list[str]:
    """Detect a chain that is valid, but shorter than or different from what was reported."""
    job, head_version = ledger.get_job(), ledger.saved_version
    if job.state == "finished" and head_version < job.target_version:
        return [f"the job finished version {job.target_version}; its chain ends at {head_version}"]
    if not run.summary_file.exists():
        return []
    try:
        reported = msgspec.json.decode(run.summary_file.read_bytes(), type=_ReportedVersion)
    except msgspec.DecodeError as error:
        raise GradcodeError(f"{run.summary_file} is malformed: {error}") from error
    version = reported.saved_version
    if reported.job_id != job.spec.job_id or version == 0:
        return []
    records = stored.read_records(reported.job_id, version, version, wait=False)
    if [record.model_digest for record in records] == [reported.model_digest]:
        return []
    return [f"the chain has no version {version} with the digest in {run.summary_file}"]
