"""The task that trains a user's PyTorch model."""

import operator
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from copy import copy, deepcopy
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import safetensors.torch
import torch
from torch.nn.modules.batchnorm import _BatchNorm

from gradcode.common.hashing import compute_object_digest, derive_seed
from gradcode.dataset.covariate_join import join_dataset
from gradcode.dataset.reader import Dataset
from gradcode.dataset.windows import Windows
from gradcode.errors import GradcodeError
from gradcode.ingest.sources import create_export_config
from gradcode.schema.gradient_metadata import GradientMetadata
from gradcode.schema.job import JobSpec, has_secret_arguments
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.stores.blobs import read_chunks
from gradcode.tasks.c_library import describe_c_library
from gradcode.tasks.forecaster.features import (
    FeatureSpec,
    fill_sparse_covariates,
    restore_input_filters,
)
from gradcode.tasks.machine import DATASET_PROPERTY, describe_machine
from gradcode.tasks.pytorch.batch_sources import ParquetSource, open_batch_sources
from gradcode.tasks.pytorch.batches import PartCollator, compute_loss
from gradcode.tasks.pytorch.class_weights import run_weighted_loss
from gradcode.tasks.pytorch.covariates import restore_covariates
from gradcode.tasks.pytorch.dataset_digest import READ_TIMEOUT_SECONDS, compute_dataset_digest
from gradcode.tasks.pytorch.divisor import get_declared_divisor, prepare_revision_5_divisor
from gradcode.tasks.pytorch.export import HistoryDescription, list_frozen_digests, write_export
from gradcode.tasks.pytorch.forecasts import (
    compute_probe_forecast,
    evaluate_batch,
    get_quantiles,
    predict_batch,
)
from gradcode.tasks.pytorch.interface import History, Training, WindowBatch, WindowDataset
from gradcode.tasks.pytorch.loss_terms import COUNT_OVERRIDES
from gradcode.tasks.pytorch.manifest import read_initial_weights, read_manifest
from gradcode.tasks.pytorch.model import LOSS_PREFIX, FlatModel, Tensors, call_factory, copy_tensors
from gradcode.tasks.pytorch.numerics import (
    LOSS_OPERATORS,
    OperatorPolicy,
    check_numerics,
    compute_reproducibly,
    is_audited_release,
)
from gradcode.tasks.pytorch.parquet import FILE_ERROR_TYPES, defer_file_errors
from gradcode.tasks.pytorch.passes import (
    Batch,
    PassRunner,
    StatefulPassRunner,
    list_state,
)
from gradcode.tasks.pytorch.pretrained import (
    ModelCall,
    has_exported_config,
    list_base_digests,
    record_model_call,
)
from gradcode.tasks.pytorch.read_timeout import limit_read_time
from gradcode.tasks.pytorch.shard_check import ShardChecker
from gradcode.tasks.pytorch.source import Factory
from gradcode.tasks.pytorch.state import decode_extra_state, select_loadable_state
from gradcode.tasks.pytorch.trial import TRIAL_BATCH_SIZE
from gradcode.tasks.validation import ForecastValidation

# Jobs until revision 3 carry no buffers, so validation and export estimate them from these batches.
CALIBRATION_BATCH_COUNT = 64
CALIBRATION_BATCH_SIZE = 128

Result = TypeVar("Result")


def read_initial_tensors(read_blob: BlobReader, *files: list[str]) -> Tensors:
    """Return the tensors of safetensors files, each given by its chunks."""
    tables = [safetensors.torch.load(read_chunks(read_blob, chunks)) for chunks in files]
    return {name: tensor for table in tables for name, tensor in table.items()}


@contextmanager
def _convert_exit() -> Iterator[None]:
    """Keep sys.exit in the job's code from ending the process, or setting its exit status."""
    try:
        yield
    except SystemExit as error:
        raise RuntimeError(f"the model's code called sys.exit({error.code!r})") from error


class TorchTask:
    """Implements tasks.base.Task. Concurrent calls take turns on one module."""

    @_convert_exit()
    def __init__(
        self,
        spec: JobSpec,
        read_blob: BlobReader,
        call_function: Callable[[Callable[[], Any]], Any] = operator.call,
    ) -> None:
        """call_function runs all later calls of the job's code, so it can select their thread."""
        self._spec, self._read_blob, self._call_function = spec, read_blob, call_function
        self._manifest = manifest = read_manifest(spec.inputs, read_blob)
        source, arguments = bytes(read_blob(manifest.source)), spec.config.model.arguments
        modules = {path: read_chunks(read_blob, item) for path, item in manifest.modules.items()}
        self._factory = Factory(
            manifest.file_name, manifest.function_name, source, arguments, modules
        )
        self._dataset = history = None
        if manifest.dataset is not None and manifest.features is not None:
            dataset = Dataset(manifest.dataset, read_blob)
            self._dataset = join_dataset(dataset, manifest.features.covariate_join)
            history = History(self._dataset, manifest.features, self._dataset.manifest.series_count)
        self._factory_policy = OperatorPolicy(spec.revision, "digest")
        self._training_policy = OperatorPolicy(spec.revision, "refuse", manifest.uses_c_library)
        if spec.inputs.has_gradient_metadata:
            self._training_policy.overrides = COUNT_OVERRIDES
        elif manifest.mean_class_weights:
            run_loss = partial(run_weighted_loss, manifest.mean_class_weights)
            self._training_policy.overrides = dict.fromkeys(LOSS_OPERATORS, run_loss)
        self._last_gradient = threading.local()
        self._validation_policy = OperatorPolicy(spec.revision)  # No worker signs its results.
        self._file_errors: list[Exception] = []
        try:
            self._training = self._call_factory(history)
        except FILE_ERROR_TYPES:  # Only now, since a factory may catch such an error itself.
            with defer_file_errors() as self._file_errors:
                self._training = self._call_factory(history)
        self._source, self._validation_source = open_batch_sources(self._training, spec.revision)
        # An export may have other files.
        self._dataset_files = {} if self._file_errors else self._source.describe_files()
        if manifest.file_versions and self._dataset_files == manifest.dataset_files:
            self._source.dataset.reader.expect_file_versions(manifest.file_versions)
        self._has_other_validation_files = not self._expect_validation_files()
        self._model = FlatModel(self._training, spec.revision)
        self._factory_digests: dict[str, str] = {}
        self._base_digests = list_base_digests(self._model.module)  # The runner replaces tensors.
        self._runner = self._create_runner()
        self._sample_count = self._source.count_samples()
        # A layer would otherwise normalize away whatever the series of one shard have in common.
        self._mixes_series = spec.rules.mixes_series_for_batch_norm and any(
            isinstance(item, _BatchNorm) and (item.training or not item.track_running_stats)
            for item in self._model.list_modules().values()
        )
        if manifest.extra_state:
            module = self._model.module
            state = decode_extra_state(read_chunks(read_blob, list(manifest.extra_state)))
            module.load_state_dict(select_loadable_state(module, state), strict=False)

    def _expect_validation_files(self) -> bool:
        """Make later reads compare the files' versions. Return whether their footers are equal."""
        expected, source = self._manifest.validation, self._validation_source
        if expected is None or not expected.files:
            return True
        with suppress(*FILE_ERROR_TYPES):
            if isinstance(source, ParquetSource) and source.describe_files() == expected.files:
                source.dataset.reader.expect_file_versions(expected.file_versions)
                return True
        return False

    def _call_factory(self, history: History | None) -> Training:
        config, policy, steps = (
            self._spec.config,
            self._factory_policy,
            self._manifest.configured_steps,
        )
        function = self._factory.load_function(policy)
        return call_factory(function, config.model.arguments, history, config.seed, policy, steps)

    def _call_job_code(self, function: Callable[..., Result], *arguments: Any) -> Result:
        with _convert_exit():
            return self._call_function(partial(function, *arguments))

    def _create_runner(self) -> PassRunner:
        manifest, model = self._manifest, self._model
        read_tensors = partial(
            read_initial_tensors, self._read_blob, manifest.frozen_parameters, manifest.buffers
        )
        if manifest.layout is None:
            if model.plan_regions() == self._spec.inputs.regions:
                return PassRunner(model, read_tensors)
        else:
            model.select_parameters(list(manifest.layout.parameters))
            if self._spec.config.model.omit_frozen_parameters:  # Before the runner replaces them.
                self._factory_digests = list_frozen_digests(model.module, model.parameters)
            model.discard_reporting_state(manifest.layout.logging_lists)
            if model.list_shapes() == manifest.layout.parameters:
                return StatefulPassRunner(model, read_tensors, manifest.layout)
        raise GradcodeError(f"{self._factory} builds a different model on this machine")

    def describe_platform(self) -> dict[str, str]:
        """Return what must be equal on all machines, although one gradient may not reveal it."""
        if not self._spec.rules.checks_operator_portability:
            return {}
        uses_c_library = self._manifest.uses_c_library or not is_audited_release(
            self._spec.revision
        )
        return {
            "C library": describe_c_library(uses_c_library),
            "factory result": compute_object_digest(self._factory_policy.result_digests),
        }

    def describe_machine(self) -> dict[str, str]:
        digest = self._call_job_code(compute_dataset_digest, self._source.dataset)
        return describe_machine() | {DATASET_PROPERTY: digest}

    def has_unreproducible_dataset(self) -> bool:
        """Return whether the trial got two dataset digests, as for an uninitialized cache."""
        return self._spec.rules.has_model_layout and self._manifest.dataset_digest is None

    def create_weights(self) -> FloatArray:
        return read_initial_weights(self._manifest, self._read_blob)

    def load_batch(self, version: int, shard: int) -> Batch:
        spec, config, dataset = self._spec, self._spec.config, self._training.dataset
        for error in self._file_errors:
            raise error
        if self._manifest.sample_count not in (None, self._sample_count):
            raise GradcodeError(
                f"the dataset of {self._factory} has {self._sample_count} samples on this "
                f"machine, but {self._manifest.sample_count} when the job was prepared"
            )
        if self._dataset_files != self._manifest.dataset_files:
            raise GradcodeError(
                f"the dataset of {self._factory} has {self._dataset_files} on this machine, but "
                f"{self._manifest.dataset_files} when the job was prepared"
            )
        sample_count = spec.get_sample_count(shard)
        values: Any
        if isinstance(dataset, WindowDataset):
            windows = dataset.reader.sample_batch(spec, version, shard, self._mixes_series)
            values = dataset.build_tensors(dataset.build_batch(windows))
        else:
            arguments = spec, self._get_batch_version(version), shard, self._training_policy
            values = self._source.read_shard(*arguments, self._call_job_code)
        seed = derive_seed("dropout", config.seed, version, shard)
        return Batch(values, sample_count, seed, version - 1, shard)

    def _get_batch_version(self, version: int) -> int:
        return 0 if self._spec.config.training.fixed_batches else version

    def _open_shard(self, batch: Batch, extra_count: int) -> PartCollator:
        """Return the samples of batch, followed by extra_count others."""
        policy = self._training_policy
        if not isinstance(self._training.dataset, WindowDataset):
            arguments = self._spec, self._get_batch_version(batch.step_count + 1), batch.shard
            return self._source.open_shard(*arguments, extra_count, policy, self._call_job_code)
        tensors = batch.values
        if extra_count:
            extra_tensors = self._source.draw_batch(extra_count, batch.seed, policy)
            tensors = [torch.cat(pair) for pair in zip(tensors, extra_tensors, strict=True)]
        return lambda part, _: [tensor[part] for tensor in tensors]

    def compute_gradient(self, weights: FloatArray, batch: Batch, gradient: FloatArray) -> float:
        check_numerics(self._manifest.torch_version)
        spec, manifest, policy = self._spec, self._manifest, self._training_policy
        if manifest.loss_structure is not None:
            functions = self.load_batch, self._open_shard, self._call_job_code
            checker = ShardChecker(spec, manifest, self._runner, policy, *functions)
            result = checker.compute_gradient(weights, batch, gradient)
        else:
            counts = manifest.loss_counts
            function = (
                partial(prepare_revision_5_divisor, counts) if counts else get_declared_divisor
            )
            arguments = weights, batch, spec.batch_size, spec.shard_count, gradient, policy
            result = self._call_job_code(self._runner.compute_gradient, *arguments, function)
        loss, self._last_gradient.metadata = result
        return loss

    def get_gradient_metadata(self) -> GradientMetadata:
        return self._last_gradient.metadata

    def _calibrate_buffers(self, weights: FloatArray) -> PassRunner:
        """Until revision 3, return a runner with the buffers after fixed training batches."""
        runner = copy(self._runner)
        for index in range(CALIBRATION_BATCH_COUNT * self._manifest.has_changing_buffers):
            seed = derive_seed("calibration", self._spec.config.seed, index)
            values = self._source.draw_batch(CALIBRATION_BATCH_SIZE, seed, self._validation_policy)
            with runner.load_state(weights, step_count=0):
                with compute_reproducibly(seed, self._validation_policy), torch.no_grad():
                    compute_loss(self._training, values)
                runner.buffers = copy_tensors(self._model.list_buffers())
        return runner

    def _clear_evaluation_caches(self, weights: FloatArray) -> None:
        """Run the trial's batch, since a model may expect a training pass before new weights."""
        draw_batch = partial(self._source.draw_batch, TRIAL_BATCH_SIZE, 0, self._validation_policy)
        has_windows = isinstance(self._training.dataset, WindowDataset)
        values = draw_batch() if has_windows else self._call_job_code(draw_batch)

        def run_pass() -> None:
            with (
                self._runner.load_state(weights, 0),
                compute_reproducibly(0, self._validation_policy),
            ):
                compute_loss(self._training, deepcopy(values))

        self._call_job_code(run_pass)

    def evaluate(self, weights: FloatArray) -> dict[str, float]:
        """Return validation_loss, and for a point forecast of a history also the two WAPEs."""
        return self._evaluate_weights(weights, previous_features=None)

    def evaluate_previous_model(self) -> dict[str, float]:
        return self._evaluate_weights(self.create_weights(), self._manifest.previous_features)

    def _evaluate_weights(
        self, weights: FloatArray, previous_features: FeatureSpec | None
    ) -> dict[str, float]:
        dataset, source = self._training.dataset, self._validation_source
        if self._has_other_validation_files:
            raise GradcodeError(
                f"the validation dataset of {self._factory} has other files on this machine than "
                "when the job was prepared"
            )
        if source is None and not isinstance(dataset, WindowDataset):
            return {}
        self._clear_evaluation_caches(weights)
        if source is None:
            return self._evaluate_windows(dataset, weights, previous_features)
        runner = self._call_job_code(self._calibrate_buffers, weights)
        policy, total_loss, total_count = self._validation_policy, 0.0, 0
        batches = source.iterate_batches(policy)
        while batch := self._call_job_code(lambda: next(batches, None)):
            values, sample_count = batch
            loss = self._call_job_code(runner.compute_validation_loss, weights, values, policy)
            total_loss += loss * sample_count
            total_count += sample_count
        return {"validation_loss": total_loss / total_count}

    def _evaluate_windows(
        self, dataset: WindowDataset, weights: FloatArray, previous_features: FeatureSpec | None
    ) -> dict[str, float]:
        runner, features = self._call_job_code(self._calibrate_buffers, weights), dataset.features
        policy, levels = self._validation_policy, get_quantiles(self._training)
        is_signed = dataset.reader.dataset.manifest.has_negative_target
        total_loss, sample_count, validation = 0.0, 0, ForecastValidation(features)

        if previous_features:  # The manifest lacks the context_length that the factory chose.
            filtered_features = restore_input_filters(features, previous_features)
            previous_features = restore_covariates(filtered_features, previous_features)

        def build_inputs(windows: Windows) -> WindowBatch:
            if previous_features and not previous_features.hides_sparse_covariates:
                windows = fill_sparse_covariates(windows, previous_features)
            return dataset.build_batch(windows, previous_features)

        def run_batch(batch: WindowBatch) -> tuple[float, FloatArray | None]:
            with runner.load_for_evaluation(weights, policy):
                return evaluate_batch(self._training, batch, policy)

        def forecast_quantiles(windows: Windows) -> FloatArray:
            with runner.load_for_evaluation(weights, policy):
                forecasts = predict_batch(self._training, build_inputs(windows), policy)
            assert forecasts is not None
            return forecasts

        for index, windows in dataset.reader.iterate_validation_windows(self._spec.revision):
            loss, forecasts = self._call_job_code(run_batch, build_inputs(windows))
            total_loss += loss * len(windows.ids)
            sample_count += len(windows.ids)
            if forecasts is not None:
                has_negative_value = is_signed | (windows.history < 0).any(axis=1, keepdims=True)
                forecasts = np.maximum(
                    forecasts, np.where(has_negative_value, -np.inf, 0)[..., None], dtype=np.float32
                )
                validation.add_quantiles(index, windows, forecasts, levels)
        metrics = validation.compute_metrics(
            dataset.reader,
            lambda windows: self._call_job_code(forecast_quantiles, windows),
            levels,
            self._spec.rules.checks_series,
        )
        return {"validation_loss": total_loss / max(sample_count, 1), **metrics}

    def run_trial_export(self, output_directory: Path) -> None:
        self.export(self.create_weights(), None)

    def export(self, weights: FloatArray, output_directory: Path | None) -> None:
        history = None
        if self._dataset is not None and self._manifest.features is not None:
            history = HistoryDescription(
                create_export_config(self._dataset, self._spec.config.data),
                self._manifest.features,
                self._dataset.manifest.has_negative_target,
                self._dataset.list_series_ids(),
            )
        self._call_job_code(self._write_export, weights, output_directory, history)

    def _write_export(
        self, weights: FloatArray, output_directory: Path | None, history: HistoryDescription | None
    ) -> None:
        runner, spec = self._calibrate_buffers(weights), self._spec
        probe_forecast: list[float] = []
        if history is not None and has_secret_arguments(spec):
            # A model that predict cannot call is still exported.
            with suppress(Exception), runner.load_for_evaluation(weights, self._validation_policy):
                probe_forecast = compute_probe_forecast(self._training, self._validation_policy)
        model_call = self._record_model_call(runner, weights)
        buffers = read_initial_tensors(self._read_blob, self._manifest.buffers)
        with runner.load_state(weights):
            for name, parameter in self._model.list_frozen_parameters().items():
                if history is not None and name.startswith(LOSS_PREFIX):
                    buffers |= copy_tensors({name: parameter})
            write_export(
                output_directory,
                self._model.module,
                self._factory,
                history,
                spec.revision,
                self._list_loss_state(),
                spec.config.seed,
                buffers,
                probe_forecast,
                self._factory_digests,
                self._base_digests,
                self._manifest.configured_steps,
                model_call,
            )

    def _record_model_call(self, runner: PassRunner, weights: FloatArray) -> ModelCall | None:
        def run_batch() -> None:
            with limit_read_time(READ_TIMEOUT_SECONDS):
                values = self._source.draw_batch(TRIAL_BATCH_SIZE, 0, self._validation_policy)
            compute_loss(self._training, values)

        if not has_exported_config(self._model.module):
            return None
        with runner.load_for_evaluation(weights, self._validation_policy):
            return record_model_call(self._model.module, run_batch)

    def _list_loss_state(self) -> Tensors:
        """Return the tensors of the loss module that training changes."""
        if (layout := self._manifest.layout) is None:
            return {}
        tensors = self._model.parameters | list_state(self._model)
        names = [*layout.parameters, *layout.averages, *layout.counters]
        return {
            name.removeprefix(LOSS_PREFIX): tensors[name]
            for name in names
            if name.startswith(LOSS_PREFIX)
        }
