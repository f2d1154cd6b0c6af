"""Times and numbers as people write them. An ambiguous value is an error, never a guess."""

import re
from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from gradcode.data.covariates import ABSENT_MARKERS
from gradcode.data.frequency import IntegerArray
from gradcode.errors import InputError
from gradcode.schema.task import FloatArray

MIN_YEAR, MAX_YEAR = 1700, 2300
# Squares and sums of larger values could overflow float32.
MAX_MAGNITUDE = 1e18

_EPOCH = datetime(1970, 1, 1)
_CLOCK_FORMATS = ["", " %H:%M", " %H:%M:%S", " %I:%M %p", " %I:%M:%S %p"]
_UNAMBIGUOUS_FORMATS = [
    *("%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%Y-%m", "%d.%m.%Y", "%d.%m.%y"),
    *("%d %b %Y", "%d %B %Y", "%d-%b-%Y", "%d-%b-%y", "%b %Y", "%B %Y"),
    *("%b %d, %Y", "%B %d, %Y", "%b %d %Y", "%A, %B %d, %Y"),
]
_DAY_FIRST_FORMATS = ["%d/%m/%Y", "%d-%m-%Y", "%d/%m/%y"]
_MONTH_FIRST_FORMATS = ["%m/%d/%Y", "%m-%d-%Y", "%m/%d/%y"]

_GROUP_SEPARATORS = " '\u2019\u00a0\u202f"


class ValueAtIndexError(Exception):
    """The value at index is invalid; the caller adds the file and the row."""

    def __init__(self, index: int, reason: str) -> None:
        super().__init__(reason)
        self.index = index


def _parse_time(text: str, formats: list[str], accepts_iso: bool) -> datetime | None:
    if accepts_iso:
        with suppress(ValueError):
            return datetime.fromisoformat(text)
    for index, time_format in enumerate(formats):
        with suppress(ValueError):
            time = datetime.strptime(text, time_format)
            formats.insert(0, formats.pop(index))  # The next value probably has this format too.
            return time
    return None


def _parse_all_times(texts: Sequence[str], formats: list[str], accepts_iso: bool) -> IntegerArray:
    seconds = np.empty(len(texts), np.int64)
    for index, text in enumerate(texts):
        time = _parse_time(text, formats, accepts_iso)
        if time is None or not MIN_YEAR <= time.year <= MAX_YEAR:
            raise ValueAtIndexError(
                index,
                f"is not a date between {MIN_YEAR} and {MAX_YEAR} in the format of the other "
                'rows; set data.time_format to a strptime format such as "%d/%m/%Y", or to '
                '"integer" if the column counts steps',
            )
        seconds[index] = (time.replace(tzinfo=None) - _EPOCH) // timedelta(seconds=1)
    return seconds


def parse_times(texts: Sequence[str], time_format: str | None) -> IntegerArray:
    """Return seconds since the epoch on the written clock, ignoring any UTC offset.

    The order of day and month is the one under which every text is a date.
    """
    if time_format == "integer":
        for index, text in enumerate(texts):
            if not re.fullmatch(r"-?[0-9]{1,15}", text):
                raise ValueAtIndexError(
                    index, 'is not an integer, but data.time_format = "integer"'
                )
        return np.array([int(text) for text in texts], np.int64)
    if time_format is not None:
        try:
            return _parse_all_times(texts, [time_format], accepts_iso=False)
        except re.error as error:
            raise InputError(f"data.time_format = {time_format!r} is invalid: {error}") from error
    readings, errors = [], []
    for ordered_formats in (_DAY_FIRST_FORMATS, _MONTH_FIRST_FORMATS):
        dates = _UNAMBIGUOUS_FORMATS + ordered_formats
        formats = [date + clock for clock in _CLOCK_FORMATS for date in dates]
        try:
            readings.append(_parse_all_times(texts, formats, accepts_iso=True))
        except ValueAtIndexError as error:
            errors.append(error)
    if not readings:
        raise max(errors, key=lambda error: error.index)
    if len(differences := np.flatnonzero(readings[0] != readings[-1])):
        raise ValueAtIndexError(
            int(differences[0]),
            'has the day or the month first; set data.time_format, such as "%d/%m/%Y"',
        )
    return readings[0]


def _build_number_pattern(decimal_mark: str) -> str:
    separators = _GROUP_SEPARATORS + ("," if decimal_mark == "." else ".")
    integer = rf"\d+|[1-9]\d{{0,2}}([{separators}]\d{{3}})+"
    return rf"^[+-]?(({integer})([{decimal_mark}]\d*)?|[{decimal_mark}]\d+)([eE][+-]?\d+)?$"


def _find_first(mask: pa.Array) -> int:
    """Return the index of the first true value, or -1."""
    return int(pc.index(mask, True).as_py())


class NumberParser:
    """Parses one column of one file, batch by batch.

    Unless it is given, the decimal mark is that of the first value that has only one reading,
    such as 1,5. Until then, 1,234 is an error, and so is 1.234 unless is_point_presumed.
    """

    def __init__(self, decimal_mark: str | None, is_point_presumed: bool) -> None:
        self._decimal_mark = decimal_mark
        self._is_point_presumed = is_point_presumed

    def parse_values(self, column: pa.Array) -> FloatArray:
        """Return float32 values, with NaN for the absent ones."""
        if pa.types.is_string(column.type):
            column = self._parse_texts(column)
        values = pc.cast(column, pa.float64(), safe=False).to_numpy(zero_copy_only=False)
        if (is_too_large := np.abs(values) > MAX_MAGNITUDE).any():
            reason = f"exceeds the largest magnitude, {MAX_MAGNITUDE:g}"
            raise ValueAtIndexError(int(np.argmax(is_too_large)), reason)
        result: FloatArray = values.astype(np.float32)
        return result

    def _parse_texts(self, texts: pa.Array) -> pa.Array:
        if self._decimal_mark == "." or (self._decimal_mark is None and self._is_point_presumed):
            with suppress(pa.ArrowInvalid):
                numbers = pc.cast(texts, pa.float64())
                if self._decimal_mark is None and pc.any(pc.match_substring(texts, ".")).as_py():
                    self._decimal_mark = "."
                return numbers
        encoded = pc.dictionary_encode(texts)
        try:
            return self._parse_distinct_texts(encoded.dictionary).take(encoded.indices)
        except ValueAtIndexError as error:
            error.index = _find_first(pc.equal(encoded.indices, error.index))
            raise

    def _parse_distinct_texts(self, texts: pa.Array) -> pa.Array:
        texts = pc.replace_substring(pc.utf8_lower(pc.utf8_trim_whitespace(texts)), "\u2212", "-")
        texts = pc.if_else(pc.is_in(texts, pa.array(ABSENT_MARKERS)), None, texts)
        for words, digit in (("true|yes", "1"), ("false|no", "0")):
            texts = pc.replace_substring_regex(texts, f"^({words})$", digit)
        matches = {
            mark: pc.match_substring_regex(texts, _build_number_pattern(mark)) for mark in ".,"
        }
        if self._decimal_mark is None:
            index = _find_first(pc.xor(matches["."], matches[","]))
            if index >= 0:
                self._decimal_mark = "." if matches["."][index].as_py() else ","
            else:
                marks = pc.match_substring_regex(texts, "," if self._is_point_presumed else "[.,]")
                if (index := _find_first(pc.and_(marks, matches["."]))) >= 0:
                    raise ValueAtIndexError(
                        index, 'is ambiguous; set data.decimal_mark to "." or ","'
                    )
        mark = self._decimal_mark or "."
        if (index := _find_first(pc.invert(matches[mark]))) >= 0:
            raise ValueAtIndexError(index, f'is not a number with the decimal mark "{mark}"')
        digits = pc.replace_substring_regex(texts, rf"[^0-9e+\-{mark}]", "")
        return pc.cast(pc.replace_substring(digits, mark, "."), pa.float64())
