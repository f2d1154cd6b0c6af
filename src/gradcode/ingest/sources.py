"""Resolves data.path to a prepared dataset. Imports pyarrow only if there is a table to read."""

import logging
import tempfile
from collections.abc import Container
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np

from gradcode.dataset.manifest import POINTER_KEYS
from gradcode.dataset.reader import SCHEMA_KEYS, Dataset, find_dataset, read_pointer, split_state
from gradcode.errors import InputError, StoreUnavailable
from gradcode.ingest.omitted_zeros import check_omitted_zeros
from gradcode.schema.config import DataConfig

if TYPE_CHECKING:
    from gradcode.ingest.prepare_options import PreparedTable

logger = logging.getLogger("gradcode.data")


def is_key_set(config: DataConfig, key: str, explicit_keys: Container[str]) -> bool:
    """explicit_keys has the dotted keys that the user set, possibly to their defaults."""
    # Jobs of releases up to 0.3.0 store an omitted data.missing as "mask".
    defaults = (None, "mask") if key == "missing" else (getattr(DataConfig(), key),)
    return f"data.{key}" in explicit_keys or getattr(config, key) not in defaults


def merge_dataset_config(
    dataset: Dataset, config: DataConfig, explicit_keys: Container[str] = ()
) -> DataConfig:
    """Return config with the schema keys of dataset; a key that is set must agree with it.

    Covariate tables may supply the future columns that dataset lacks.
    """
    schema = {key: getattr(dataset.manifest.config, key) for key in SCHEMA_KEYS}
    # A dataset remembers its past columns, so that no job takes them for known in advance.
    past_columns = [*(config.past_columns or ()), *(dataset.manifest.config.past_columns or ())]
    past_names = tuple(dict.fromkeys(past_columns))
    config = msgspec.structs.replace(config, past_columns=past_names or msgspec.UNSET)
    for key, stored_value in schema.items():
        value = getattr(config, key)
        if key == "static_columns" and config.series_columns == stored_value:
            value = stored_value
        if key == "future_columns" and config.has_other_covariates:
            value = stored_value if set(stored_value) <= set(config.covariate_columns) else value
        if value != stored_value and is_key_set(config, key, explicit_keys):
            raise InputError(
                f"data.{key} = {value!r}, but the dataset was prepared with {stored_value!r}; "
                "use that value, or prepare the dataset again from all its tables"
            )
    # UNSET is not encoded, so a job of 0.1.0 exports the same bytes as it did then.
    remembered: dict[str, Any] = {
        key: getattr(config, key) or msgspec.UNSET for key in POINTER_KEYS
    }
    return msgspec.structs.replace(config, **remembered, **schema)


def merge_covariate_config(
    dataset: Dataset, config: DataConfig, explicit_keys: Container[str] = ()
) -> DataConfig:
    """Like merge_dataset_config, but keep the future columns that only covariate tables have."""
    merged = merge_dataset_config(dataset, config, explicit_keys)
    return msgspec.structs.replace(
        merged, future_columns=config.future_columns or merged.future_columns
    )


def create_export_config(dataset: Dataset, config: DataConfig) -> DataConfig:
    """Return the keys that an export remembers. Only the user selects the files of predict."""
    merged = merge_dataset_config(dataset, config)
    return msgspec.structs.replace(merged, path=None, covariate_paths=msgspec.UNSET)


def check_explicit_defaults(config: DataConfig, explicit_keys: Container[str]) -> None:
    """Refuse a key that is set to its default against the dataset at config.path.

    resolve_dataset cannot tell it from an omitted key. Its caller waits for an outage to end.
    """
    keys = [key for key in SCHEMA_KEYS if not is_key_set(config, key, ())]
    if config.path and any(f"data.{key}" in explicit_keys for key in keys):
        with suppress(StoreUnavailable):
            if dataset := find_dataset(config.path):
                merge_dataset_config(dataset, config, explicit_keys)


def describe_incomplete_periods(dataset: Dataset) -> list[str]:
    manifest, texts = dataset.manifest, []
    for index in manifest.incomplete_indices:
        [time] = manifest.frequency.format_indices(np.array([index]))
        key = "data.first_complete" if index < manifest.start else "data.last_complete"
        texts.append(f"the period of {time} is incomplete and left out (see {key})")
    return texts


def describe_dataset(dataset: Dataset) -> str:
    """Return the series count, the interval, the first and the last date, and what is left out."""
    manifest, frequency = dataset.manifest, dataset.manifest.frequency
    start = manifest.start
    if manifest.format_version == 1:  # It does not store its first time index.
        start = min(dataset.map_panels(lambda panel: int(panel.starts.min())))
    first, last = frequency.format_indices(np.array([start, manifest.end - 1]))
    text = (
        f"{manifest.series_count:,} series at an interval of {frequency.describe_calendar()}, "
        f"from {first} to {last}"
    )
    return "; ".join([text, *describe_incomplete_periods(dataset)])


def describe_table(prepared: "PreparedTable") -> str:
    files = f"{prepared.file_count:,} file{'s' * (prepared.file_count != 1)}"
    dataset_text = describe_dataset(prepared.dataset)
    return f"Read {prepared.row_count:,} rows from {files}. The dataset has {dataset_text}."


def resolve_dataset(config: DataConfig, work_directory: Path) -> tuple[Dataset, str | None]:
    """Return the dataset of config.path, and its location if that is not work_directory."""
    if config.path is not None and (dataset := find_dataset(config.path)):
        merge_dataset_config(dataset, config)
        if logger.isEnabledFor(logging.INFO):
            logger.info("Read a prepared dataset of %s.", describe_dataset(dataset))
        location = split_state(config.path)[0]
        if config.missing is None and dataset.manifest.config.missing == "mask":
            pointer = read_pointer(location)
            is_checked = pointer and pointer.has_checked_gaps and pointer.manifest == dataset.digest
            if not (is_checked or (pointer and pointer.declares_missing)):
                check_omitted_zeros(dataset, location, is_prepared=True)
        return dataset, location if "://" in location else str(Path(location).resolve())

    from gradcode.ingest.prepare import prepare_dataset
    from gradcode.ingest.prepare_options import PrepareOptions
    from gradcode.ingest.synthetic import generate_history, write_history

    with tempfile.TemporaryDirectory(prefix="gradcode-history-") as directory:
        if (table := config.path) is None:
            table = f"{directory}/history.parquet"
            has_covariates = bool(config.static_columns or config.future_columns)
            write_history(Path(table), generate_history(has_covariates=has_covariates))
        options = PrepareOptions(expects_appends=False)
        prepared = prepare_dataset(table, str(work_directory), config, options)
    logger.info("%s", describe_table(prepared))
    return prepared.dataset, None
