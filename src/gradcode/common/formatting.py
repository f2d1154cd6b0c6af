"""Human-readable quantities."""

import math
from collections.abc import Collection, Sequence
from datetime import UTC, datetime

from gradcode.redaction import escape_surrogates

MISSING = "n/a"


def format_number(value: float | None) -> str:
    """Return value with four significant digits, or as a grouped integer if it has more."""
    if value is None:
        return MISSING
    return f"{value:,.0f}" if 1000 <= abs(value) < 1e15 else f"{value:.4g}"


def format_bytes(byte_count: float) -> str:
    exponent = min(int(math.log10(max(byte_count, 1))) // 3, 4)
    value = byte_count / 1000**exponent
    digit_count = 1 if exponent and value < 100 else 0
    return f"{value:.{digit_count}f} {('B', 'kB', 'MB', 'GB', 'TB')[exponent]}"


def format_duration(seconds: float | None) -> str:
    if seconds is None or not math.isfinite(seconds):
        return MISSING
    if seconds < 0.9995:
        return f"{seconds * 1000:.3g} ms"
    if seconds < 120:
        return f"{seconds:.3g} s"
    hours, minutes = divmod(round(seconds / 60), 60)
    return f"{hours} h {minutes} min" if hours else f"{minutes} min"


def format_time(unix_time: float | None) -> str:
    if unix_time is None:
        return MISSING
    return datetime.fromtimestamp(unix_time, UTC).strftime("%Y-%m-%d %H:%M:%S UTC")


def format_names(names: Collection[str], max_count: int = 8) -> str:
    """Return the first max_count names, with worker-2 before worker-10, and count the others."""
    return join_names(sorted(names, key=lambda name: (len(name), name)), max_count)


def join_names(names: Sequence[str], max_count: int = 8) -> str:
    """Return the first max_count names in their order, and count the others."""
    shown = names[:max_count]
    remainder = f" and {len(names) - len(shown):,} more" if len(names) > len(shown) else ""
    return ", ".join(shown) + remainder


def truncate_message(message: str, max_length: int = 16_000) -> str:
    """Return the start and the end of a message from a user's code, to fit a log entry."""
    message = escape_surrogates(message)
    if (excess := len(message) - max_length) <= 0:
        return message
    half = max_length // 2
    return f"{message[:half]} [{excess:,} characters omitted] {message[-half:]}"
