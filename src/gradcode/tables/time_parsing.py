"""Dates, times and period labels as people write them."""

import re
from collections.abc import Collection, Sequence
from contextlib import suppress
from datetime import datetime, timedelta
from functools import lru_cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from gradcode.calendars.frequency import DAY, IntegerArray
from gradcode.calendars.timestamps import pack_timestamps
from gradcode.errors import InputError, UnsupportedTableError
from gradcode.tables.parsing import ValueAtIndexError, convert_to_text

MIN_YEAR, MAX_YEAR = 1700, 2300
FIELD_ORDERS = ("dmy", "mdy", "ymd")
NOT_A_DATE = (
    f"is not a date between {MIN_YEAR} and {MAX_YEAR} in the format of the other rows; set "
    'data.time_format to a strptime format such as "%d/%m/%Y", or to "integer" if the column '
    "counts steps"
)

_EPOCH, _SECOND = datetime(1970, 1, 1), timedelta(seconds=1)
_CLOCK = re.compile(
    r"(.*?)[T ,_]+(\d{1,2}):(\d\d)(?::(\d\d)(?:[.,]\d+)?)? ?([AP]M)? ?"
    r"(?:(Z|UTC|GMT)|(?:UTC|GMT)?([+-])(\d\d):?(\d\d)?)?",
    re.IGNORECASE,
)
_ISO_DATE = re.compile(r"\d{4}-\d\d-\d\d")
_NUMBERED_QUARTER = re.compile(r"\d{4}[-/ ][1-4]")
_MONTH_AND_NUMBER = re.compile(r"[A-Za-z]+\W+\d\d")
_NO_YEAR = (
    'may be a day without a year; add the year, or set data.time_format, such as "%b-%y", if the '
    "number is a year"
)
_WEEKDAY = re.compile(r"^(mon|tue|wed|thu|fri|sat|sun)[a-z]* ")
_QUARTER = re.compile(r"(?P<year>\d{4}) ?q(?P<number>[1-4])|q(?P<n>[1-4]) ?(?P<y>\d{4}|\d\d)")
# A date's fields, joined by spaces, and their strptime format under each of FIELD_ORDERS.
_DATE_FORMATS: list[tuple[str, Sequence[str | None]]] = [
    (r"\d{4} \d\d? \d\d?", ["%Y %m %d"] * 3),
    (r"\d\d? \d\d? \d{4}", ["%d %m %Y", "%m %d %Y", None]),
    (r"\d\d? \d\d? \d\d", ["%d %m %y", "%m %d %y", "%y %m %d"]),
    (r"\d\d? [a-z]+ \d\d", ["%d %b %y", None, "%y %b %d"]),
    (r"\d\d? [a-z]+ \d{4}", ["%d %b %Y"] * 3),
    (r"[a-z]+ \d\d? \d{4}", ["%b %d %Y"] * 3),
    (r"[a-z]+ \d\d? \d\d", ["%b %d %y"] * 3),
    (r"\d{4} [a-z]+ \d\d?", ["%Y %b %d"] * 3),
    (r"[a-z]+ \d{4}", ["%b %Y"] * 3),
    (r"[a-z]+ \d\d", ["%b %y"] * 3),
    (r"\d{4} [a-z]+", ["%Y %b"] * 3),
    (r"\d{4} \d\d?", ["%Y %m"] * 3),
    (r"\d\d? \d{4}", ["%m %Y"] * 3),
    (r"\d{4} m \d\d?", ["%Y m %m"] * 3),
    (r"\d{4} w \d\d?", ["%G w %V"] * 3),
    (r"\d{4}", ["%Y"] * 3),
    (r"\d{6}", ["%Y%m"] * 3),
    (r"\d{8}", ["%Y%m%d"] * 3),
]
_MONTH_NAME = re.compile(
    r"\b(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|june?|july?|aug(ust)?|sep(t|tember)?"
    r"|oct(ober)?|nov(ember)?|dec(ember)?)\b"
)


def _parse_with_format(text: str, time_format: str) -> datetime | None:
    # strptime ignores a week number unless it also has a weekday.
    if re.search("%[UWV]", time_format) and not re.search("%[aAuwdj]", time_format):
        text, time_format = text + (" 7" if "%U" in time_format else " 1"), f"{time_format} %u"
    if "%V" in time_format:
        time_format = time_format.replace("%Y", "%G")
    with suppress(ValueError):
        return datetime.strptime(text, time_format)
    return None


@lru_cache(1 << 16)
def _parse_date(text: str) -> list[datetime | None]:
    """Return the date of text under each of FIELD_ORDERS."""
    if re.fullmatch(r"\d{4}\.\d", text):  # A quarter, a month or a decimal year.
        return [None] * 3
    text = re.sub(r"(?<=\d)(st|nd|rd|th)\b", "", text.lower())
    fields = " ".join(re.findall(r"q[1-4]|\d+|[^\d\s./,_'-]+", text))
    fields = _MONTH_NAME.sub(lambda match: match[0][:3], _WEEKDAY.sub("", fields))
    if quarter := _QUARTER.fullmatch(fields):
        year, number = quarter["year"] or quarter["y"], int(quarter["number"] or quarter["n"])
        time_format = "%Y %m" if len(year) == 4 else "%y %m"
        return [_parse_with_format(f"{year} {3 * number - 2}", time_format)] * 3
    for pattern, formats in _DATE_FORMATS:
        if re.fullmatch(pattern, fields):
            dates = {name: _parse_with_format(fields, name) for name in set(formats) if name}
            if any(dates.values()):
                return [dates.get(name or "") for name in formats]
    return [None] * 3


def pack_time(time: datetime | None, utc_offset: int | None = None) -> int | None:
    if time is None or not MIN_YEAR <= time.year <= MAX_YEAR:
        return None
    if (delta := time.utcoffset()) is not None:
        utc_offset = delta // _SECOND
    return pack_timestamps((time.replace(tzinfo=None) - _EPOCH) // _SECOND, utc_offset)


@lru_cache(1 << 18)
def _parse_time(text: str, time_format: str | None) -> tuple[int | None, ...]:
    """Return the timestamp of text under each of FIELD_ORDERS."""
    if time_format == "integer":
        return (pack_timestamps(int(text)) if re.fullmatch(r"-?[0-9]{1,15}", text) else None,) * 3
    if time_format is not None:
        return (pack_time(_parse_with_format(text, time_format)),) * 3
    if not text.isdigit():
        with suppress(ValueError):
            return (pack_time(datetime.fromisoformat(text)),) * 3
    if not (clock := _CLOCK.fullmatch(text.replace("\u202f", " ").replace("\u00a0", " "))):
        return tuple(map(pack_time, _parse_date(text)))
    date_text, hour, minute, second, meridiem, zone, sign, zone_hour, zone_minute = clock.groups()
    if int(hour) > (12 if meridiem else 24) or int(minute) > 59 or int(second or 0) > 59:
        return (None,) * 3
    hours = int(hour) % 12 + 12 * (meridiem.upper() == "PM") if meridiem else int(hour)
    delta = timedelta(hours=hours, minutes=int(minute), seconds=int(second or 0))
    offset = 0 if zone else None
    if sign:
        offset = int(f"{sign}60") * (60 * (int(zone_hour) % 24) + int(zone_minute or 0))
    return tuple(pack_time(date and date + delta, offset) for date in _parse_date(date_text))


def _convert_typed_times(column: pa.Array) -> IntegerArray:
    def convert_to_seconds(times: pa.Array) -> IntegerArray:
        unit = getattr(times.type, "unit", "ms")
        counts = times.cast(pa.timestamp(unit), safe=False).cast(pa.int64()).to_numpy()
        seconds: IntegerArray = counts // {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}[unit]
        return seconds

    has_zone = getattr(column.type, "tz", None) is not None
    times = convert_to_seconds(pc.local_timestamp(column) if has_zone else column)
    low, high = (np.datetime64(str(year), "D").astype(int) for year in (MIN_YEAR, MAX_YEAR + 1))
    if (is_invalid := (times < low * DAY) | (times >= high * DAY)).any():
        raise ValueAtIndexError(int(is_invalid.argmax()), NOT_A_DATE.partition(" in the")[0])
    return pack_timestamps(times, times - convert_to_seconds(column) if has_zone else None)


def _may_lack_years(texts: list[str]) -> bool:
    """Return whether labels such as Jan-22 run through the days of a month."""
    if not all(map(_MONTH_AND_NUMBER.fullmatch, texts)):
        return False
    numbers = [int(text[-2:]) for text in texts]
    return 1 <= min(numbers) <= 4 and 26 <= max(numbers) <= 31


def _may_be_quarters(texts: list[str]) -> bool:
    """Return whether labels such as 2024-1 run from 1 to 4, and then into the next year."""
    if not all(map(_NUMBERED_QUARTER.fullmatch, texts)):
        return False
    numbers = {4 * int(text[:4]) + int(text[-1]) for text in texts}
    return len(numbers) > 4 and len({number % 4 for number in numbers}) == 4


def parse_times(
    column: pa.Array, time_format: str | None, orders: Collection[str]
) -> dict[str, IntegerArray]:
    """Return the timestamps of a column without nulls, under each of orders that fits them all.

    An item of orders that is not in FIELD_ORDERS is the time format of earlier tables.
    """
    is_typed = pa.types.is_timestamp(column.type) or pa.types.is_date(column.type)
    if is_typed and time_format != "integer":
        return dict.fromkeys(orders, _convert_typed_times(column))
    if pa.types.is_temporal(column.type) and time_format is None:
        raise ValueAtIndexError(0, f"is not a date: the column has the type {column.type}")
    texts = [text or "" for text in convert_to_text(column).to_pylist()]
    if time_format is None and _may_lack_years(texts):
        orders = [order for order in orders if order not in FIELD_ORDERS]
        if not orders:
            raise ValueAtIndexError(0, _NO_YEAR)
    if time_format is None and set(orders) <= set(FIELD_ORDERS) and _may_be_quarters(texts):
        raise UnsupportedTableError(
            f"no calendar has the times {', '.join(sorted(texts)[:5])}; write quarters as 2024Q1, "
            'or set data.time_format, such as "%Y-%m", if they are months'
        )
    try:
        rows = [_parse_time(text, time_format) for text in texts]
    except re.error as error:
        raise InputError(f"data.time_format = {time_format!r} is invalid: {error}") from error
    readings, invalid_index = {}, 0
    for order in orders:
        if time_format is not None or order in FIELD_ORDERS:
            position = 0 if time_format is not None else FIELD_ORDERS.index(order)
            values = [row[position] for row in rows]
        else:
            values = [_parse_time(text, order)[0] for text in texts]
            if None in values and all(map(_ISO_DATE.match, texts)):  # They contradict no format.
                values = [row[0] for row in rows]
        if None in values:
            invalid_index = max(invalid_index, values.index(None))
        else:
            readings[order] = np.array(values, np.int64)
    if not readings:
        is_integer = time_format == "integer"
        reason = 'is not an integer, but data.time_format = "integer"' if is_integer else NOT_A_DATE
        raise ValueAtIndexError(invalid_index, reason)
    return readings
