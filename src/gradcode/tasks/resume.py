"""Prepares the inputs of a resumed job on the state of the dataset that it started with."""

import logging
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from gradcode.dataset.reader import Dataset, find_dataset, split_state
from gradcode.errors import InputError, StoreUnavailable, UnsupportedTableError
from gradcode.schema.config import DataConfig, JobConfig
from gradcode.schema.job import JobInputs, JobSpec
from gradcode.schema.task import BlobReader
from gradcode.stores.blobs import is_http_url, write_blob
from gradcode.tasks.pytorch.manifest import choose_scan_timeout, keep_factory_file_name
from gradcode.tasks.registry import prepare_inputs

logger = logging.getLogger("gradcode.data")


class _TaskManifest(Struct):
    dataset: str | None


def _reproduce_job_dataset(expected: Dataset, dataset: Dataset, work_directory: Path) -> bool:
    """Return whether dataset has the rows of expected, a job's copy; if so, it has been written."""
    from gradcode.ingest.prepare import copy_dataset

    if dataset.manifest.target_count != expected.manifest.target_count:
        return False
    copy = copy_dataset(dataset, dataset.manifest.frequency, str(work_directory))
    return copy.digest == expected.digest


def _reproduce_escaped_dataset(expected: Dataset, config: DataConfig, work_directory: Path) -> bool:
    """Return whether the HTTP table gives expected with the partition values of release 0.2.0."""
    from gradcode.ingest.prepare import PrepareOptions, prepare_dataset

    if config.path is None or not is_http_url(config.path):
        return False
    options = PrepareOptions(expects_appends=False, keeps_escapes=True)
    prepared = prepare_dataset(config.path, str(work_directory), config, options)
    return prepared.dataset.digest == expected.digest


def _has_other_calendar(stored: Dataset, dataset: Dataset | None) -> bool:
    """Return whether dataset has as many targets as stored, in other time steps."""
    old, new = stored.manifest, (dataset or stored).manifest
    calendars = {(manifest.frequency, manifest.incomplete_indices) for manifest in (old, new)}
    return old.target_count == new.target_count and len(calendars) > 1


def prepare_resumed_inputs(
    stored: JobSpec, config: JobConfig, work_directory: Path, read_stored_blob: BlobReader
) -> JobInputs:
    """Return the inputs of config, with data.path at the stored job's state of the dataset."""

    def prepare(config: JobConfig) -> JobInputs:
        scan_timeout = choose_scan_timeout(stored, read_stored_blob)
        inputs = prepare_inputs(config, work_directory, stored.revision, scan_timeout)
        if config.model.factory and stored.config.model.factory:
            return keep_factory_file_name(inputs, stored.inputs, read_stored_blob)
        return inputs

    def prepare_state(location: str) -> JobInputs:
        return prepare(replace(config, data=replace(config.data, path=f"{location}@{digest}")))

    def prepare_copy() -> JobInputs:
        return replace(prepare_state(str(work_directory)), dataset_location=None)

    digest = msgspec.json.decode(
        read_stored_blob(stored.inputs.manifest), type=_TaskManifest
    ).dataset
    path = config.data.path
    if digest is None:
        return prepare(config)
    if path is not None and (current := find_dataset(path)):
        if current.digest == digest:
            return prepare(config)
        try:
            current.read_blob(digest)
        except (FileNotFoundError, PermissionError) as error:
            if stored.inputs.dataset_location is None and _reproduce_job_dataset(
                Dataset(digest, read_stored_blob), current, work_directory
            ):
                return prepare_copy()
            if isinstance(error, PermissionError):
                raise StoreUnavailable(f"cannot read state {digest} of {path}: {error}") from error
            raise InputError(
                f"cannot resume job {stored.job_id}: the content of its inputs has changed; "
                f"data.path = {path!r} is another dataset, or its state {digest} was pruned"
            ) from None
        logger.info("The dataset has changed since the job started; the job keeps its state.")
        return prepare_state(split_state(path)[0])
    dataset = None if stored.inputs.dataset_location else Dataset(digest, read_stored_blob)
    if dataset is None or dataset.manifest.group_starts is not None:
        # The job started on the output of `prepare`, which has other blocks than a job's copy.
        from gradcode.ingest.prepare import prepare_dataset

        prepared = prepare_dataset(path, str(work_directory), config.data) if path else None
        return prepare_copy() if prepared and prepared.dataset.digest == digest else prepare(config)
    if stored.revision >= 4 and dataset.manifest.format_version > 1:
        return prepare(config)
    if dataset.manifest.format_version > 1:
        with suppress(UnsupportedTableError):
            inputs = prepare(config)
            current = find_dataset(str(work_directory))
            if current is None or current.digest == digest:
                return inputs
            if not _has_other_calendar(dataset, current):
                is_reproduced = _reproduce_escaped_dataset(dataset, config.data, work_directory)
                return prepare_copy() if is_reproduced else inputs
    # No table gives a dataset of format 1, or one that an earlier release misread. The job's own
    # copy stands in for the table.
    for blob_digest in dataset.list_blobs():
        if not (work_directory / "blobs" / blob_digest).exists():
            write_blob(str(work_directory), read_stored_blob(blob_digest))
    logger.info("The job keeps the data that it started with; data.path is not read again.")
    return prepare_copy()
