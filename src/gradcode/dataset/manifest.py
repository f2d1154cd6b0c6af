"""The documents at the top of a prepared dataset, and the panels in which it is read."""

from typing import Any, TypeVar

import msgspec
import numpy as np
from msgspec import Struct

from gradcode.calendars.closing_times import ClosingTimes
from gradcode.calendars.frequency import Frequency, IntegerArray
from gradcode.calendars.weekly_profile import WeeklyProfile
from gradcode.common.hashing import Buffer
from gradcode.dataset.blocks import PlaneLayout
from gradcode.dataset.groups import NO_END, Page
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig, OverlapRule

FORMAT_VERSION = 1  # Of job manifests and exports.
DATASET_FORMAT_VERSION = 2
POINTER_FILE = "dataset.json"
PANEL_SIZE = 64
# A new forecaster of more series holds nothing per series (journal/design/large-datasets.md).
MAX_INDEXED_SERIES_COUNT = 1 << 23
SCHEMA_KEYS = (
    "id_column",
    "time_column",
    "target_column",
    "static_columns",
    "future_columns",
    "frequency",
    "missing",
    "duplicates",
)
# A manifest also encodes the defaults of these. Any further key would change every digest.
_DEFAULT_KEYS = (
    "path",
    "horizon",
    "season_length",
    "time_format",
    "decimal_mark",
    "encoding",
    "max_gap_days",
)
COMPLETENESS_KEYS = ("first_complete", "last_complete")
# The keys of DataConfig that an append inherits from the Pointer, and may change.
POINTER_KEYS = ("max_gap_days", "overlap", *COMPLETENESS_KEYS)

Document = TypeVar("Document")


class Covariate(Struct, frozen=True):
    """The encoding of a column: one-hot over categories, or else (value - mean) / deviation."""

    name: str
    mean: float = 0.0
    deviation: float = 1.0
    categories: tuple[str, ...] = ()


class Manifest(Struct, frozen=True, omit_defaults=True):
    format_version: int
    config: DataConfig  # The keys that define the dataset; see SCHEMA_KEYS.
    frequency: Frequency
    static_covariates: tuple[Covariate, ...]
    future_covariates: tuple[Covariate, ...]
    series_count: int
    max_series_length: int
    end: int  # One past the last time index that has a target and is complete.
    has_negative_target: bool  # In every series; in format 1, in any series.
    panel_digests: bytes = b""  # Format 1.
    pages: tuple[Page, ...] = ()
    start: int = NO_END  # The first time index that has a target and is complete.
    target_count: int = 0
    incomplete_indices: tuple[int, ...] = ()  # Their targets are stored, but read as absent.
    # The time indices at which the earliest groups begin, which limit the length of the blocks
    # (dataset/block_schedule.py). None: no limit.
    group_starts: dict[str, int] | None = None


class Pointer(Struct, frozen=True, omit_defaults=True):
    """The current manifest, and what an append needs to know about the rows behind it."""

    format_version: int
    manifest: str
    time_summary: tuple[str, ...] = ()  # The digests of a TimeSummary.
    # By column: the first field order, time format or decimal mark that a table had.
    conventions: tuple[str | None, ...] = ()
    file_lists: tuple[str, ...] = ()  # With data.duplicates = "sum": digests of the added files.
    mixed_columns: tuple[int, ...] = ()  # Indices into conventions: some file had another one.
    max_gap_days: int | None = None
    overlap: OverlapRule | None = None
    first_complete: str | None = None
    last_complete: str | None = None
    declares_missing: bool = False  # Whether a command has set data.missing.
    last_target_timestamp: int | None = None  # With data.duplicates = "sum". It is not rounded.
    encoding: str | None = None  # The first data.encoding other than UTF-8.
    last_converted_time: int | None = None  # Of the last target that format 1 stored.
    prune_id: str = ""  # Changes whenever blobs are deleted.
    has_checked_gaps: bool = False  # Whether this state has passed check_omitted_zeros.
    is_pruning: bool = False
    # The chunks of the list of digests that only --prune-all deletes. None: release 0.3.0 or
    # earlier wrote to the location, and no prune has made the list yet.
    retained_blob_list: tuple[str, ...] | None = None
    has_single_writer: bool = False  # Declared by --single-writer.
    # Digest prefixes of the blobs that an unfinished prune may delete at any later time.
    pending_deletions: tuple[str, ...] = ()
    # False if release 0.2.0 or earlier began the dataset: conventions lacks its data.time_format.
    records_time_format: bool = False
    night_file_lists: tuple[str, ...] = ()  # The records of ingest/unchanged_files.py.
    # False after a change that night_file_lists does not record, or a write by release 0.4.0 or
    # earlier. An unrecorded table may then precede a correction.
    records_night_tables: bool = False
    daily_row_count: float = 0.0  # Of the first table, if calendars/trailing_dates.py counted it.
    closing_times: ClosingTimes | None = None  # With sums of a data.frequency, from release 0.4.1.
    # By static column, if any has some: its decimals as written (tables/label_spellings.py).
    static_spellings: tuple[tuple[str, ...], ...] = ()
    day_bounds: tuple[str, ...] = ()  # The chunks of calendars/day_bounds.py, from release 0.4.1.
    records_day_bounds: bool = False  # Otherwise the hours of the stored targets are unknown.
    weekly_profile: WeeklyProfile | None = None  # Of the tables that release 0.4.1 has summed.
    omits_plans: bool = False  # With sums: no planned row follows the last target. From 0.5.0.


class PanelHeader(Struct, frozen=True):
    ids: list[str]
    starts: list[int]  # Per series, the first time index that has a target.
    ends: list[int]  # Per series, one past the last time index that has a target.
    static_values: list[list[str]]  # [series][column]; "" is absent.
    blocks: dict[int, str] = {}  # Format 1: the digest by time index // 256.


class Panel(Struct, frozen=True):
    """Consecutive series: PANEL_SIZE of them, or those that a group and a shard share."""

    first_series: int
    header: PanelHeader
    starts: IntegerArray
    ends: IntegerArray  # With data.missing = "zero", every series ends with the dataset.
    is_signed: np.ndarray  # Per series, whether it is known to have a negative target.


class _Versioned(Struct):
    format_version: int


def create_manifest_config(config: DataConfig) -> DataConfig:
    values: dict[str, Any] = {
        key: getattr(config, key) if key in SCHEMA_KEYS else msgspec.UNSET
        for key in config.__struct_fields__
        if key not in _DEFAULT_KEYS
    }
    past_columns = tuple(
        name for name in config.future_columns if name in (config.past_columns or ())
    )
    values["past_columns"] = past_columns or msgspec.UNSET
    return DataConfig(**values)


def get_plane_layout(config: DataConfig, frequency: Frequency) -> PlaneLayout:
    channel_count = 1 + len(config.future_columns)
    return PlaneLayout(channel_count, config.duplicates == "sum", bool(frequency.has_shifts))


def decode_document(
    data: Buffer, document_type: type[Document], name: str, newest_version: int = FORMAT_VERSION
) -> Document:
    """Decode a JSON document, refusing a format_version above newest_version."""
    try:
        version = msgspec.json.decode(data, type=_Versioned).format_version
        if not 1 <= version <= newest_version:
            raise InputError(
                f"{name} has format_version {version}, but this gradcode reads {newest_version}"
            )
        return msgspec.json.decode(data, type=document_type)
    except msgspec.DecodeError as error:
        raise InputError(f"{name} is malformed: {error}") from error
