"""The end of `train` and `submit --wait`: results, the closing message and the exit status."""

import sys
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from typing import Any, cast

from msgspec.structs import replace

from gradcode.cli.options import ExitStatus, print_result
from gradcode.cli.progress import is_past_deadline
from gradcode.client import Client
from gradcode.client.export import start_export_task
from gradcode.client.results import collect_results
from gradcode.common.formatting import format_bytes, format_duration, format_number
from gradcode.errors import GradcodeError, InputError
from gradcode.jobs.validation import decide_early_stop
from gradcode.schema.ledger import Ledger
from gradcode.schema.quality import judge_quality
from gradcode.schema.records import JobRecord
from gradcode.schema.status import ClusterStatus, Event
from gradcode.schema.task import MachineDependentTask, Task
from gradcode.storage.run_directory import RunDirectory
from gradcode.stores.blobs import has_remote_dataset


@contextmanager
def preload_export_task(client: Client, job: JobRecord) -> Iterator[Task | None]:
    """Start the job's factory and read its store now: a deadline leaves the export no such time.

    The task outlives the block, but its reads in advance end with it.
    """
    has_factory = bool(job.spec.config.model.factory)
    if not (job.export_deadline and (has_factory or has_remote_dataset(job.spec.inputs))):
        yield None
        return
    stop: Future[None] = Future()

    def run_factory() -> None:
        with suppress(Exception):  # The export tries again, and reports the error.
            cast(MachineDependentTask, task).describe_machine()

    try:
        task = start_export_task(client, job, stop)
        if has_factory:
            threading.Thread(target=run_factory, daemon=True).start()
        yield task
    finally:
        stop.set_result(None)


def conclude_job(
    client: Client,
    submitted: JobRecord,
    status: ClusterStatus | None,
    output: RunDirectory | None,
    first_version: int,
    task: Task | None = None,
    notices: Sequence[str] = (),
) -> tuple[JobRecord, dict[str, Any]]:
    """Write the results of the ended job to output, if given. Return the job and its summary."""
    ledger = _read_final_ledger(client, submitted)
    job, version = ledger.get_job(), ledger.saved_version
    if job.state == "failed":
        raise GradcodeError(f"the job failed after version {version}: {job.message}")
    status = status or client.get_status()
    texts = (text.encode(errors="backslashreplace").decode() for text in notices)
    status.events += [Event(time.time(), "notice", 0, text) for text in texts]
    return collect_results(client, ledger, status, output, first_version, task)


def print_results(job: JobRecord, summary: dict[str, Any], output: RunDirectory | None) -> int:
    """Return the exit status."""
    _print_summary(summary, output)
    return judge_results(job, summary)


def read_submitted_ledger(client: Client, submitted: JobRecord) -> Ledger:
    try:
        return client.get_ledger(submitted.spec.job_id)
    except InputError as error:  # Another operator has deleted the job, which is no bad input.
        raise GradcodeError(str(error)) from error


def _read_final_ledger(client: Client, submitted: JobRecord) -> Ledger:
    """Return the ledger with the state in which the job has ended for the caller."""
    ledger = read_submitted_ledger(client, submitted)
    job = stored = ledger.get_job()
    if not (submitted.submission_id or submitted.submitted_at) and stored.state != "failed":
        if ledger.saved_version >= submitted.target_version:  # `train` has started no cluster.
            job = replace(submitted, state="finished", message=stored.message)
    elif submitted.has_ended:  # The time of a later `wait` does not change the outcome.
        job = replace(stored, export_deadline=None)
    if not job.has_ended:
        job = replace(job, state="deadline" if is_past_deadline(job) else "stopped")
    elif job.state == "finished" and _is_shortened(client, job, submitted, ledger.saved_version):
        job = replace(job, state="stopped", target_version=submitted.target_version)
    return replace(ledger, job=_restore_gate_settings(job, submitted))


def _is_shortened(client: Client, job: JobRecord, submitted: JobRecord, version: int) -> bool:
    """Return whether job has finished at version only because of another operator's resume."""
    training, own = job.spec.config.training, submitted.spec.config.training
    if version >= submitted.target_version:
        return False
    if version >= training.steps:
        return True
    has_own_rule = (
        training.early_stopping_rounds == own.early_stopping_rounds
        and training.early_stopping_min_delta == own.early_stopping_min_delta
    )
    return not (has_own_rule or decide_early_stop(own, client.list_validations(job.spec.job_id)))


def _restore_gate_settings(job: JobRecord, submitted: JobRecord) -> JobRecord:
    """Another operator's resume may have changed the gate. The caller's verdict uses its own."""
    config, own = job.spec.config, submitted.spec.config.training
    training = replace(
        config.training, quality_gate=own.quality_gate, quality_margin=own.quality_margin
    )
    if training == config.training:
        return job
    spec = replace(job.spec, config=replace(config, training=training))
    return replace(job, spec=spec, quality_gate=None)


def judge_results(job: JobRecord, summary: dict[str, Any]) -> ExitStatus:
    version, training = summary["saved_version"], job.spec.config.training
    progress = f"at version {version} of {job.target_version}"
    if job.state == "deadline":
        is_late = version >= job.target_version
        effect = "passed before the export" if is_late else f"ended the job {progress}"
        _print_notice(f"training.deadline = {training.deadline!r} {effect}")
        return ExitStatus.MISSED
    if job.state == "cancelled":
        _print_notice(job.message)
        return ExitStatus.FAILED
    if job.state != "finished":
        _print_notice(f"the job was stopped {progress}")
        return ExitStatus.FAILED
    metrics = {key: value for key, value in summary.items() if isinstance(value, float)}
    verdict = job.quality_gate or judge_quality(training, version, metrics)
    if verdict.result == "failed":
        _print_notice(f"training.quality_gate was missed: {verdict.reason}")
        return ExitStatus.MISSED
    if verdict.is_deficient:
        _print_notice(f"warning: {verdict.reason}")
    return ExitStatus.DONE


def _print_notice(message: str) -> None:
    print(f"gradcode: {message}", file=sys.stderr)


def _print_summary(summary: dict[str, Any], output: RunDirectory | None) -> None:
    numbers = {
        key: format_number(value) for key, value in summary.items() if isinstance(value, float)
    }
    rows = {"saved version": summary["saved_version"], "model digest": summary["model_digest"]}
    if "steps_per_hour" in numbers:
        intervals = ", ".join(
            f"{name} {format_duration(summary[f'step_seconds_{name}'])}"
            for name in ("p50", "p99", "max")
        )
        rows["steps per hour"] = f"{numbers['steps_per_hour']} ({intervals})"
    if "bits_per_parameter_mean" in numbers:
        rows["bits per parameter"] = (
            f"mean {numbers['bits_per_parameter_mean']}, max {numbers['bits_per_parameter_max']}"
        )
    if (bits := summary.get("machine_bits_per_parameter_max")) is not None:
        rows["bits with the relay"] = f"max {format_number(bits)}"
    if joining_bytes := summary.get("joining_bytes"):
        rows["joining traffic"] = format_bytes(joining_bytes)
    rows["refused steps"] = summary["refused_steps"]
    rows["excluded"] = ", ".join(summary["excluded_workers"]) or "none"
    rows |= {key.replace("_", " "): numbers[key] for key in numbers if key.startswith("valid")}
    rows |= {key.replace("_", " "): numbers[key] for key in numbers if key.endswith("_wape")}
    rows["quality gate"] = summary["quality_gate"]
    if output is not None:
        rows["model"] = output.model if summary["saved_version"] else "none: no version was saved"
        rows["report"] = output.report_file
    print_result("\n".join(f"{name + ':':<24} {value}" for name, value in rows.items()))
