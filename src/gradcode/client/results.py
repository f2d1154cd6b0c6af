"""The model, summary and report of a job that has ended."""

import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from math import inf
from typing import Any

from msgspec.structs import replace

from gradcode.client.client import Client
from gradcode.client.export import (
    cancel_validation_at,
    compute_store_deadline,
    export_model,
    is_last_validation_due,
    judge_version,
    load_export_task,
    rank_last_version,
)
from gradcode.client.outage import OUTAGE_TIMEOUT_SECONDS, retry_during_outage
from gradcode.client.summary import compute_summary
from gradcode.errors import StoreUnavailable
from gradcode.jobs.export_archive import open_export_reader
from gradcode.monitoring.history import History, list_resume_times
from gradcode.monitoring.outcome import assess_outcome, list_problems
from gradcode.monitoring.profile import describe_bottlenecks, list_phase_shares
from gradcode.monitoring.report import write_failure_report, write_report
from gradcode.schema.ledger import Ledger
from gradcode.schema.quality import judge_quality
from gradcode.schema.records import JobRecord, VersionRecord
from gradcode.schema.status import ClusterStatus, describe_job_state, redact_status
from gradcode.schema.task import FloatArray, Task
from gradcode.storage.run_directory import RunDirectory, write_json
from gradcode.tasks.forecaster.plot import get_validation_examples

EXAMPLE_COUNT = 6


def collect_results(
    client: Client,
    ledger: Ledger,
    status: ClusterStatus,
    output: RunDirectory | None,
    first_version: int,
    task: Task | None = None,
) -> tuple[JobRecord, dict[str, Any]]:
    """Validate ledger.head. Return the job with its verdict, and the summary from first_version on.

    With output, this also writes the model, the summary and the report there.
    """
    job, version = ledger.get_job(), ledger.saved_version
    spec, deadline = job.spec, job.export_deadline or inf
    records = client.list_versions(1, version, spec.job_id)
    validation: dict[str, float] = {}
    examples: Sequence[Mapping[str, Any]] = []
    verdict = judge_quality(spec.config.training, version, validation)

    def load_model() -> tuple[Task, FloatArray]:
        loaded_task = task or load_export_task(client, spec, compute_store_deadline(job))
        return loaded_task, client.restore_weights(spec, version)

    if version:
        task, weights = retry_during_outage(spec.inputs, load_model)
        with cancel_validation_at(job.export_deadline):
            timeout = min(OUTAGE_TIMEOUT_SECONDS, (job.deadline or inf) - time.time())
            validation, verdict = judge_version(client, ledger, version, task, weights, timeout)
        if output is not None:
            export_model(
                client, task, weights, ledger, records[-1], validation, verdict, output.model
            )
    if output is not None and job.state == "finished" and time.time() > deadline:
        job = replace(job, state="deadline", message="the export was written after the deadline")
    if output is not None and validation:
        with suppress(StoreUnavailable):
            read_blob = open_export_reader(spec.inputs, client.open_input_reader(spec))
            examples = get_validation_examples(spec, read_blob, weights, EXAMPLE_COUNT)
    if is_last_validation_due(ledger):
        ledger = rank_last_version(client, ledger, validation)
    ledger = replace(ledger, job=replace(job, quality_gate=verdict))
    measured_records = records[first_version - 1 :] or _select_last_run(status, records)
    status = _apply_results(status, ledger, validation)
    summary = _summarize_job(ledger, status, records, measured_records)
    if output is not None:
        write_json(output.summary_file, summary)
        write_report(output.report_file, status, records, summary, examples)
    return ledger.get_job(), summary


def write_failure_summary(job: JobRecord, output: RunDirectory, reason: str) -> None:
    """Write the summary of a job whose cluster does not answer, so that no figure is known."""
    summary = compute_summary(Ledger(job), [], job.expected_worker_count, {})
    changes = {"state": "unknown", "decision": "hold", "problems": [reason]}
    write_json(output.summary_file, summary | changes)


def write_failure_results(
    client: Client, job_id: str, status: ClusterStatus, output: RunDirectory, reason: str
) -> None:
    """Write the summary and the report of a job that has no exported model."""
    ledger = client.get_ledger(job_id)
    records = client.list_versions(1, ledger.saved_version, job_id)
    measured_records = _select_last_run(status, records)
    status = _apply_results(status, ledger, {})
    summary = _summarize_job(ledger, status, records, measured_records)
    summary |= {"state": describe_job_state(status), "decision": "hold"}
    summary["problems"] = [reason, *summary["problems"]]
    write_json(output.summary_file, summary)
    write_failure_report(output.report_file, reason, status, records)


def _select_last_run(status: ClusterStatus, records: list[VersionRecord]) -> list[VersionRecord]:
    """Return the versions since the job's latest submission, else those of the last leader."""
    submitted_at = status.job and status.job.submitted_at
    return [
        record for record in records if submitted_at and record.metrics.saved_at >= submitted_at
    ] or [record for record in records if record.term == records[-1].term]


def _apply_results(
    status: ClusterStatus, ledger: Ledger, validation: dict[str, float]
) -> ClusterStatus:
    job, version, head = ledger.get_job(), ledger.saved_version, ledger.head
    if status.job is None or status.job.spec.job_id != job.spec.job_id:
        status = ClusterStatus(status.leader, status.term, job, version, "")
    status = replace(
        status,
        job=job,
        saved_version=version,
        loss=head.metrics.loss if head else None,
        bits_per_parameter=head.metrics.bits_mean if head else None,
        exclusions=list(ledger.exclusions),
        # A client dates an outage by the last version that it has seen, which may not be the last.
        events=[
            replace(event, version=max(event.version, version))
            if head and event.time > head.metrics.saved_at
            else event
            for event in status.events
        ],
        validation=validation,
        validation_version=version,
        quality_gate=job.quality_gate,
    )
    return redact_status(status)


def _summarize_job(
    ledger: Ledger,
    status: ClusterStatus,
    records: Sequence[VersionRecord],
    measured_records: Sequence[VersionRecord],
) -> dict[str, Any]:
    worker_count, outcome = ledger.get_job().expected_worker_count, assess_outcome(status)
    return compute_summary(ledger, measured_records, worker_count, status.validation) | {
        "decision": outcome.decision if outcome else "hold",
        "problems": list_problems(status, History(records, list_resume_times(status))),
        "critical_path_seconds": {
            share.phase: share.seconds for share in list_phase_shares(status.job_profile)
        },
        "bottlenecks": describe_bottlenecks(status.job_profile),
    }
