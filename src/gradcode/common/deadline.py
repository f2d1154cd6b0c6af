"""Times as users write them, and the time that a deadline leaves for training."""

import re
from datetime import datetime, time, timedelta

from gradcode.errors import InputError

UNIT_SECONDS = {"d": 86400, "h": 3600, "m": 60, "s": 1}
DURATION_PART = r"(\d{1,6}(?:\.\d+)?)\s*([dhms])\s*"
# An export stops the nodes, applies the payloads since the last snapshot, and validates.
EXPORT_FIXED_SECONDS = 10.0
EXPORT_SECONDS_PER_PARAMETER_AND_PAYLOAD = 1e-8


def parse_future_time(text: str, key: str) -> float:
    unix_time = parse_time(text, key)
    if unix_time <= datetime.now().timestamp():
        raise InputError(f"{key} = {text!r} is in the past")
    return unix_time


def parse_time(text: str, key: str, now: datetime | None = None) -> float:
    """Return the Unix time of a duration, a local time of day or an ISO 8601 time."""
    now = now or datetime.now()
    if re.fullmatch(f"(?:{DURATION_PART})+", text):
        parts = re.findall(DURATION_PART, text)
        return now.timestamp() + sum(float(count) * UNIT_SECONDS[unit] for count, unit in parts)
    try:
        if re.fullmatch(r"\d\d?:\d\d(:\d\d)?", text):
            today = datetime.combine(now, time.fromisoformat(re.sub(r"^\d:", r"0\g<0>", text)))
            return (today if today > now else today + timedelta(days=1)).timestamp()
        return datetime.fromisoformat(text).timestamp()
    except ValueError as error:
        raise InputError(
            f"{key} = {text!r} is invalid: expected a duration (6h, 1h30m), a local "
            "time of day (06:00) or an ISO 8601 time"
        ) from error


def compute_stop_time(
    deadline: float, now: float, parameter_count: int, payload_count: int
) -> float:
    """Return the Unix time at which training stops so that the export ends before deadline."""
    restore_seconds = EXPORT_SECONDS_PER_PARAMETER_AND_PAYLOAD * parameter_count * payload_count
    return deadline - min(EXPORT_FIXED_SECONDS + restore_seconds, (deadline - now) / 3)
