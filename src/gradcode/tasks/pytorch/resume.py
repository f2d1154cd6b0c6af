"""Compares the code, the warm start and the data of a resumed PyTorch job with its manifest."""

from bisect import bisect_right
from collections.abc import Callable
from functools import partial
from itertools import accumulate
from math import inf

from msgspec.structs import replace

# First, because it reports that PyTorch is not installed.
from gradcode.tasks.pytorch.inputs import create_model

# isort: split
from gradcode.dataset.reader import Dataset
from gradcode.errors import InputError
from gradcode.schema.job import JobSpec, OptimizerSettings
from gradcode.schema.task import BlobReader
from gradcode.stores.blobs import read_chunks
from gradcode.tasks.pytorch.batch_sources import open_batch_sources
from gradcode.tasks.pytorch.batches import unwrap_loader
from gradcode.tasks.pytorch.dataset_digest import (
    compute_constant_digest,
    compute_dataset_digest,
    compute_sample_digests,
    identify_validation,
)
from gradcode.tasks.pytorch.export import read_export
from gradcode.tasks.pytorch.files import FileSelection
from gradcode.tasks.pytorch.interface import History
from gradcode.tasks.pytorch.manifest import TorchManifest, ValidationIdentity, read_manifest
from gradcode.tasks.pytorch.model import FlatModel
from gradcode.tasks.pytorch.numerics import OperatorPolicy
from gradcode.tasks.pytorch.optimizer import check_stored_schedules
from gradcode.tasks.pytorch.source import (
    LOCK_FILE,
    Factory,
    read_factory,
    report_model_errors,
    use_working_directory,
)


def _has_stored_code(factory: Factory, manifest: TorchManifest, read_blob: BlobReader) -> bool:
    modules = {path: read_chunks(read_blob, chunks) for path, chunks in manifest.modules.items()}
    expected = manifest.function_name, bytes(read_blob(manifest.source)), modules
    return (factory.function_name, factory.source, factory.modules) == expected


def _has_initial_weights(model: FlatModel, manifest: TorchManifest, read_blob: BlobReader) -> bool:
    if manifest.layout is None:
        model.plan_regions()
    else:
        model.select_parameters(list(manifest.layout.parameters))
    return read_chunks(read_blob, manifest.initial_weights).startswith(model.read_weights().data)


def _map_optimizer_settings(model: FlatModel, spec: JobSpec) -> dict[int, OptimizerSettings]:
    """Return the stored settings by the id of each trained parameter."""
    regions = spec.inputs.regions
    region_ends, offset, settings = [*accumulate(region.size for region in regions)], 0, {}
    for parameter in model.parameters.values():
        if parameter.numel():
            settings[id(parameter)] = regions[bisect_right(region_ends, offset)].optimizer
            offset += parameter.numel()
    return settings


def _describe_data_change(
    model: FlatModel,
    rebuild_model: Callable[[], FlatModel],
    manifest: TorchManifest,
    package: str,
    revision: int,
) -> str | None:
    """A digest that manifest lacks is not compared."""

    def digest_arrays(model: FlatModel) -> tuple[str, str]:
        source = open_batch_sources(model.training, revision)[0]
        constant_digest = compute_constant_digest(model, source, package)
        return constant_digest, compute_dataset_digest(source.dataset)

    constant_digest, dataset_digest = digest_arrays(model)
    # Uninitialized memory can be equal in two calls of the factory, and differ in the next two.
    is_equal = manifest.constant_digest in (None, constant_digest)
    if not is_equal and digest_arrays(rebuild_model())[0] == constant_digest:
        return "the model, the loss or the sampler holds other arrays"
    is_equal, is_scanned = manifest.dataset_digest in (None, dataset_digest), manifest.scan_digest
    if not is_equal and (not is_scanned or digest_arrays(rebuild_model())[1] == dataset_digest):
        return "the dataset holds other arrays"
    source = open_batch_sources(model.training, revision)[0]
    if (sample_count := source.count_samples()) != manifest.sample_count:
        return f"the dataset had {manifest.sample_count} samples and now has {sample_count}"
    if source.describe_files() != manifest.dataset_files:
        return "the dataset has other files"
    if manifest.file_versions and not is_scanned:
        source.dataset.reader.expect_file_versions(manifest.file_versions)
        if change := source.dataset.reader.describe_changed_file():
            return f"the dataset may have other samples: {change}"
    if manifest.sample_digest is not None or is_scanned:
        # If the submission read every sample, so does a resume, however slow its machine is.
        policy, timeout = OperatorPolicy(revision), inf if is_scanned else 0
        samples = compute_sample_digests(source, policy, timeout, skips_errors=False)
        if (samples.spaced, samples.scan) != (manifest.sample_digest, manifest.scan_digest):
            return "the dataset has other samples"
    return None


def _describe_validation_change(
    model: FlatModel,
    rebuild_model: Callable[[], FlatModel],
    expected: ValidationIdentity,
    revision: int,
) -> str | None:
    def read_identity(model: FlatModel) -> ValidationIdentity | None:
        if (source := open_batch_sources(model.training, revision)[1]) is None:
            return None
        policy, timeout = OperatorPolicy(revision), inf if expected.scan_digest else 0
        return identify_validation(source, policy, timeout, skips_errors=False)

    if (actual := read_identity(model)) is None or actual.files != expected.files:
        return "the validation dataset has other files"
    if expected.file_versions and not expected.scan_digest:
        reader = unwrap_loader(model.training.validation).reader
        reader.expect_file_versions(expected.file_versions)
        change = reader.describe_changed_file()
        return change and f"the validation dataset may have other samples: {change}"
    if (actual.sample_count, actual.scan_digest) == (expected.sample_count, expected.scan_digest):
        return None
    # A set that differs in each call of the factory, as after an unseeded draw, has no identity.
    is_reproducible = read_identity(rebuild_model()) == actual
    return "the validation dataset has other samples" if is_reproducible else None


@use_working_directory()
def describe_torch_change(
    spec: JobSpec, warm_start: str | None, read_blob: BlobReader, stored_steps: int | None = None
) -> str | None:
    """Return how the files that spec.config names differ from spec.inputs. No trial runs.

    Raise InputError if training.steps exceeds stored_steps and the job's stored schedules.
    """
    config, manifest = spec.config, read_manifest(spec.inputs, read_blob)
    subject = f"model.factory = {config.model.factory!r}"
    with report_model_errors(subject):
        arguments, ships_files = config.model.arguments, spec.rules.ships_local_files
        factory = read_factory(str(config.model.factory), arguments, ships_files)
        factory = FileSelection(factory, config.model.files).create_shipped_factory()
    if config.model.requirements:  # A resume keeps the lock, whatever has been released since.
        factory = factory.add_lock(read_chunks(read_blob, manifest.modules[LOCK_FILE]))
    if not _has_stored_code(factory, manifest, read_blob):
        return f"{subject} ships other files"
    try:
        export = read_export(warm_start) if warm_start else None
    except InputError as error:
        raise InputError(f"model.warm_start: {error}") from error
    history, series_ids = None, []
    if manifest.dataset is not None and manifest.features is not None:
        dataset = Dataset(manifest.dataset, read_blob)
        history = History(dataset, manifest.features, dataset.manifest.series_count)
        series_ids = dataset.list_series_ids() if export else []
    factory = replace(factory, file_name=manifest.file_name)  # The file may have been renamed.
    if steps := manifest.configured_steps:
        config = replace(config, training=replace(config.training, steps=steps))
    build_model = partial(create_model, history, export, series_ids, config, spec.revision, factory)
    with report_model_errors(subject):
        model, package = build_model(), factory.get_package_name()
        change = _describe_data_change(model, build_model, manifest, package, spec.revision)
        if not change and (validation := manifest.validation):
            change = _describe_validation_change(model, build_model, validation, spec.revision)
        if change:
            return f"{subject}: {change}"
        if export and not _has_initial_weights(model, manifest, read_blob):
            return f"model.warm_start = {warm_start!r} has other weights"
        if manifest.layout and stored_steps and spec.config.training.steps > stored_steps:
            model.select_parameters(list(manifest.layout.parameters))
            settings = _map_optimizer_settings(model, spec)
            step_counts = steps or stored_steps, stored_steps, spec.config.training.steps
            check_stored_schedules(model.training, settings, *step_counts)
    return None
