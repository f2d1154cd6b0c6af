"""Trains a job in one process, with the integers that a cluster would save."""

from gradcode.schema.job import create_job_spec
from gradcode.schema.records import JobRecord
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.tasks.validation import compute_validation_metrics
from gradcode.training.chain import advance_checkpoint, compute_step, create_checkpoint
from gradcode.training.numerics import Numerics

WORKER_COUNT = 16


def train_model(config, directory):
    """Export the model to directory and return its validation metrics."""
    inputs = prepare_inputs(config, directory)
    spec = create_job_spec("public", config, inputs, WORKER_COUNT)
    task, numerics = create_task(spec, open_input_reader(inputs)), Numerics(spec)
    checkpoint = create_checkpoint(numerics, task)
    for _ in range(config.training.steps):
        payload = compute_step(numerics, task, checkpoint).payload
        checkpoint = advance_checkpoint(numerics, checkpoint, payload)
    task.export(checkpoint.state.weights, directory)
    job = JobRecord(spec, config.training.steps, WORKER_COUNT)
    return compute_validation_metrics(job, task, checkpoint.state.weights)
