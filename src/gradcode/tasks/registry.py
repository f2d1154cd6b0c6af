"""Selects the task of a job: a PyTorch model if model.factory is set, else the forecaster."""

import logging
from pathlib import Path

from msgspec.structs import replace

from gradcode.errors import InputError
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, JobSpec
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.schema.task import BlobReader, Task
from gradcode.tasks.forecast_model import ForecastModel, is_torch_export, load_model
from gradcode.tasks.forecaster.inputs import (
    MANIFEST_PREFIX,
    list_forecast_blobs,
    prepare_forecast_inputs,
)
from gradcode.tasks.forecaster.precision_switch import PrecisionSwitchTask
from gradcode.tasks.forecaster.task import ForecastTask
from gradcode.tasks.pytorch.manifest import SCAN_TIMEOUT_SECONDS, list_torch_blobs
from gradcode.tasks.pytorch.read_timeout import limit_read_time
from gradcode.tasks.task_process import ProcessTask

logger = logging.getLogger("gradcode.data")
TRIAL_READ_TIMEOUT_SECONDS = 600.0  # For one sample. The first read may download the dataset.


def prepare_inputs(
    config: JobConfig,
    work_directory: Path,
    revision: int = JOB_REVISION,
    scan_timeout: float = SCAN_TIMEOUT_SECONDS,
) -> JobInputs:
    """Validate the data and the model of a job, and write their blobs to work_directory.

    A prepared dataset is used in place. Equal content gives an equal manifest digest, except that
    a PyTorch job's has a digest of all samples only if they are read within scan_timeout seconds,
    and has the ETags or modification times of its Parquet files.
    """
    if config.model.factory is None:
        return prepare_forecast_inputs(config, work_directory, revision)
    if config.data.weight_column:
        raise InputError(
            "data.weight_column applies only to the built-in forecaster; with model.factory, list "
            "the column in data.static_columns and use it in the model's loss"
        )
    from gradcode.tasks.pytorch.inputs import prepare_torch_inputs

    with limit_read_time(TRIAL_READ_TIMEOUT_SECONDS):
        return prepare_torch_inputs(config, work_directory, revision, scan_timeout)


def prepare_new_inputs(
    config: JobConfig, work_directory: Path, is_warm_start_optional: bool
) -> JobInputs:
    """Like prepare_inputs. Ignores an optional warm start if the job is valid only without it."""
    try:
        return prepare_inputs(config, work_directory)
    except InputError:
        if not (is_warm_start_optional and config.model.warm_start):
            raise
    model = replace(config.model, warm_start=None)
    inputs = prepare_inputs(replace(config, model=model), work_directory)
    try:  # The first error may have been transient, such as a factory's failed download.
        return prepare_inputs(config, work_directory)
    except InputError as error:
        logger.warning("The job starts from new weights, because its warm start fails: %s", error)
    return replace(inputs, ignores_warm_start=True)


def create_task(spec: JobSpec, read_blob: BlobReader) -> Task:
    """Return a task that runs none of the job's code in this process."""
    if spec.config.model.factory:
        return ProcessTask(spec, read_blob)
    return create_local_task(spec, read_blob)


def create_local_task(spec: JobSpec, read_blob: BlobReader) -> Task:
    """Like create_task, for a process that serves only this job."""
    if spec.config.model.factory is None:
        has_switch = spec.first_float32_version not in (None, 1)
        task_type = PrecisionSwitchTask if has_switch else ForecastTask
        return task_type(spec, read_blob)
    from gradcode.tasks.pytorch.inputs import create_torch_task

    return create_torch_task(spec, read_blob)


def load_forecaster(location: str, runs_model_code: bool) -> ForecastModel:
    """Load an export of either task, from its directory or URL or from its run directory."""
    if not is_torch_export(location):
        return load_model(location)
    if not runs_model_code:
        raise InputError(
            f"{location} is a PyTorch export, and loading it executes its Python file; "
            "pass --run-model-code if you trust that file"
        )
    from gradcode.tasks.pytorch.inputs import load_torch_model

    return load_torch_model(location)


def list_blobs(inputs: JobInputs, read_blob: BlobReader) -> tuple[list[str], list[str]]:
    """Return the job blobs (manifest, code, warm start) and the dataset blobs that are uploaded."""
    if bytes(read_blob(inputs.manifest)).startswith(MANIFEST_PREFIX):
        return list_forecast_blobs(inputs, read_blob)
    return list_torch_blobs(inputs, read_blob)
