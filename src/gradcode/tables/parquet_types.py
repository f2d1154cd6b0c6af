"""Columns whose meaning is in a Parquet file's metadata, and not in their physical type."""

import base64
import json
import re

import numpy as np
import pyarrow as pa

from gradcode.calendars.frequency import DAY, HOUR, IntegerArray, convert_to_seconds
from gradcode.errors import InputError

_WEEKDAYS = ["SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT"]
_MONTHS = ["JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"]
# By the frequency aliases of all pandas releases.
_MONTH_COUNTS = {"M": 1, "ME": 1, "Q": 3, "QE": 3, "A": 12, "Y": 12, "YE": 12}
_SECOND_COUNTS = {"D": DAY, "H": HOUR, "h": HOUR, "T": 60, "min": 60, "S": 1, "s": 1}


def find_period_frequencies(schema: pa.Schema) -> dict[str, str]:
    """Return, by name, the frequency of each column of pandas Periods."""
    frequencies = {}
    for column in (schema.pandas_metadata or {}).get("columns", ()):
        if match := re.fullmatch(r"period\[(.+)]", str(column.get("numpy_type"))):
            name = column.get("field_name") or column.get("name")
            if name in schema.names and pa.types.is_int64(schema.field(name).type):
                frequencies[name] = match[1]
    for field in schema:
        metadata = field.metadata or {}
        if metadata.get(b"ARROW:extension:name") == b"pandas.period":
            frequencies[field.name] = json.loads(metadata[b"ARROW:extension:metadata"])["freq"]
        elif getattr(field.type, "extension_name", "") == "pandas.period":  # pandas is imported.
            frequencies[field.name] = field.type.freq
    return frequencies


def find_dictionary_zones(file_metadata: dict[bytes, bytes] | None) -> dict[str, str]:
    """Return, by name, the time zone of each categorical column, which pyarrow reads as UTC."""
    if not (data := (file_metadata or {}).get(b"ARROW:schema")):
        return {}
    schema = pa.ipc.read_schema(pa.py_buffer(base64.b64decode(data)))
    return {
        field.name: zone
        for field in schema
        if pa.types.is_dictionary(field.type)
        and (zone := getattr(field.type.value_type, "tz", None))
    }


def _compute_period_starts(ordinals: IntegerArray, frequency: str) -> IntegerArray | None:
    """An ordinal counts the base unit, whatever the multiple. The anchor names a period's end."""
    unit, _, anchor = frequency.lstrip("0123456789").partition("-")
    if month_count := _MONTH_COUNTS.get(unit):
        return convert_to_seconds(ordinals * month_count + _MONTHS.index(anchor or "DEC") - 11)
    if unit == "W":
        return (7 * ordinals + _WEEKDAYS.index(anchor or "SUN") - 10) * DAY
    if unit == "B":
        return np.busday_offset(np.datetime64("1970-01-01"), ordinals).astype(np.int64) * DAY
    return ordinals * _SECOND_COUNTS[unit] if unit in _SECOND_COUNTS else None


def convert_periods(column: pa.Array, frequency: str, description: str) -> pa.Array:
    """Return the first instant of each pandas Period."""
    ordinals = getattr(column, "storage", column)
    values = ordinals.fill_null(0).to_numpy()
    is_null = np.asarray(ordinals.is_null()) | (values == np.iinfo(np.int64).min)  # NaT.
    if (seconds := _compute_period_starts(np.where(is_null, 0, values), frequency)) is None:
        raise InputError(
            f"{description} has pandas Periods of the unsupported frequency {frequency!r}; "
            "convert them with to_timestamp()"
        )
    return pa.array(seconds, pa.timestamp("s"), mask=is_null)
