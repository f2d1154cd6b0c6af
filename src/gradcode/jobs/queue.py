"""The job queue's decisions, as pure functions of the control state."""

import re
from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from gradcode.errors import InputError
from gradcode.jobs.control_entry import encode_control_state
from gradcode.schema.quality import QualityVerdict
from gradcode.schema.records import ControlState, JobRecord
from gradcode.storage.entry import MAX_BODY_SIZE

# Half of a control entry stays free for the running job and the exclusions.
MAX_QUEUE_BYTES = MAX_BODY_SIZE // 2
MAX_JOB_BYTES = MAX_BODY_SIZE * 3 // 4  # Of all job records of an entry.
# No request fills an entry beyond this. The rest is for exclusions, messages and verdicts.
MAX_REQUESTED_BYTES = MAX_BODY_SIZE * 15 // 16
MAX_NAME_LENGTH = 100
MAX_LOAD_COUNT = 3  # Of a queued job, if no other coordinator takes the lease.
MAX_UPLOAD_SECONDS = 24 * 3600.0  # From the upload of an input to the submission of its job.
MAX_CLOCK_SKEW_SECONDS = 600.0  # Between the leader's clock and a coordinator's file times.
UNSTARTED_VERDICT = QualityVerdict("off", "the job has not started")  # Of a dequeued job.


def check_job_name(name: str) -> None:
    if len(name) > MAX_NAME_LENGTH or re.search(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]", name):
        raise InputError(
            f"the job name {name[:MAX_NAME_LENGTH]!r} must have at most {MAX_NAME_LENGTH} "
            "characters and no control character"
        )


def check_record_size(job: JobRecord, other_jobs: Sequence[JobRecord]) -> None:
    """A control entry above MAX_BODY_SIZE would end the term of every leader that writes it."""
    size, other_size = (len(msgspec.msgpack.encode(value)) for value in (job, other_jobs))
    if size + other_size > MAX_JOB_BYTES:
        raise InputError(
            f"the job's record has {size:,} bytes, but only {MAX_JOB_BYTES - other_size:,} fit "
            "beside the other jobs; move large values from model.arguments to model.files"
        )


def check_control_size(control: ControlState) -> None:
    """Raise InputError if control exceeds MAX_REQUESTED_BYTES. See check_record_size."""
    size = len(encode_control_state(control, compresses_queue=False)[0])
    if size > MAX_REQUESTED_BYTES:
        raise InputError(
            f"the control state would have {size:,} bytes, and the limit is "
            f"{MAX_REQUESTED_BYTES:,}: it has {len(control.list_jobs())} job records and "
            f"{len(control.uploads):,} open uploads"
        )


def check_start_size(control: ControlState, job: JobRecord) -> None:
    """Apply check_control_size to the state in which job has started."""
    exclusions = {item.name: item for item in job.inherited_exclusions} | control.exclusions
    queue = remove_job(control.queue, job.spec.job_id)
    check_control_size(replace(control, job=job, exclusions=exclusions, queue=queue))


def find_queued_job(control: ControlState, job_id: str) -> JobRecord | None:
    return next((job for job in control.queue if job.spec.job_id == job_id), None)


def append_job(queue: tuple[JobRecord, ...], job: JobRecord, now: float) -> tuple[JobRecord, ...]:
    new_queue = (*queue, replace(job, state="queued", submitted_at=now))
    if (size := len(msgspec.msgpack.encode(new_queue))) > MAX_QUEUE_BYTES:
        raise InputError(
            f"the queue is full: {len(new_queue)} jobs would take {size:,} bytes, and the limit "
            f"is {MAX_QUEUE_BYTES:,}"
        )
    return new_queue


def remove_job(queue: tuple[JobRecord, ...], job_id: str) -> tuple[JobRecord, ...]:
    return tuple(job for job in queue if job.spec.job_id != job_id)


def check_direct_start(control: ControlState, job_id: str) -> None:
    """Raise InputError if starting job_id now would overtake a running or a queued job."""
    running = control.job if control.job and control.job.state == "running" else None
    if running and running.spec.job_id == job_id:
        return
    if first := running or next(iter(control.queue), None):
        owner = f" of {first.owner}" if first.owner else ""
        raise InputError(
            f"job {first.spec.job_id}{owner} is still {first.state}; wait for it or end it with "
            "`stop`, or submit a new job with --queue"
        )


def find_earlier_job(
    control: ControlState, started_jobs: Mapping[str, JobRecord], request: JobRecord
) -> JobRecord | None:
    """Return the job before the most recent one that request resumes, or None for a new job."""
    if request.previous_job_id is None:
        return None
    job_id = request.spec.job_id
    deleted_ids = set(control.deleted_job_ids)
    undeleted_ids = [key for key in started_jobs if key not in deleted_ids]
    latest_id = control.job.spec.job_id if control.job else next(reversed(undeleted_ids), "")
    if job_id in deleted_ids:
        reason = "it has been deleted"
    elif (job := started_jobs.get(job_id)) is None:
        reason = "it has never started"
    elif job.invalid_version is not None:
        reason = job.message
    elif request.previous_job_id != latest_id:
        # Retention may delete the inputs of an earlier job that predate the latest start.
        reason = "another job has started since its inputs were uploaded; repeat the command"
    else:
        return job
    raise InputError(f"job {job_id} cannot be resumed: {reason}")


def list_open_uploads(
    control: ControlState, submission_times: Mapping[str, float], now: float
) -> dict[str, float]:
    """Return those of control.uploads whose job may still be submitted or resumed."""
    return {
        job_id: started_at
        for job_id, started_at in control.uploads.items()
        if started_at > submission_times.get(job_id, 0) and now - started_at < MAX_UPLOAD_SECONDS
    }


def find_expired_job(control: ControlState, now: float) -> JobRecord | None:
    return next((job for job in control.queue if job.deadline and now >= job.deadline), None)


def is_load_failure_final(job: JobRecord) -> bool:
    """The type of an exception does not tell whether the job or the leader's machine caused it."""
    return len(set(job.failed_leaders)) > 1 or len(job.failed_leaders) >= MAX_LOAD_COUNT


def find_next_job(control: ControlState) -> JobRecord | None:
    """Return the queued job that may start now."""
    is_running = control.job is not None and control.job.state == "running"
    return control.queue[0] if control.queue and not is_running else None
