"""The entry points of a job whose model.factory builds a PyTorch model."""

import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from gradcode.data.blobs import MAX_BLOB_SIZE, write_blob, write_chunks
from gradcode.data.covariates import respell_categories
from gradcode.data.dataset import FORMAT_VERSION, Dataset
from gradcode.data.sources import resolve_dataset
from gradcode.errors import InputError
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, JobSpec
from gradcode.schema.task import BlobReader, FloatArray, Task
from gradcode.tasks.forecast_features import FeatureSpec
from gradcode.tasks.forecast_inputs import choose_features
from gradcode.tasks.forecast_model import ForecastModel

try:
    import safetensors.torch
    import torch
except ModuleNotFoundError as error:
    raise InputError("a PyTorch model needs: pip install 'gradcode[torch]'") from error

from gradcode.tasks.pytorch_export import Export, load_export, read_export
from gradcode.tasks.pytorch_model import Factory, FlatModel, Tensors, call_factory, uses_history
from gradcode.tasks.pytorch_numerics import OperatorPolicy, get_torch_version
from gradcode.tasks.pytorch_predict import load_torch_forecaster
from gradcode.tasks.pytorch_state import encode_extra_state, read_extra_state
from gradcode.tasks.pytorch_task import (
    Batch,
    TorchManifest,
    TorchTask,
    compute_batch_gradient,
    count_samples,
    draw_samples,
    read_manifest,
)
from gradcode.torch import History

TRIAL_BATCH_SIZE = 16


def _read_factory(config: JobConfig) -> Factory:
    file_name, _, function_name = str(config.model.factory).rpartition(":")
    if not file_name.endswith(".py") or not function_name.isidentifier():
        raise InputError("the value must have the form FILE.py:FUNCTION")
    path = Path(file_name)
    try:
        source = path.read_bytes()
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    if len(source) > MAX_BLOB_SIZE:
        raise InputError(f"{path} is larger than {MAX_BLOB_SIZE} bytes")
    return Factory(path.name, function_name, source, config.model.arguments)


@contextmanager
def _report_model_errors(source: str) -> Iterator[None]:
    """Raise InputError for any failure of the user's code in source, with its traceback."""
    try:
        yield
    except InputError as error:
        raise InputError(f"{source}: {error}") from error
    except Exception as error:
        report = traceback.TracebackException.from_exception(error)
        frames = [frame for frame in report.stack if frame.filename.startswith("gradcode_model_")]
        if frames:
            del report.stack[: report.stack.index(frames[0])]
        text = "".join(report.format()).rstrip()
        raise InputError(f"{source} failed:\n{text}") from error


def _inherit_features(
    features: FeatureSpec, export: Export | None, dataset: Dataset
) -> FeatureSpec:
    """Keep the encoding of the covariates that a warm start was trained on."""
    if export is None or export.history is None:
        return features
    trained = export.history.features
    for key, old, new in [
        ("static_columns", trained.static_covariates, features.static_covariates),
        ("future_columns", trained.future_covariates, features.future_covariates),
    ]:
        if (old_names := [item.name for item in old]) != [item.name for item in new]:
            raise InputError(f"data.{key} differs from {old_names} of model.warm_start")
    return replace(
        features,
        static_covariates=respell_categories(trained.static_covariates, dataset.manifest),
        future_covariates=trained.future_covariates,
    )


def _run_trial(
    model: FlatModel, weights: FloatArray, buffers: Tensors, policy: OperatorPolicy
) -> bool:
    """Compute one gradient twice, and return whether a forward pass changes the buffers."""
    gradients = np.empty((2, len(weights)), np.float32)
    for gradient in gradients:
        batch = Batch(draw_samples(model.training.dataset, TRIAL_BATCH_SIZE, 0, policy), 1, 0)
        loss = compute_batch_gradient(model, weights, buffers, batch, 1, gradient, policy)
        if not (np.isfinite(loss) and np.isfinite(gradient).all()):
            raise InputError(
                f"the first loss ({loss}) or its gradient is not finite; if targets can be NaN, "
                "wrap the loss in gradcode.torch.mask_loss"
            )
    if not np.array_equal(*gradients):
        raise InputError(
            "two passes over one batch gave different gradients; take random numbers only from "
            "the global generators of torch, numpy and random, and keep state only in buffers"
        )
    return any(not torch.equal(new, buffers[name]) for name, new in model.read_buffers().items())


def prepare_torch_inputs(config: JobConfig, work_directory: Path, revision: int) -> JobInputs:
    """Build and try the model, then store its source and its initial tensors as blobs."""
    location, source = str(work_directory.resolve()), f"model.factory = {config.model.factory!r}"
    with _report_model_errors(source):
        factory = _read_factory(config)
        function = factory.load_function(OperatorPolicy(revision))
        if config.data.path is not None and not uses_history(function):
            raise InputError("data.path is set, but the function has no parameter named history")
    try:
        export = None if config.model.warm_start is None else read_export(config.model.warm_start)
    except InputError as error:
        raise InputError(f"model.warm_start: {error}") from error
    dataset = dataset_location = features = history = None
    if uses_history(function):
        dataset, dataset_location = resolve_dataset(config.data, work_directory)
        features = _inherit_features(choose_features(config, dataset), export, dataset)
        history = History(dataset, features, dataset.manifest.series_count)
    with _report_model_errors(source):
        training = call_factory(
            function, factory.arguments, history, config.seed, OperatorPolicy(revision)
        )
        if export is not None:
            load_export(training.model, export, dataset.list_series_ids() if dataset else [])
        model = FlatModel(training)
        weights, buffers = model.read_weights(), model.read_buffers()
        frozen_parameters = model.read_frozen_parameters()
        extra_state = read_extra_state(training.model)
        encoded_extra_state = encode_extra_state(extra_state)  # Fails now, not at the export.
        policy = OperatorPolicy(revision, "refuse")
        has_changing_buffers = _run_trial(model, weights, buffers, policy)
    has_loaded_extra_state = bool(extra_state) and export is not None and revision > 1
    manifest = TorchManifest(
        FORMAT_VERSION,
        get_torch_version(),
        factory.file_name,
        factory.function_name,
        source=write_blob(location, factory.source),
        initial_weights=write_chunks(location, weights.data),
        frozen_parameters=write_chunks(location, safetensors.torch.save(frozen_parameters)),
        buffers=write_chunks(location, safetensors.torch.save(buffers)),
        has_changing_buffers=has_changing_buffers,
        sample_count=count_samples(training.dataset),
        dataset=dataset.digest if dataset else None,
        features=features,
        uses_c_library=policy.has_used_c_library,
        extra_state=tuple(write_chunks(location, encoded_extra_state))
        if has_loaded_extra_state
        else (),
    )
    digest = write_blob(location, msgspec.json.encode(manifest))
    return JobInputs(digest, model.regions, location, dataset_location)


def load_torch_model(location: str) -> ForecastModel:
    """Run the Python file of the export at location, and return its model as a forecaster."""
    with _report_model_errors(f"the model in {location}"):
        return load_torch_forecaster(location)


def create_torch_task(spec: JobSpec, read_blob: BlobReader) -> Task:
    return TorchTask(spec, read_blob)


def list_torch_blobs(inputs: JobInputs, read_blob: BlobReader) -> tuple[list[str], list[str]]:
    manifest = read_manifest(inputs, read_blob)
    chunks = [*manifest.initial_weights, *manifest.frozen_parameters, *manifest.buffers]
    chunks += manifest.extra_state
    dataset_blobs = Dataset(manifest.dataset, read_blob).list_blobs() if manifest.dataset else []
    return list(dict.fromkeys([inputs.manifest, manifest.source, *chunks])), dataset_blobs
