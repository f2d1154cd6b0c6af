"""The entry points of a job whose model.factory builds a PyTorch model."""

import logging
from collections.abc import Callable
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from gradcode.common.hashing import compute_object_digest
from gradcode.common.toml_literals import decode_literals
from gradcode.dataset.covariates import respell_categories
from gradcode.dataset.reader import FORMAT_VERSION, Dataset
from gradcode.errors import InputError
from gradcode.ingest.sources import resolve_dataset
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, JobSpec, Region
from gradcode.schema.job_rules import get_job_rules
from gradcode.schema.task import BlobReader, FloatArray, Task
from gradcode.stores.blobs import write_blob, write_chunks
from gradcode.tasks.forecast_model import ForecastModel
from gradcode.tasks.forecaster.covariates import join_job_covariates
from gradcode.tasks.forecaster.effect_fit import fit_covariate_effects
from gradcode.tasks.forecaster.features import FeatureSpec, restore_input_filters
from gradcode.tasks.forecaster.inputs import choose_features, may_lack_covariates, refit_deviations
from gradcode.tasks.forecaster.outliers import fit_outlier_ratio

try:
    import safetensors.torch
    import torch
except ModuleNotFoundError as error:
    raise InputError("a PyTorch model needs: pip install 'gradcode[torch]'") from error

from gradcode.tasks.pytorch.activations import measure_sample_bytes
from gradcode.tasks.pytorch.batch_sources import open_batch_sources
from gradcode.tasks.pytorch.covariates import restore_covariates
from gradcode.tasks.pytorch.dataset_digest import (
    SampleDigests,
    compute_constant_digest,
    compute_dataset_digest,
    compute_sample_digests,
    has_preallocated_cache,
    identify_validation,
    list_memory_digests,
)
from gradcode.tasks.pytorch.divisor_trial import derive_loss_structure
from gradcode.tasks.pytorch.export import (
    Export,
    check_file_names,
    has_other_code,
    load_export,
    read_export,
)
from gradcode.tasks.pytorch.files import FileSelection
from gradcode.tasks.pytorch.forecasts import check_forecasts
from gradcode.tasks.pytorch.interface import History, WindowDataset
from gradcode.tasks.pytorch.lightning import get_configured_steps
from gradcode.tasks.pytorch.lightning_hooks import check_lightning_hooks
from gradcode.tasks.pytorch.loss_terms import COUNT_OVERRIDES
from gradcode.tasks.pytorch.manifest import ModelLayout, TorchManifest
from gradcode.tasks.pytorch.model import (
    FlatModel,
    ParameterGroups,
    Tensors,
    call_factory,
    copy_tensors,
    uses_history,
)
from gradcode.tasks.pytorch.numerics import OperatorPolicy, get_torch_version
from gradcode.tasks.pytorch.optimizer import translate_optimizer
from gradcode.tasks.pytorch.parquet import ParquetDataset
from gradcode.tasks.pytorch.passes import PassRunner, StatefulPassRunner, compute_state_digest
from gradcode.tasks.pytorch.predict import load_torch_forecaster
from gradcode.tasks.pytorch.pretrained import check_shipped_config
from gradcode.tasks.pytorch.purity import (
    PURITY_ADVICE,
    TrialDigests,
    check_purity,
    compute_first_digests,
    compute_trial_digest,
)
from gradcode.tasks.pytorch.rare_samples import RareSampleFinder
from gradcode.tasks.pytorch.reporting_state import list_empty_metrics
from gradcode.tasks.pytorch.schedule_inputs import BufferReadRecorder, refuse_tensor_writes
from gradcode.tasks.pytorch.source import (
    Factory,
    read_factory,
    report_model_errors,
    use_working_directory,
)
from gradcode.tasks.pytorch.state import encode_extra_state, read_extra_state
from gradcode.tasks.pytorch.task import TorchTask
from gradcode.tasks.pytorch.trial import plan_layout

logger = logging.getLogger("gradcode.data")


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


def _has_new_slots(features: FeatureSpec | None, export: Export | None) -> bool:
    """Return whether an append, such as a first Saturday, has changed the times of the week."""
    if features is None or export is None or export.history is None:
        return False
    old, new = export.history.features.frequency, features.frequency
    return str(old) == str(new) and old.slots != new.slots


def create_model(
    history: History | None,
    export: Export | None,
    series_ids: list[str],
    config: JobConfig,
    revision: int,
    factory: Factory,
) -> FlatModel:
    policy = OperatorPolicy(revision)
    function = factory.load_function(policy)
    steps = config.training.steps
    training = call_factory(function, factory.arguments, history, config.seed, policy, steps)
    model = FlatModel(training, revision)
    if export is not None:
        load_export(model, export, series_ids, allows_other_loss=True)
    return model


def _load_random_buffers(
    model: FlatModel, export: Export, create_reseeded_model: Callable[[], FlatModel]
) -> None:
    """Load the non-persistent buffers that depend on the seed. The others follow the new job."""
    buffers = {
        name: buffer
        for name, buffer in model.list_buffers().items()
        if (trained := export.buffers.get(name)) is not None
        and (trained.shape, trained.dtype) == (buffer.shape, buffer.dtype)
        and compute_state_digest(trained) != compute_state_digest(buffer)
    }
    reseeded_buffers = create_reseeded_model().list_buffers() if buffers else {}
    for name in buffers.keys() & reseeded_buffers.keys():
        if compute_state_digest(buffers[name]) != compute_state_digest(reseeded_buffers[name]):
            buffers[name].data = export.buffers[name].clone()


def _detect_changing_buffers(
    runner: PassRunner, weights: FloatArray, policy: OperatorPolicy
) -> bool:
    """The trial until revision 3. Its results are in the manifest, which a resume must match."""
    compute_trial_digest(
        runner, open_batch_sources(runner.model.training, policy.revision)[0], weights, policy
    )
    buffers = runner.model.list_buffers()
    return any(not torch.equal(new, runner.buffers[name]) for name, new in buffers.items())


def _run_first_trial(
    model: FlatModel,
    groups: ParameterGroups | None,
    tensors: Tensors,
    policy: OperatorPolicy,
    average_decay: float | None,
) -> tuple[ModelLayout, tuple[Region, ...], FloatArray, TrialDigests]:
    """Return the layout, the regions, the flat weights, and digests."""
    source = open_batch_sources(model.training, policy.revision)[0]
    metrics = list_empty_metrics(model.list_modules())
    layout, initialized_values = plan_layout(model, source, tensors, groups is not None, policy)
    regions = model.plan_regions(groups)
    layout = replace(layout, parameters=model.list_shapes(), weight_average_decay=average_decay)
    parameter_weights = model.read_weights()
    runner = StatefulPassRunner(model, tensors.copy, layout)
    weights = runner.create_weights(parameter_weights, initialized_values)
    regions += runner.list_state_regions()
    has_reporting_state = bool(layout.logging_lists) or any(x.update_called for x in metrics)
    digests = compute_first_digests(runner, source, weights, policy, has_reporting_state)
    for metric in metrics:  # The next call of the factory may share one, as a default argument.
        metric.reset()
    return layout, regions, weights, digests


def _run_second_trial(
    model: FlatModel,
    layout: ModelLayout,
    weights: FloatArray,
    tensors: Tensors,
    policy: OperatorPolicy,
    digests: TrialDigests,
    validation_values: Any,
) -> PassRunner:
    """Check a model as a node builds it: from the shipped files, and with no earlier pass."""
    model.select_parameters(list(layout.parameters))
    if model.list_shapes() != layout.parameters:
        raise InputError(f"two calls of the function built different models; {PURITY_ADVICE}")
    model.discard_reporting_state(layout.logging_lists)
    source = open_batch_sources(model.training, policy.revision)[0]
    runner = StatefulPassRunner(model, tensors.copy, layout)
    check_purity(runner, source, weights, policy, digests)
    if isinstance(source.dataset, WindowDataset):
        check_forecasts(runner, weights)
    if validation_values is not None:  # Fails now, not at the job's end.
        runner.compute_validation_loss(weights, validation_values, OperatorPolicy())
    return runner


def _check_arguments(arguments: dict[str, Any]) -> None:
    """Raise InputError for a value of a JobConfig from Python that would change in the log."""
    for name, value in decode_literals(arguments, str).items():
        if (stored := msgspec.msgpack.decode(msgspec.msgpack.encode(value))) != value:
            raise InputError(
                f"the nodes would get model.arguments.{name} = {value!r} as {stored!r}"
            )


@use_working_directory()
def prepare_torch_inputs(
    config: JobConfig, work_directory: Path, revision: int, scan_timeout: float
) -> JobInputs:
    """Build and try the model, then store its source and its initial tensors as blobs."""
    location, source = str(work_directory.resolve()), f"model.factory = {config.model.factory!r}"
    rules = get_job_rules(revision)
    with report_model_errors(source):
        if rules.ships_local_files:
            _check_arguments(config.model.arguments)
        factory = read_factory(
            str(config.model.factory), config.model.arguments, rules.ships_local_files
        )
        if config.model.requirements:  # An installation without uv and packaging runs other jobs.
            from gradcode.tasks.pytorch.requirements import lock_requirements

            factory = factory.add_lock(lock_requirements(config.model.requirements))
        selection = FileSelection(factory, config.model.files)
        has_history = uses_history(factory.load_function(OperatorPolicy(revision)))
        if config.data.path is not None and not has_history:
            raise InputError("data.path is set, but the function has no parameter named history")
    try:
        export = None if config.model.warm_start is None else read_export(config.model.warm_start)
    except InputError as error:
        raise InputError(f"model.warm_start: {error}") from error
    dataset = dataset_location = features = history = None
    if has_history:
        dataset, dataset_location = resolve_dataset(config.data, work_directory)
        features = choose_features(config, dataset)
        if rules.joins_covariates:
            dataset, features = join_job_covariates(config.data, dataset, features, work_directory)
        fitted, features = features, (inherited := _inherit_features(features, export, dataset))
        if rules.clips_constant_covariates:
            static = refit_deviations(inherited.static_covariates, fitted.static_covariates)
            future = refit_deviations(inherited.future_covariates, fitted.future_covariates)
            features = replace(features, static_covariates=static, future_covariates=future)
        if rules.filters_outliers:
            ratio = fit_outlier_ratio(dataset, features.context_length)
            features = replace(features, min_outlier_ratio=ratio)
        if rules.fits_mean_effects and features.future_covariates:
            effects = fit_covariate_effects(dataset, features, revision)
            features = replace(features, mean_effects=effects)
        if rules.hides_sparse_covariates:
            features = replace(features, hides_sparse_covariates=may_lack_covariates(dataset))
        history = History(dataset, features, dataset.manifest.series_count)
    series_ids = dataset.list_series_ids() if dataset and export else []
    with report_model_errors(source):
        with selection.record_opened_files():
            try:
                model = create_model(history, export, series_ids, config, revision, factory)
            except InputError:
                if not _has_new_slots(features, export):
                    raise
                export = None
                model = create_model(history, export, series_ids, config, revision, factory)
                logger.warning(
                    "model.warm_start does not fit the new season; its weights are unused."
                )
            if export is not None and rules.describes_previous_model:
                reseeded_config = replace(config, seed=config.seed ^ 1)
                arguments = history, export, series_ids, reseeded_config, revision, factory
                _load_random_buffers(model, export, partial(create_model, *arguments))
        first_package, factory = factory.get_package_name(), selection.create_shipped_factory()
        check_file_names(factory)
        if rules.checks_library_models:
            check_shipped_config(model.module, factory.modules, config.model.omit_frozen_parameters)
        if rules.runs_lightning_hooks:
            check_lightning_hooks(model.training, config.model.ignored_hooks, export is not None)
        has_declared_count = model.training.count_targets is not None
        if has_declared_count and config.model.loss_reduction:
            raise InputError("Training.count_targets and model.loss_reduction are set; remove one")
        batch_source = open_batch_sources(model.training, revision)[0]
        sample_count, dataset_files = batch_source.count_samples(), batch_source.describe_files()
        constant_digest: str | None = None
        if rules.has_model_layout:
            constant_digest = compute_constant_digest(model, batch_source, first_package)
        with (
            refuse_tensor_writes(lambda: model.list_parameters() | model.list_buffers()),
            BufferReadRecorder(model.list_buffers()) as scheduler_reads,
        ):
            groups = translate_optimizer(model.training, config.training)
        regions = model.plan_regions(groups)
        weights, buffers = model.read_weights(), copy_tensors(model.list_buffers())
        frozen_parameters = copy_tensors(model.list_frozen_parameters())
        extra_state = read_extra_state(model.module)
        encoded_extra_state = encode_extra_state(extra_state)  # Fails now, not at the export.
        policy, tensors = OperatorPolicy(revision, "refuse"), frozen_parameters | buffers
        layout, has_changing_buffers, dataset_digest, loss_structure = None, False, None, None
        if not rules.has_model_layout:
            runner = PassRunner(model, tensors.copy)
            has_changing_buffers = _detect_changing_buffers(runner, weights, policy)
        else:
            dataset_digest = compute_dataset_digest(batch_source.dataset)
            policy.overrides = COUNT_OVERRIDES
            layout, regions, weights, trial_digest = _run_first_trial(
                model, groups, tensors, policy, config.model.weight_average_decay
            )
            scheduler_reads.check_reads([*layout.counters, *layout.averages])
    samples, sample_bytes, validation = SampleDigests(sample_count, None, None), 0, None
    if layout is not None:
        digest_samples = partial(compute_sample_digests, policy=OperatorPolicy(revision))
        if selection.locates_files:  # Only then can the nodes lack a file that the factory reads.
            samples = digest_samples(batch_source, scan_timeout=scan_timeout)
        selection.unload_local_modules()
        with report_model_errors(source, selection.describe_missing_files()):
            model = create_model(history, export, series_ids, config, revision, factory)
            batch_source, validation_source = open_batch_sources(model.training, revision)
            package = factory.get_package_name()
            if compute_constant_digest(model, batch_source, package) != constant_digest:
                constant_digest = None
            memory_digests = list_memory_digests(batch_source.dataset)
            is_memory_equal = compute_object_digest(memory_digests) == dataset_digest
            # As in a resume, this set comes from the shipped files, and no read has advanced
            # a generator that it may have.
            first_batch: tuple[Any, int] = None, 0
            if validation_source is not None:  # A stream may support only one iteration.
                batches = validation_source.iterate_batches(OperatorPolicy(revision))
                batches = chain([first_batch := next(batches)], batches)
                validation = identify_validation(
                    validation_source, OperatorPolicy(revision), scan_timeout, batches=batches
                )
            runner = _run_second_trial(
                model, layout, weights, tensors, policy, trial_digest, first_batch[0]
            )
            first_samples, finder = samples, RareSampleFinder()
            samples = digest_samples(
                batch_source, scan_timeout=scan_timeout, on_batch=finder.add_batch
            )
            if config.model.loss_reduction is None and not has_declared_count:
                loss_structure = derive_loss_structure(
                    runner, layout, batch_source, finder.list_indices(), weights, policy
                )
            sample_bytes = measure_sample_bytes(runner, batch_source, weights, policy)
            is_scanned = sample_count is None or bool(samples.scan and first_samples.scan)
            if (
                samples.contradicts(first_samples)
                or batch_source.describe_files() != dataset_files
                or (selection.unlisted_paths and not is_memory_equal and not is_scanned)
            ):
                raise InputError("the datasets of two calls of the function have different samples")
            if selection.unlisted_paths and constant_digest is None:
                raise InputError("the models of two calls of the function hold different arrays")
            if not is_memory_equal or (
                samples.scan and has_preallocated_cache(batch_source.dataset, memory_digests)
            ):
                dataset_digest = None  # It may include uninitialized memory.
        selection.warn_about_unlisted_files()
    has_loaded_extra_state = bool(extra_state) and export is not None and rules.loads_extra_state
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
        sample_count=sample_count,
        dataset=dataset.digest if dataset else None,
        features=features,
        uses_c_library=policy.has_used_c_library,
        extra_state=tuple(write_chunks(location, encoded_extra_state))
        if has_loaded_extra_state
        else (),
        modules={path: write_chunks(location, data) for path, data in factory.modules.items()},
        layout=layout,
        dataset_digest=dataset_digest,
        loss_structure=loss_structure,
        sample_digest=samples.spaced,
        constant_digest=constant_digest,
        scan_digest=samples.scan,
        configured_steps=get_configured_steps(model.training),
        dataset_files=dataset_files,
        validation=validation,
    )
    if isinstance(batch_source.dataset, ParquetDataset):
        manifest = replace(manifest, file_versions=batch_source.dataset.reader.list_file_versions())
    if export and export.history and features and rules.describes_previous_model:
        previous_features = restore_input_filters(features, export.history.features)
        previous_features = restore_covariates(previous_features, inherited)
        manifest = replace(manifest, previous_features=previous_features)
    digest = write_blob(location, msgspec.json.encode(manifest))
    inputs = JobInputs(
        digest,
        regions,
        location,
        dataset_location,
        changes_model_code=export is not None and has_other_code(export, factory),
        has_gradient_metadata=layout is not None,
        has_declared_count=has_declared_count,
        sample_activation_bytes=sample_bytes,
    )
    return replace(inputs, ignores_warm_start=bool(config.model.warm_start) and export is None)


def load_torch_model(location: str) -> ForecastModel:
    """Run the Python files of the export at location, and return its model as a forecaster."""
    with report_model_errors(f"the model in {location}"):
        return load_torch_forecaster(location)


def create_torch_task(spec: JobSpec, read_blob: BlobReader) -> Task:
    return TorchTask(spec, read_blob)
