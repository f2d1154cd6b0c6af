"""Numbers and labels as people write them.

A parser returns the values under each convention that fits all of them. tables/conventions.py
chooses among these, so that an ambiguous value is an error and never a guess.
"""

import re
import uuid
from collections.abc import Collection
from contextlib import suppress
from decimal import Decimal
from unicodedata import normalize

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from gradcode.dataset.covariates import ABSENT_MARKERS
from gradcode.schema.task import FloatArray

# Squares and sums of larger values could overflow float32.
MAX_MAGNITUDE = 1e18
DECIMAL_MARKS = (".", ",")
_GROUP_SEPARATORS = " '\u2019\u00a0\u202f"
_ASCII_PADDING = " \t\n\v\f\r\x1c\x1d\x1e\x1f\0"
_AMBIGUOUS_NUMBER = re.compile(r"[+-]?[1-9]\d{0,2}\.\d{3}")


class ValueAtIndexError(Exception):
    """The value at index is invalid; the caller adds the file and the row."""

    def __init__(self, index: int, reason: str) -> None:
        super().__init__(reason)
        self.index = index


def is_text_type(data_type: pa.DataType) -> bool:
    return str(data_type) in ("string", "large_string", "string_view", "binary", "large_binary")


def _format_number(text: str | None) -> str | None:
    """Return text without an exponent, and without zeros at the end of its fraction."""
    if text is None or not (number := Decimal(text)).is_finite():
        return None
    digits = f"{number + 0 if number.is_zero() else number:f}"
    return digits.rstrip("0").removesuffix(".") if "." in digits else digits


def convert_to_text(column: pa.Array) -> pa.Array:
    """Return a column as trimmed strings in Unicode NFC, the way that a CSV file would hold it."""
    data_type = column.type
    if pa.types.is_dictionary(data_type):
        return convert_to_text(column.dictionary_decode())
    if pa.types.is_floating(data_type) or pa.types.is_decimal(data_type):
        texts = map(_format_number, column.cast(pa.string()).to_pylist())
        return pa.array(list(texts), pa.string())
    if data_type == pa.binary(16) or getattr(data_type, "extension_name", "") == "arrow.uuid":
        values = getattr(column, "storage", column).to_pylist()
        return pa.array([value and str(uuid.UUID(bytes=value)) for value in values], pa.string())
    if pa.types.is_timestamp(data_type):
        column = pc.local_timestamp(column).cast(pa.timestamp("s"), safe=False)
        return pc.replace_substring(column.cast(pa.string()), " 00:00:00", "")
    texts = column.cast(pa.string())
    if pc.all(pc.string_is_ascii(texts), min_count=0).as_py():
        return pc.ascii_trim(texts, _ASCII_PADDING)
    texts = pc.utf8_trim(pc.utf8_trim_whitespace(pc.ascii_trim(texts, _ASCII_PADDING)), "\0\ufeff")
    return pa.array([text and normalize("NFC", text) for text in texts.to_pylist()], pa.string())


def _build_number_pattern(decimal_mark: str) -> str:
    separators = _GROUP_SEPARATORS + ("," if decimal_mark == "." else ".")
    integer = rf"\d+|[1-9]\d{{0,2}}([{separators}]\d{{3}})+"
    return rf"^[+-]?(({integer})([{decimal_mark}]\d*)?|[{decimal_mark}]\d+)([eE][+-]?\d+)?$"


def find_first(mask: pa.Array) -> int:
    """Return the index of the first true value, or -1."""
    return int(pc.index(mask, True).as_py())


def _parse_texts(texts: pa.Array, marks: Collection[str]) -> dict[str, pa.Array]:
    texts = pc.replace_substring(pc.utf8_lower(pc.utf8_trim_whitespace(texts)), "\u2212", "-")
    texts = pc.if_else(pc.is_in(texts, pa.array(ABSENT_MARKERS)), None, texts)
    for words, digit in (("true|yes", "1"), ("false|no", "0")):
        texts = pc.replace_substring_regex(texts, f"^({words})$", digit)
    readings, errors = {}, []
    for mark in marks:
        index = find_first(pc.invert(pc.match_substring_regex(texts, _build_number_pattern(mark))))
        if index >= 0:
            errors.append(
                ValueAtIndexError(index, f'is not a number with the decimal mark "{mark}"')
            )
            continue
        digits = pc.replace_substring_regex(texts, rf"[^0-9e+\-{mark}]", "")
        readings[mark] = pc.replace_substring(digits, mark, ".").cast(pa.float64())
    if not readings:
        raise max(errors, key=lambda error: error.index)
    return readings


def _parse_plain_texts(texts: pa.Array, marks: Collection[str]) -> dict[str, pa.Array] | None:
    """Parse the common case quickly: integers, or numbers that show "." to be the decimal mark."""
    with suppress(pa.ArrowInvalid):
        numbers = texts.cast(pa.float64())
        data = texts.buffers()[2]
        if data is None or not (np.frombuffer(data, np.uint8) == ord(".")).any():
            return dict.fromkeys(marks, numbers)
        examples = [text for text in texts[:4096].to_pylist() if text and "." in text]
        if "." in marks and not (
            len(marks) > 1 and all(map(_AMBIGUOUS_NUMBER.fullmatch, examples))
        ):
            return {".": numbers}
    return None


def _convert_to_float32(numbers: pa.Array) -> FloatArray:
    if pa.types.is_decimal(numbers.type):  # Rounds as the same digits in a CSV file do.
        numbers = numbers.cast(pa.string()).cast(pa.float64())
    values: FloatArray = numbers.cast(pa.float32(), safe=False).to_numpy(zero_copy_only=False)
    if len(values) and max(np.fmax.reduce(values), -np.fmin.reduce(values)) > MAX_MAGNITUDE:
        reason = f"exceeds the largest magnitude, {MAX_MAGNITUDE:g}"
        raise ValueAtIndexError(int(np.argmax(np.abs(values) > MAX_MAGNITUDE)), reason)
    return values


def parse_numbers(column: pa.Array, marks: Collection[str]) -> dict[str, FloatArray]:
    """Return the values, with NaN for the absent ones, under each of marks that fits them all."""
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    if pa.types.is_temporal(column.type) or pa.types.is_nested(column.type):
        raise ValueAtIndexError(0, f"is not a number: the column has the type {column.type}")
    if not is_text_type(column.type):
        return dict.fromkeys(marks, _convert_to_float32(column))
    texts = column.cast(pa.string())
    if (readings := _parse_plain_texts(texts, marks)) is not None:
        return dict.fromkeys(readings, _convert_to_float32(next(iter(readings.values()))))
    encoded = pc.dictionary_encode(texts)
    try:
        readings = _parse_texts(encoded.dictionary, marks)
    except ValueAtIndexError as error:
        error.index = find_first(pc.equal(encoded.indices, error.index))
        raise
    return {
        mark: _convert_to_float32(numbers.take(encoded.indices))
        for mark, numbers in readings.items()
    }


def parse_labels(column: pa.Array, marks: Collection[str]) -> dict[str, np.ndarray]:
    """Return the texts of a static column, with one spelling for equal numbers and booleans."""
    texts = convert_to_text(column).fill_null("")
    lowercase_texts = pc.utf8_lower(texts)
    texts = pc.if_else(
        pc.is_in(lowercase_texts, pa.array(["true", "false"])), lowercase_texts, texts
    )
    labels = texts.to_numpy(zero_copy_only=False)
    if not is_text_type(column.type):
        return dict.fromkeys(marks, labels)
    pattern = "|".join(map(_build_number_pattern, DECIMAL_MARKS))
    is_number = pc.and_(
        pc.match_substring_regex(texts, pattern), pc.match_substring_regex(texts, "[.,]")
    )
    indices = np.flatnonzero(is_number.to_numpy(zero_copy_only=False))
    try:
        numbers = _parse_texts(texts.take(indices), marks)
    except ValueAtIndexError as error:
        error.index = int(indices[error.index])
        raise
    readings = {mark: labels.copy() for mark in numbers}
    for mark, values in numbers.items():
        readings[mark][indices] = convert_to_text(values).fill_null("").to_pylist()
    return readings
