"""The task that trains a user's PyTorch model."""

from collections.abc import Iterator, Sequence
from copy import deepcopy
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.torch
import torch
from msgspec import Struct
from msgspec.structs import replace
from torch.utils._pytree import tree_leaves
from torch.utils.data import ConcatDataset, Subset
from torch.utils.data import Dataset as TorchDataset

from gradcode.common.hashing import compute_digest, compute_object_digest, derive_seed
from gradcode.data.blobs import read_chunks
from gradcode.data.dataset import Dataset, decode_document
from gradcode.data.sources import merge_dataset_config
from gradcode.errors import GradcodeError, InputError
from gradcode.schema.job import JobInputs, JobSpec
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.tasks.c_library import describe_c_library
from gradcode.tasks.forecast_features import FeatureSpec, ForecastBatch, build_batch
from gradcode.tasks.machine import describe_machine
from gradcode.tasks.pytorch_export import HistoryDescription, write_export
from gradcode.tasks.pytorch_model import (
    Factory,
    FlatModel,
    Tensors,
    call_factory,
    collate_samples,
)
from gradcode.tasks.pytorch_numerics import (
    OperatorPolicy,
    check_numerics,
    compute_reproducibly,
    compute_tensor_digest,
    seed_generators,
)
from gradcode.tasks.pytorch_state import decode_extra_state, select_loadable_state
from gradcode.tasks.validation import ForecastErrors
from gradcode.torch import History, Training, WindowDataset

# With the default momentum of batch normalization, 0.1% of the initial statistics remains.
CALIBRATION_BATCH_COUNT = 64
CALIBRATION_BATCH_SIZE = 128
VALIDATION_BATCH_SIZE = 256
MAX_DIGESTED_BYTES = 1 << 30  # A larger array may be a mapped file, too slow to read whole.


class TorchManifest(Struct, frozen=True, omit_defaults=True, tag_field="task", tag="pytorch"):
    format_version: int
    torch_version: str
    file_name: str
    function_name: str
    source: str
    # The chunks of the flat weights, and of safetensors files for the other tensors.
    initial_weights: list[str]
    frozen_parameters: list[str]
    buffers: list[str]
    has_changing_buffers: bool
    sample_count: int | None  # None for the windows of a history.
    dataset: str | None
    features: FeatureSpec | None
    uses_c_library: bool = False  # The trial batch ran an operator whose bits depend on it.
    extra_state: tuple[str, ...] = ()  # Chunks; only after a warm start.


class Batch(Struct, frozen=True):
    values: Sequence[Any]  # (*inputs, targets)
    sample_count: int
    seed: int  # Of dropout and of other random operators.


def read_manifest(inputs: JobInputs, read_blob: BlobReader) -> TorchManifest:
    return decode_document(read_blob(inputs.manifest), TorchManifest, "the job manifest")


def read_samples(
    dataset: Any, indices: list[int], seed: int, policy: OperatorPolicy
) -> Sequence[Any]:
    # Revision 1 runs the dataset's code with PyTorch's own choice of kernels.
    with seed_generators(seed) if policy.revision == 1 else compute_reproducibly(seed, policy):
        return collate_samples(dataset, indices)


def draw_samples(
    dataset: Any, sample_count: int, seed: int, policy: OperatorPolicy
) -> Sequence[Any]:
    """Return a batch drawn with replacement from all of dataset, a pure function of seed."""
    if isinstance(dataset, WindowDataset):
        series = range(dataset.reader.dataset.manifest.series_count)
        windows = dataset.reader.sample_windows(series, sample_count, seed)
        return dataset.build_tensors(build_batch(dataset.features, windows))
    indices = np.random.PCG64(seed).random_raw(sample_count) % np.uint64(len(dataset))
    return read_samples(dataset, indices.tolist(), seed, policy)


def compute_batch_gradient(
    model: FlatModel,
    weights: FloatArray,
    buffers: Tensors,
    batch: Batch,
    batch_size: int,
    gradient: FloatArray,
    policy: OperatorPolicy,
) -> float:
    """Overwrite gradient and return the loss, weighted by the batch's share of batch_size."""
    with seed_generators(batch.seed):
        model.load_state(weights, buffers, is_training=True)
        values = deepcopy(batch.values)  # A model may modify its inputs in place.
        with compute_reproducibly(batch.seed, policy), torch.enable_grad():
            loss = model.compute_loss(values)[1] * (batch.sample_count / batch_size)
            loss.backward()
        model.move_gradient(gradient)
    return loss.item()


def compute_point_forecast(
    training: Training, outputs: Any, batch: ForecastBatch
) -> FloatArray | None:
    """Return the forecast in the data's units, or None if outputs do not determine one."""
    forecast = outputs if training.forecast is None else training.forecast(outputs)
    if isinstance(forecast, torch.Tensor) and forecast.shape == batch.targets.shape:
        return batch.centers + batch.scales * forecast.float().numpy(force=True)
    if training.forecast is not None:
        raise InputError(f"forecast must return a tensor of shape {list(batch.targets.shape)}")
    return None


class TorchTask:
    """Implements tasks.base.Task. Concurrent calls take turns on one module."""

    def __init__(self, spec: JobSpec, read_blob: BlobReader) -> None:
        self._spec, self._read_blob = spec, read_blob
        self._manifest = manifest = read_manifest(spec.inputs, read_blob)
        source, arguments = bytes(read_blob(manifest.source)), spec.config.model.arguments
        self._factory = Factory(manifest.file_name, manifest.function_name, source, arguments)
        self._dataset = history = None
        if manifest.dataset is not None and manifest.features is not None:
            self._dataset = Dataset(manifest.dataset, read_blob)
            history = History(self._dataset, manifest.features, self._dataset.manifest.series_count)
        self._factory_policy = OperatorPolicy(spec.revision, "digest")
        self._training_policy = OperatorPolicy(spec.revision, "refuse", manifest.uses_c_library)
        self._validation_policy = OperatorPolicy(spec.revision)  # No worker signs its results.
        function = self._factory.load_function(self._factory_policy)
        self._training = call_factory(
            function, arguments, history, spec.config.seed, self._factory_policy
        )
        self._model = FlatModel(self._training)
        if self._model.regions != spec.inputs.regions:
            raise GradcodeError(f"{self._factory} builds a different model on this machine")
        if manifest.sample_count not in (None, count_samples(self._training.dataset)):
            raise GradcodeError(
                f"the dataset of {self._factory} has {count_samples(self._training.dataset)} "
                f"samples on this machine, but {manifest.sample_count} when the job was prepared"
            )
        self._model.load_frozen_parameters(self._read_tensors(manifest.frozen_parameters))
        self._buffers = self._read_tensors(manifest.buffers)
        if manifest.extra_state:
            module = self._model.module
            state = decode_extra_state(read_chunks(read_blob, list(manifest.extra_state)))
            module.load_state_dict(select_loadable_state(module, state), strict=False)

    def describe_platform(self) -> dict[str, str]:
        """Return what must be equal on all machines, although one gradient may not reveal it."""
        if self._spec.revision == 1:
            return {}
        return {
            "C library": describe_c_library(self._manifest.uses_c_library),
            "factory result": compute_object_digest(self._factory_policy.result_digests),
        }

    def describe_machine(self) -> dict[str, str]:
        digests = list(_compute_array_digests(self._training.dataset))
        return describe_machine() | {"dataset content": compute_object_digest(digests)}

    def _read_tensors(self, chunks: list[str]) -> Tensors:
        return safetensors.torch.load(read_chunks(self._read_blob, chunks))

    def create_weights(self) -> FloatArray:
        data = read_chunks(self._read_blob, self._manifest.initial_weights)
        return np.frombuffer(data, np.float32).copy()

    def load_batch(self, version: int, shard: int) -> Batch:
        spec, config, dataset = self._spec, self._spec.config, self._training.dataset
        sample_count = spec.get_sample_count(shard)
        values: Sequence[Any]
        if isinstance(dataset, WindowDataset):
            windows = dataset.reader.sample_batch(spec, version, shard)
            values = dataset.build_tensors(build_batch(dataset.features, windows))
        else:
            batch_version = 0 if config.training.fixed_batches else version
            seed = derive_seed("batch", config.seed, batch_version, shard)
            values = draw_samples(dataset, sample_count, seed, self._training_policy)
        return Batch(values, sample_count, derive_seed("dropout", config.seed, version, shard))

    def compute_gradient(self, weights: FloatArray, batch: Batch, gradient: FloatArray) -> float:
        check_numerics(self._manifest.torch_version)
        batch_size = self._spec.config.training.batch_size
        return compute_batch_gradient(
            self._model, weights, self._buffers, batch, batch_size, gradient, self._training_policy
        )

    def _calibrate_buffers(self, weights: FloatArray) -> Tensors:
        """Return the buffers after forward passes over fixed training batches."""
        buffers = self._buffers
        for index in range(CALIBRATION_BATCH_COUNT * self._manifest.has_changing_buffers):
            seed = derive_seed("calibration", self._spec.config.seed, index)
            values = draw_samples(
                self._training.dataset, CALIBRATION_BATCH_SIZE, seed, self._validation_policy
            )
            with compute_reproducibly(seed, self._validation_policy), torch.no_grad():
                self._model.load_state(weights, buffers, is_training=True)
                self._model.compute_loss(values)
                buffers = self._model.read_buffers()
        return buffers

    def _iterate_validation_batches(self) -> Iterator[tuple[Sequence[Any], int]]:
        dataset = self._training.validation
        for start in range(0, len(dataset), VALIDATION_BATCH_SIZE):
            indices = list(range(start, min(start + VALIDATION_BATCH_SIZE, len(dataset))))
            yield read_samples(dataset, indices, start, self._validation_policy), len(indices)

    def evaluate(self, weights: FloatArray) -> dict[str, float]:
        """Return validation_loss, and for a point forecast of a history also the two WAPEs."""
        dataset = self._training.dataset
        if self._training.validation is None:
            has_windows = isinstance(dataset, WindowDataset)
            return self._evaluate_windows(dataset, weights) if has_windows else {}
        buffers, total_loss = self._calibrate_buffers(weights), 0.0
        for values, sample_count in self._iterate_validation_batches():
            with compute_reproducibly(0, self._validation_policy), torch.no_grad():
                self._model.load_state(weights, buffers, is_training=False)
                total_loss += self._model.compute_loss(values)[1].item() * sample_count
        return {"validation_loss": total_loss / len(self._training.validation)}

    def _evaluate_windows(self, dataset: WindowDataset, weights: FloatArray) -> dict[str, float]:
        buffers, features = self._calibrate_buffers(weights), dataset.features
        is_signed = dataset.reader.dataset.manifest.has_negative_target
        total_loss, sample_count, errors = 0.0, 0, ForecastErrors(features.season_length)
        for index, windows in dataset.reader.iterate_validation_windows(self._spec.revision):
            batch = build_batch(features, windows)
            with compute_reproducibly(0, self._validation_policy), torch.no_grad():
                self._model.load_state(weights, buffers, is_training=False)
                outputs, loss = self._model.compute_loss(dataset.build_tensors(batch))
                median = compute_point_forecast(self._training, outputs, batch)
            total_loss += loss.item() * len(windows.ids)
            sample_count += len(windows.ids)
            if median is not None:
                has_negative_value = is_signed | (windows.history < 0).any(axis=1, keepdims=True)
                median = np.where(has_negative_value, median, np.maximum(median, 0))
                errors.add_forecasts(index, windows, median)
        return {"validation_loss": total_loss / max(sample_count, 1), **errors.compute_metrics()}

    def export(self, weights: FloatArray, output_directory: Path) -> None:
        history = None
        if self._dataset is not None and self._manifest.features is not None:
            history = HistoryDescription(
                replace(merge_dataset_config(self._dataset, self._spec.config.data), path=None),
                self._manifest.features,
                self._dataset.manifest.has_negative_target,
                self._dataset.list_series_ids(),
            )
        buffers = self._calibrate_buffers(weights)
        with seed_generators(0):
            self._model.load_state(weights, buffers, is_training=False)
            write_export(
                output_directory, self._model.module, self._factory, history, self._spec.revision
            )


def _compute_array_digests(dataset: Any) -> Iterator[str]:
    """Yield the digest of each tensor or array among the attributes of dataset and its parts."""
    for value in tree_leaves(getattr(dataset, "__dict__", {})):
        if isinstance(dataset, Subset | ConcatDataset) and isinstance(value, TorchDataset):
            yield from _compute_array_digests(value)
        elif isinstance(value, torch.Tensor) and not (value.is_nested or value.is_quantized):
            if value.numel() * value.itemsize <= MAX_DIGESTED_BYTES:
                yield compute_tensor_digest(value)
        elif isinstance(value, np.ndarray) and value.nbytes <= MAX_DIGESTED_BYTES:
            yield "" if value.dtype.hasobject else compute_digest(value.tobytes())


def count_samples(dataset: Any) -> int | None:
    return None if isinstance(dataset, WindowDataset) else len(dataset)
