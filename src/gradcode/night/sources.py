"""Resolves the defaults of `--dataset` and `--data`, which may need a request to a store."""

import os

from msgspec import Struct

from gradcode.dataset.reader import find_dataset
from gradcode.night.options import NightOptions
from gradcode.night.state import StateDirectory
from gradcode.redaction import redact_text


class NightSources(Struct, frozen=True):
    dataset: str
    tables: tuple[str, ...]  # Appended before those in incoming/.
    may_create_dataset: bool  # From the first table, if it does not exist.


def get_location_key(location: str) -> str:
    """Return a name of location that has no secrets, and is the same in every run."""
    return redact_text(location) if "://" in location else os.path.abspath(location)


def _was_used(dataset: str, state: StateDirectory) -> bool:
    """A dataset whose volume is not mounted must not be replaced by one of tonight's rows."""
    key = get_location_key(dataset)
    return key == state.find_last_dataset() and key != str(state.path / "dataset")


def resolve_sources(
    options: NightOptions, data_path: str | None, state: StateDirectory
) -> NightSources:
    """data_path is the job's data.path: a dataset or a table."""
    if options.dataset is not None:
        is_used = _was_used(options.dataset, state)
        return NightSources(options.dataset, options.tables, bool(options.tables) and not is_used)
    default_dataset = str(state.path / "dataset")
    if data_path is None or data_path == default_dataset:
        return NightSources(default_dataset, options.tables, may_create_dataset=True)
    if _was_used(data_path, state) or find_dataset(data_path):
        return NightSources(data_path, options.tables, may_create_dataset=False)
    return NightSources(default_dataset, options.tables or (data_path,), may_create_dataset=True)
