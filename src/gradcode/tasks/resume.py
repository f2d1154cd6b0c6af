"""Restores the inputs of a resumed job from its stored manifest, and refuses changed sources.

Nothing in the manifest is estimated again (journal/design/resume-from-manifest.md).
"""

import logging
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradcode.dataset.reader import Dataset, Panel, find_dataset, split_state
from gradcode.errors import InputError, StoreUnavailable, UnsupportedTableError
from gradcode.ingest.sources import resolve_dataset
from gradcode.schema.config import DataConfig, JobConfig
from gradcode.schema.job import JobInputs, JobSpec
from gradcode.schema.task import BlobReader
from gradcode.stores.blobs import open_input_reader, read_chunks, write_blob
from gradcode.tasks.forecast_model import load_model
from gradcode.tasks.forecaster.inputs import read_manifest
from gradcode.tasks.registry import list_blobs

logger = logging.getLogger("gradcode.data")


class _TaskManifest(Struct):
    dataset: str | None


def _create_change_error(stored: JobSpec, change: str) -> InputError:
    return InputError(
        f"cannot resume job {stored.job_id}: the content of its inputs has changed; {change}"
    )


def _copy_blobs(digests: Iterable[str], read_blob: BlobReader, work_directory: Path) -> None:
    for digest in digests:
        if not (work_directory / "blobs" / digest).exists():
            write_blob(str(work_directory), read_blob(digest))


def _reproduce_job_dataset(expected: Dataset, dataset: Dataset, work_directory: Path) -> bool:
    """Return whether dataset has the rows of expected, a job's copy; if so, it has been written."""
    from gradcode.ingest.dataset_copies import copy_dataset

    if dataset.manifest.target_count != expected.manifest.target_count:
        return False
    copy = copy_dataset(dataset, dataset.manifest.frequency, str(work_directory))
    return copy.digest == expected.digest


def _compute_target_checksum(dataset: Dataset) -> tuple[int, int]:
    """Return a value that depends on the stored targets, but not on the calendar or the ids."""

    def sum_bits(panel: Panel) -> int:
        start, stop = min(panel.header.starts), max(panel.header.ends)
        planes = dataset.read_planes(panel, slice(None), start, stop)
        targets = np.nan_to_num(dataset.store.layout.compute_channels(planes)[0])
        return int(targets.view(np.uint32).sum(dtype=np.uint64))

    return dataset.manifest.target_count, sum(dataset.map_panels(sum_bits))


def _read_table(
    stored: JobSpec, config: DataConfig, copy: Dataset | None, digest: str, directory: Path
) -> Dataset:
    """Write the table's dataset to directory, in the layout that has the given digest if any."""
    from gradcode.ingest.prepare import prepare_dataset
    from gradcode.ingest.prepare_options import PrepareOptions

    options = PrepareOptions(reads_as_release_4=not stored.rules.has_current_table_reader)
    if copy is not None:  # Then the covariate tables need not exist any more.
        columns, unset = copy.manifest.config.future_columns, msgspec.UNSET
        config = replace(config, future_columns=columns, covariate_paths=unset, open_column=unset)
        config = replace(config, past_columns=copy.manifest.config.past_columns)
    # The output of `prepare` has other blocks than the dataset that a job makes of a table.
    if config.path and (copy is None or copy.manifest.group_starts is not None):
        variants = [(replace(config, empty_targets="skip"), options)]
        if config.duplicates == "sum":  # Release 0.4.1 or earlier may have prepared the dataset.
            variants.append((config, replace(options, stores_plans=True)))
        for variant in variants:
            prepared = prepare_dataset(config.path, str(directory), *variant)
            if prepared.dataset.digest == digest:
                return prepared.dataset
    if config.path and options.reads_as_release_4:
        options = replace(options, expects_appends=False)
        return prepare_dataset(config.path, str(directory), config, options).dataset
    return resolve_dataset(config, directory)[0]


def _restore_from_earlier_table(
    stored: JobSpec, config: DataConfig, copy: Dataset, work_directory: Path
) -> None:
    """The release of stored may have read the same table differently, so copy is the fallback."""
    dataset, cause = None, "it reads the table differently, or the table has changed"
    if copy.manifest.format_version > 1:  # No table gives format 1.
        try:
            dataset = _read_table(stored, config, copy, copy.digest, work_directory)
        except UnsupportedTableError as error:
            cause = str(error)
    if dataset is not None and dataset.digest == copy.digest:
        return
    advice = (
        "run `gradcode prepare` on the job's original table with the release and the data keys "
        "that created the job, and resume with --data DATASET"
    )
    checksum = dataset and _compute_target_checksum(dataset)
    try:
        if checksum and checksum != _compute_target_checksum(copy):
            change = f"data.path = {config.path!r} has other rows. If it is unchanged, {advice}"
            raise _create_change_error(stored, change)
        _copy_blobs(copy.list_blobs(), copy.read_blob, work_directory)
    except StoreUnavailable as error:
        raise InputError(
            f"cannot resume job {stored.job_id}: its data is no longer stored, and this release "
            f"cannot produce it from data.path = {config.path!r} ({cause}); {advice}"
        ) from error
    logger.warning("The job keeps the data that an earlier release read from data.path.")


def _restore_from_table(
    stored: JobSpec, config: DataConfig, digest: str, work_directory: Path, read_blob: BlobReader
) -> None:
    """Write the job's dataset, which has the given digest, to work_directory."""
    copy = None if stored.inputs.dataset_location else Dataset(digest, read_blob)
    if copy and not (stored.rules.has_current_table_reader and copy.manifest.format_version > 1):
        _restore_from_earlier_table(stored, config, copy, work_directory)
    elif _read_table(stored, config, copy, digest, work_directory).digest != digest:
        raise _create_change_error(stored, f"data.path = {config.path!r} has other rows")


def _restore_dataset(
    stored: JobSpec, config: DataConfig, digest: str, work_directory: Path, read_blob: BlobReader
) -> str | None:
    """Return the location of the job's dataset, or write it to work_directory and return None."""
    if (path := config.path) is None or (current := find_dataset(path)) is None:
        _restore_from_table(stored, config, digest, work_directory, read_blob)
        return None
    if current.digest != digest:
        try:
            current.read_blob(digest)
        except (FileNotFoundError, PermissionError) as error:
            if stored.inputs.dataset_location is None and _reproduce_job_dataset(
                Dataset(digest, read_blob), current, work_directory
            ):
                return None
            if isinstance(error, PermissionError):
                raise StoreUnavailable(f"cannot read state {digest} of {path}: {error}") from error
            change = f"data.path = {path!r} is another dataset, or its state {digest} was pruned"
            raise _create_change_error(stored, change) from None
        logger.info("The dataset has changed since the job started; the job keeps its state.")
    config = replace(config, path=f"{split_state(path)[0]}@{digest}")
    return resolve_dataset(config, work_directory)[1]


def _has_forecaster_weights(location: str, inputs: JobInputs, read_blob: BlobReader) -> bool:
    """Return whether the job started from the export at location. It maps the embedding rows."""
    try:
        dense_weights = load_model(location).weights[: inputs.regions[0].size]
    except InputError as error:
        raise InputError(f"model.warm_start: {error}") from error
    initial_weights = read_chunks(read_blob, read_manifest(inputs, read_blob).initial_weights)
    return initial_weights.startswith(dense_weights.data)


def _describe_model_change(stored: JobSpec, spec: JobSpec) -> str | None:
    old, new, read_blob = stored.config.model, spec.config.model, open_input_reader(spec.inputs)
    for key in ("factory", "warm_start"):
        if bool(getattr(old, key)) != bool(getattr(new, key)):
            return f"model.{key} was {getattr(old, key)!r} and is now {getattr(new, key)!r}"
    warm_start = None if spec.inputs.ignores_warm_start else new.warm_start
    if new.factory:
        from gradcode.tasks.pytorch.resume import describe_torch_change

        return describe_torch_change(spec, warm_start, read_blob, stored.config.training.steps)
    if warm_start and not _has_forecaster_weights(warm_start, spec.inputs, read_blob):
        return f"model.warm_start = {warm_start!r} has other weights"
    return None


def prepare_resumed_inputs(
    stored: JobSpec, config: JobConfig, work_directory: Path, read_stored_blob: BlobReader
) -> JobInputs:
    """Return stored.inputs with their new locations, or raise InputError if config names others."""
    manifest = msgspec.json.decode(read_stored_blob(stored.inputs.manifest), type=_TaskManifest)
    inputs = replace(stored.inputs, location=str(work_directory.resolve()), export_archive=())
    if (digest := manifest.dataset) is not None:
        location = _restore_dataset(stored, config.data, digest, work_directory, read_stored_blob)
        inputs = replace(inputs, dataset_location=location)
    elif config.data.path is not None:
        raise _create_change_error(stored, f"data.path was None and is now {config.data.path!r}")
    _copy_blobs([inputs.manifest], read_stored_blob, work_directory)
    _copy_blobs(list_blobs(inputs, open_input_reader(inputs))[0], read_stored_blob, work_directory)
    if change := _describe_model_change(stored, replace(stored, config=config, inputs=inputs)):
        raise _create_change_error(stored, change)
    if config.data.covariate_paths:
        logger.info("The job keeps the values of data.covariate_paths that it started with.")
    return inputs
