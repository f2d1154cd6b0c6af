"""Trains the model of one cutoff, in this process or on a running cluster."""

import logging
from contextlib import suppress
from pathlib import Path

from gradcode.client import Client
from gradcode.errors import GradcodeError
from gradcode.jobs.validation import (
    create_validation_record,
    decide_early_stop,
    decide_rate_reduction,
)
from gradcode.schema.config import JobConfig
from gradcode.schema.job import create_job_spec
from gradcode.schema.records import ValidationRecord
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.training.chain import advance_checkpoint, compute_step, create_checkpoint
from gradcode.training.numerics import Numerics

logger = logging.getLogger("gradcode.data.backtest")
DEFAULT_WORKER_COUNT = 16  # As in `train`.


def train_in_process(config: JobConfig, worker_count: int | None, directory: Path) -> None:
    """Export to directory/model the weights that a cluster of worker_count workers would save."""
    inputs, training = prepare_inputs(config, directory / "inputs"), config.training
    spec = create_job_spec("backtest", config, inputs, worker_count or DEFAULT_WORKER_COUNT)
    task, numerics = create_task(spec, open_input_reader(inputs)), Numerics(spec)
    checkpoint, validations = create_checkpoint(numerics, task), list[ValidationRecord]()
    has_decisions = training.early_stopping_rounds or spec.has_plateau_schedule
    for version in range(1, training.steps + 1):
        payload = compute_step(numerics, task, checkpoint).payload
        checkpoint = advance_checkpoint(numerics, checkpoint, payload)
        if has_decisions and version % (training.validation_interval or 1) == 0:
            metrics = task.evaluate(checkpoint.state.weights)
            validations.append(create_validation_record(validations, version, metrics))
            if decide_early_stop(training, validations):
                break
            if reduced_spec := decide_rate_reduction(spec, validations):
                spec, numerics = reduced_spec, Numerics(reduced_spec)
    (directory / "model").mkdir()
    task.export(checkpoint.state.weights, directory / "model")


def train_on_cluster(
    client: Client, config: JobConfig, worker_count: int | None, name: str, directory: Path
) -> None:
    """Queue a job, and export its model to directory/model. An interruption stops the job."""
    job_id = client.submit(config, worker_count, name=name, queue=True).spec.job_id
    logger.info("Submitted job %s as %s.", job_id, name)
    try:
        for _ in client.watch_versions(job_id=job_id):
            pass
    except KeyboardInterrupt:
        with suppress(GradcodeError):
            client.stop(job_id)
        raise
    if (job := client.get_ledger(job_id).get_job()).state != "finished":
        raise GradcodeError(f"job {job_id} of {name} is {job.state}: {job.message}")
    client.export(directory / "model", job_id=job_id)
