"""Export of a saved version as a self-contained model directory."""

import logging
import threading
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, CancelledError, Future, wait
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from gradcode.client.base import BaseClient
from gradcode.client.export_directory import PROVENANCE_FILE, list_files, replace_export
from gradcode.client.outage import retry_during_outage
from gradcode.client.provenance import Provenance
from gradcode.client.remote import ClusterUnavailable
from gradcode.common.hashing import Buffer
from gradcode.common.parallel import ComputationCancelled, cancel_on
from gradcode.errors import find_store_error
from gradcode.jobs.blobs import start_read
from gradcode.jobs.export_archive import open_export_reader
from gradcode.jobs.validation import create_validation_record
from gradcode.redaction import redact_text
from gradcode.schema.job import JobSpec
from gradcode.schema.ledger import Ledger
from gradcode.schema.quality import QualityVerdict, judge_missing_validation, judge_quality
from gradcode.schema.records import JobRecord, VersionRecord
from gradcode.schema.task import FloatArray, Task
from gradcode.storage.run_directory import write_json
from gradcode.stores.blobs import has_remote_dataset
from gradcode.stores.cache import BoundedCache
from gradcode.tasks.registry import create_task
from gradcode.tasks.task_process import ProcessTask
from gradcode.tasks.validation import compute_validation_metrics

logger = logging.getLogger(__name__)
MAX_CAUSE_LENGTH = 2000
EXPORT_CACHE_BYTES = 1 << 30
MIN_VALIDATION_SECONDS = 120.0
VALIDATION_TIMEOUT_SECONDS = 6 * 3600.0


def compute_store_deadline(job: JobRecord) -> float | None:
    """Return the Unix time that leaves half of the reserved time for writing the export."""
    return job.deadline and job.export_deadline and (job.deadline + job.export_deadline) / 2


def load_export_task(
    client: BaseClient, spec: JobSpec, store_deadline: float | None = None
) -> Task:
    read_blob = client.open_input_reader(spec, store_deadline)
    return create_task(spec, open_export_reader(spec.inputs, read_blob))


def start_export_task(client: BaseClient, job: JobRecord, stop: Future[None]) -> Task:
    """Return the task for the export of job, which is still training.

    A validation makes several passes over a remote dataset, for which training.deadline reserves
    no time. So a thread validates the initial weights now, and the task keeps what that reads.
    Its reads fail once stop is done, because the process's exit joins the threads that await them.
    """
    spec = job.spec
    read_input = client.open_input_reader(spec, compute_store_deadline(job))
    read_blob = open_export_reader(spec.inputs, read_input)
    if not has_remote_dataset(spec.inputs):
        return create_task(spec, read_blob)
    read_blob = BoundedCache(read_blob, EXPORT_CACHE_BYTES, len).get_value

    def read_until_stop(digest: str) -> Buffer:
        if not stop.done():
            futures: list[Future[Any]] = [read := start_read(read_blob, digest), stop]
            if read in wait(futures, return_when=FIRST_COMPLETED).done:
                return read.result()
        raise CancelledError

    def read_validation_inputs() -> None:
        with suppress(Exception), ExitStack() as stack:  # The export reports its own errors.
            trial_task = create_task(spec, read_until_stop)  # An evaluation can change a model.
            if isinstance(trial_task, ProcessTask):
                stack.callback(trial_task.close)
            trial_task.evaluate(trial_task.create_weights())

    threading.Thread(target=read_validation_inputs, daemon=True).start()
    return create_task(spec, read_blob)


@contextmanager
def cancel_validation_at(deadline: float | None) -> Iterator[None]:
    """Cancel the block's computations at deadline, but not within MIN_VALIDATION_SECONDS.

    Without a deadline, cancel them after VALIDATION_TIMEOUT_SECONDS.
    """
    cancellation, seconds = threading.Event(), VALIDATION_TIMEOUT_SECONDS
    if deadline:
        seconds = max(deadline - time.time(), MIN_VALIDATION_SECONDS)
    timer = threading.Timer(min(seconds, threading.TIMEOUT_MAX / 2), cancellation.set)
    timer.start()
    try:
        with cancel_on(cancellation):
            yield
    finally:
        timer.cancel()


def judge_version(
    client: BaseClient,
    ledger: Ledger,
    version: int,
    task: Task,
    weights: FloatArray,
    outage_timeout: float = 0.0,
) -> tuple[dict[str, float], QualityVerdict]:
    """Return the validation metrics and the verdict. A validation that fails has no metrics."""
    job = ledger.get_job()

    training = job.spec.config.training
    for record in client.list_validations(job.spec.job_id):
        if record.version == version:
            return record.metrics, judge_quality(training, version, record.metrics)
    try:
        compute_metrics = partial(compute_validation_metrics, job, task, weights)
        metrics = retry_during_outage(job.spec.inputs, compute_metrics, outage_timeout)
    except ClusterUnavailable:
        raise
    except (Exception, ComputationCancelled) as error:  # The job's own code can raise anything.
        client.get_ledger(job.spec.job_id)  # It raises if a deletion has removed the inputs.
        cause = redact_text(f"{type(error).__name__}: {error}")[:MAX_CAUSE_LENGTH]
        logger.warning("version %d cannot be validated: %s", version, cause)
        stored = job.quality_gate if version == ledger.saved_version else None
        if job.state == "failed" and find_store_error(error) and not stored:
            # Releases up to 0.4.0 deleted the inputs of a failed job without a validation.
            return {}, QualityVerdict("unchecked", f"the job's data is unavailable: {cause}")
        return {}, stored or judge_missing_validation(training, version, cause)
    return metrics, judge_quality(training, version, metrics)


def is_last_validation_due(ledger: Ledger) -> bool:
    """Return whether the last version may be the best one, but no leader has validated it yet."""
    job, version = ledger.get_job(), ledger.saved_version
    is_due = job.has_ended and job.state != "failed" and job.quality_gate is None
    has_interval = job.spec.config.training.validation_interval is not None
    is_missing = version > 0 and ledger.get_validation_metrics(version) is None
    return is_due and has_interval and is_missing


def rank_last_version(client: BaseClient, ledger: Ledger, metrics: dict[str, float]) -> Ledger:
    """Return ledger with the validation that a leader would store for the last version."""
    if not metrics:
        return ledger
    records = client.list_validations(ledger.get_job().spec.job_id)
    record = create_validation_record(records, ledger.saved_version, metrics)
    return msgspec.structs.replace(ledger, validation=record)


def find_best_version(client: BaseClient, ledger: Ledger) -> int:
    if is_last_validation_due(ledger):
        spec, version = ledger.get_job().spec, ledger.saved_version
        task, weights = load_export_task(client, spec), client.restore_weights(spec, version)
        with cancel_validation_at(None):
            metrics, _ = judge_version(client, ledger, version, task, weights)
        ledger = rank_last_version(client, ledger, metrics)
    return ledger.get_best_version()


def export_model(
    client: BaseClient,
    task: Task,
    weights: FloatArray,
    ledger: Ledger,
    record: VersionRecord,
    validation: dict[str, float],
    verdict: QualityVerdict,
    output_directory: Path,
) -> None:
    """Write the model so that output_directory never holds a partial or mixed export."""
    digests = [exclusion.evidence for exclusion in ledger.exclusions]
    spec = ledger.get_job().spec
    provenance = Provenance(
        spec.job_id,
        record.version,
        record.model_digest,
        ledger.exclusions,
        evidence={digest: bytes(client.read_blob(digest)).decode() for digest in digests},
        quality_gate=verdict,
        validation=dict(validation),
        revision=spec.revision,
        single_replica=client.is_reading_single_replica(),
    )
    with replace_export(output_directory) as new_directory:
        task.export(weights, new_directory)  # Fsyncs each file, as write_json does.
        files = tuple(list_files(new_directory))
        write_json(
            new_directory / PROVENANCE_FILE, msgspec.structs.replace(provenance, files=files)
        )
