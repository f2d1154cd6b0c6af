"""Resolves data.path to a prepared dataset. Imports pyarrow only if there is a table to read."""

import tempfile
from pathlib import Path

import msgspec

from gradcode.data.dataset import SCHEMA_KEYS, Dataset, find_dataset
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig


def merge_dataset_config(dataset: Dataset, config: DataConfig) -> DataConfig:
    """Return config with the schema keys of dataset; a key that is set must agree with it."""
    schema = {key: getattr(dataset.manifest.config, key) for key in SCHEMA_KEYS}
    for key, stored_value in schema.items():
        value = getattr(config, key)
        if value not in (stored_value, getattr(DataConfig(), key)):
            raise InputError(
                f"data.{key} = {value!r}, but the dataset was prepared with {stored_value!r}"
            )
    return msgspec.structs.replace(config, **schema)


def resolve_dataset(config: DataConfig, work_directory: Path) -> tuple[Dataset, str | None]:
    """Return the dataset of config.path, and its location if that is not work_directory."""
    if config.path is not None and (dataset := find_dataset(config.path)):
        merge_dataset_config(dataset, config)
        return dataset, config.path if "://" in config.path else str(Path(config.path).resolve())

    from gradcode.data.prepare import prepare_dataset
    from gradcode.data.synthetic import generate_history, write_history

    if config.path is not None:
        return prepare_dataset(config.path, str(work_directory), config).dataset, None
    with tempfile.TemporaryDirectory(prefix="gradcode-history-") as directory:
        table = Path(directory, "history.parquet")
        has_covariates = bool(config.static_columns or config.future_columns)
        write_history(table, generate_history(has_covariates=has_covariates))
        return prepare_dataset(str(table), str(work_directory), config).dataset, None
