"""Validates a batch of table rows and turns it into arrays of codes and numbers. No I/O."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from gradcode.calendars.frequency import IntegerArray
from gradcode.calendars.timestamps import get_clock_times
from gradcode.common.hashing import compute_digest, compute_object_digest
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig
from gradcode.tables.conventions import Evidence, list_days
from gradcode.tables.label_spellings import find_decimal_spellings
from gradcode.tables.parsing import (
    DECIMAL_MARKS,
    ValueAtIndexError,
    convert_to_text,
    is_text_type,
    parse_labels,
    parse_numbers,
)
from gradcode.tables.table_columns import ID_INDEX, TARGET_INDEX, TIME_INDEX, TableBatch
from gradcode.tables.time_parsing import FIELD_ORDERS, parse_times

Codes = NDArray[Any]
Conventions = Sequence[Sequence[str]]  # Per column after the id: the conventions to try.
_AMBIGUOUS_NUMBER = 'is ambiguous; set data.decimal_mark to "." or ","'
_AMBIGUOUS_DATE = (
    'has an ambiguous order of day, month and year; set data.time_format, such as "%d/%m/%Y", or '
    "write dates as 2025-12-31"
)


class Chunk(Struct, frozen=True):
    ids: pa.Array
    timestamps: IntegerArray
    series_codes: Codes  # Per row, an index into ids.
    time_codes: Codes  # Per row, an index into timestamps.
    # Per row: the target, the future columns and, for stored sums, the counts of those columns.
    values: list[NDArray[np.floating]]
    static_values: list[NDArray[np.object_]]  # [column][index into ids]; "" is absent.


class ParsedBatch(Struct, frozen=True):
    chunk: Chunk | None  # None if the batch has no rows, or ambiguous values.
    evidence: list[Evidence]  # Per column after the id.
    names: list[str]
    describe_row: Callable[[int], str]


def list_conventions(config: DataConfig, earlier_format: str | None = None) -> Conventions:
    """earlier_format is the field order or the time format of the data that a table continues."""
    orders = dict.fromkeys(filter(None, [*FIELD_ORDERS, earlier_format]))
    marks = [config.decimal_mark] if config.decimal_mark else list(DECIMAL_MARKS)
    column_count = 1 + len(config.future_columns) + len(config.static_columns)
    return [[config.time_format] if config.time_format else list(orders), *[marks] * column_count]


def compute_chunk_digest(chunk: Chunk) -> str:
    arrays = [chunk.timestamps, chunk.series_codes, chunk.time_codes, *chunk.values]
    digests = [compute_digest(array.tobytes()) for array in (hash_ids(chunk.ids), *arrays)]
    return compute_object_digest((digests, [values.tolist() for values in chunk.static_values]))


def mix_bits(values: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """The finalizer of SplitMix64."""
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return values ^ (values >> np.uint64(31))


def hash_ids(ids: pa.Array) -> IntegerArray:
    """Return a 63-bit hash of each id. It is part of the dataset format."""
    offsets = np.frombuffer(ids.buffers()[1], np.int32)[ids.offset :][: len(ids) + 1]
    data = np.frombuffer(ids.buffers()[2], np.uint8)[offsets[0] : offsets[-1]]
    starts, lengths = offsets[:-1] - offsets[0], np.diff(offsets)
    weights = mix_bits(np.arange(1, lengths.max() + 1, dtype=np.uint64)) | np.uint64(1)
    if lengths.min() == len(weights):  # Ids of one length need no index per byte.
        sums = np.einsum("ij,j", data.reshape(len(ids), -1), weights)
    else:
        terms = weights.take(np.arange(len(data), dtype=np.int32) - starts.repeat(lengths))
        terms *= data
        sums = np.add.reduceat(terms, starts)
    return (mix_bits(sums) >> np.uint64(1)).astype(np.int64)


def _encode_column(column: pa.Array) -> tuple[pa.Array, Codes]:
    """Return the values that occur in column, null included, and each row's index into them."""
    if not pa.types.is_dictionary(column.type) or column.null_count:
        if pa.types.is_dictionary(column.type):
            column = column.dictionary_decode()
        if pa.types.is_null(column.type) or isinstance(column.type, pa.BaseExtensionType):
            column = convert_to_text(column)
        encoded = pc.dictionary_encode(column, null_encoding="encode")
        values, codes = encoded.dictionary, encoded.indices.to_numpy()
    else:
        values, codes = column.dictionary, column.indices.to_numpy()
        is_used = np.zeros(len(values), bool)  # A categorical column may list unused values.
        is_used[codes[np.r_[True, codes[1:] != codes[:-1]]]] = True
        if not is_used.all():
            values, codes = values.filter(is_used), (np.cumsum(is_used) - 1).take(codes)
    return values, codes.astype(np.min_scalar_type(len(values)))


def _find_empty_values(values: pa.Array) -> np.ndarray:
    if not is_text_type(values.type):
        return np.asarray(values.is_null())
    return np.asarray(pc.equal(pc.binary_length(convert_to_text(values).fill_null("")), 0))


class _BatchParser:
    def __init__(self, batch: TableBatch, config: DataConfig, conventions: Conventions) -> None:
        self._batch, self._config, self._conventions = batch, config, conventions
        self._columns: list[pa.Array] = list(batch.columns)
        if self._columns[ID_INDEX] is None:  # The one series is named after its target.
            self._columns[ID_INDEX] = pa.repeat(config.target_column, len(self._columns[1]))
        self._kept_rows: np.ndarray | None = None
        self._evidence: list[Evidence] = []

    def describe_row(self, row: int) -> str:
        series_id, time = (convert_to_text(c[row : row + 1])[0].as_py() for c in self._columns[:2])
        location = self._batch.locate_row(row if self._kept_rows is None else self._kept_rows[row])
        return f"{location} (series {series_id!r}, time {time!r})"

    def _describe_value(self, column_index: int, row: int, reason: object) -> str:
        if column_index == TIME_INDEX:
            return f"{self.describe_row(row)}: the time {reason}"
        value = self._columns[column_index][row].as_py()
        return f"{self.describe_row(row)}: {self._batch.names[column_index]!r} = {value!r} {reason}"

    def _parse_column(
        self,
        index: int,
        values: pa.Array,
        codes: Codes | None,
        parse: Callable[..., dict[str, Any]],
    ) -> Any:
        """Return the parsed values, and record which conventions they fit."""

        def describe_value(position: int, reason: object) -> str:
            row = position if codes is None else int(np.argmax(codes == position))
            return self._describe_value(index, row, reason)

        try:
            readings = parse(values, self._conventions[index - 1])
        except ValueAtIndexError as error:
            raise InputError(describe_value(error.index, error)) from error
        first, *others = readings.values()
        differences = [
            (first != other) & (first == first) for other in others if other is not first
        ]
        evidence = Evidence(frozenset(readings))
        if (is_different := np.any(differences, axis=0)).any():
            position = int(is_different.argmax())
            if index == TIME_INDEX:
                days = {order: list_days(get_clock_times(ts)) for order, ts in readings.items()}
                text = convert_to_text(values)[position].as_py()
                is_dotted = "." in text[:3]
                presumed = "dmy" if is_dotted or any(map(str.isalpha, text[:6])) else None
                ambiguity = describe_value(position, _AMBIGUOUS_DATE)
                evidence = Evidence(evidence.candidates, ambiguity, presumed, days, is_dotted)
            else:
                is_presumed = self._batch.is_comma_separated and _has_fixed_decimals(values)
                ambiguity = describe_value(position, _AMBIGUOUS_NUMBER)
                evidence = Evidence(evidence.candidates, ambiguity, "." if is_presumed else None)
        elif index != TIME_INDEX and len(readings) > 1 and is_text_type(values.type):
            has_integers = not (_has_fixed_decimals(values[:1]) and _has_fixed_decimals(values))
            evidence = replace(evidence, has_integers=has_integers)
        self._evidence.append(evidence)
        return first

    def _drop_blank_rows(self, empty_masks: list[np.ndarray]) -> None:
        """Drop the rows without a time and without numbers; refuse any other empty id or time."""
        numeric_columns = self._columns[TARGET_INDEX:][: 1 + len(self._config.future_columns)]
        is_blank = np.all([empty_masks[1], *map(_find_empty_values, numeric_columns)], axis=0)
        for name, is_empty in zip(self._batch.names, empty_masks, strict=False):
            if len(rows := np.flatnonzero(is_empty & ~is_blank)):
                raise InputError(f"{self.describe_row(rows[0])}: {name!r} is empty")
        self._kept_rows = np.flatnonzero(~is_blank)
        self._columns = [column.take(self._kept_rows) for column in self._columns]

    def _parse_static_column(self, index: int, series_codes: Codes, ids: pa.Array) -> Any:
        values, codes = _encode_column(self._columns[index])
        labels = self._parse_column(index, values, codes, parse_labels)
        if is_text_type(values.type):
            spellings = find_decimal_spellings(convert_to_text(values), codes, ids, series_codes)
            self._evidence[-1] = replace(self._evidence[-1], spellings=spellings)
        labels, label_codes = np.unique(np.append("", labels), return_inverse=True)
        codes = label_codes[1:].astype(np.min_scalar_type(len(labels))).take(codes)
        known_codes, rows = np.zeros(len(ids), codes.dtype), np.flatnonzero(codes)
        known_codes[series_codes[rows]] = codes[rows]
        is_conflict = (codes != 0) & (codes != known_codes.take(series_codes))
        if is_conflict.any() and not self._evidence[-1].ambiguity:
            row = int(is_conflict.argmax())
            pair = labels[codes[row]], labels[known_codes[series_codes[row]]]
            reason = describe_static_conflict(self._batch.names[index], *pair)
            raise InputError(f"{self.describe_row(row)}: {reason}")
        return labels.take(known_codes)

    def _encode_keys(self) -> tuple[pa.Array, Codes, pa.Array, Codes]:
        ids, series_codes = _encode_column(self._columns[ID_INDEX])
        return convert_to_text(ids), series_codes, *_encode_column(self._columns[TIME_INDEX])

    def parse_batch(self) -> ParsedBatch:
        config, names = self._config, self._batch.names
        if len(self._columns[TIME_INDEX]):
            ids, series_codes, times, time_codes = self._encode_keys()
            is_empty_id, is_empty_time = _find_empty_values(ids), _find_empty_values(times)
            if is_empty_id.any() or is_empty_time.any():
                self._drop_blank_rows([is_empty_id[series_codes], is_empty_time[time_codes]])
        if not len(self._columns[TIME_INDEX]):
            return ParsedBatch(None, [], names, self.describe_row)
        if self._kept_rows is not None:
            ids, series_codes, times, time_codes = self._encode_keys()
        timestamps = self._parse_column(
            TIME_INDEX,
            times,
            time_codes,
            lambda v, orders: parse_times(v, config.time_format, orders),
        )
        first_static_index = len(names) - len(config.static_columns)
        values = [
            self._parse_column(index, self._columns[index], None, parse_numbers)
            for index in range(TARGET_INDEX, first_static_index)
        ]
        static_values = [
            self._parse_static_column(index, series_codes, ids)
            for index in range(first_static_index, len(names))
        ]
        chunk = Chunk(ids, timestamps, series_codes, time_codes, values, static_values)
        is_ambiguous = any(item.ambiguity for item in self._evidence)
        return ParsedBatch(
            None if is_ambiguous else chunk, self._evidence, names, self.describe_row
        )


def _has_fixed_decimals(values: pa.Array) -> bool:
    """Return whether no value is a plain integer. Beside 995, the value 1.002 may be 1002."""
    return not pc.any(pc.match_substring_regex(values, r"^\s*[+-]?\d+\s*$|,")).as_py()


def describe_static_conflict(name: str, first_value: str, second_value: str) -> str:
    return f"{name!r} is in data.static_columns, but is both {first_value!r} and {second_value!r}"


def parse_batch(batch: TableBatch, config: DataConfig, conventions: Conventions) -> ParsedBatch:
    try:
        return _BatchParser(batch, config, conventions).parse_batch()
    except pa.ArrowException as error:
        raise InputError(f"{batch.locate_row(0)}: a column is unusable: {error}") from error
