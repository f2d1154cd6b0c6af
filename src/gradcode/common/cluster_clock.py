"""The time by which a coordinator enforces deadlines: the median of the coordinators' clocks."""

import time
from statistics import median_low

from gradcode.common.formatting import format_duration

MAX_CLOCK_ERROR_SECONDS = 5.0  # Within this, a coordinator uses its own clock.
MAX_ROUND_TRIP_SECONDS = 1.0  # A slower reply says too little about its sender's clock.

# By peer: its Unix time minus time.monotonic(), which no change of this machine's clock affects.
_peer_offsets: dict[str, float] = {}


def record_peer_time(name: str, unix_time: float, requested_at: float) -> None:
    """unix_time is from the reply to a request at the monotonic time requested_at."""
    if (now := time.monotonic()) - requested_at < MAX_ROUND_TRIP_SECONDS:
        _peer_offsets[name] = unix_time - (requested_at + now) / 2


def remove_peer_time(name: str) -> None:
    _peer_offsets.pop(name, None)


def get_clock_error() -> float:
    """Return the seconds by which this machine's clock is ahead, or 0 if that is tolerable.

    Of two clocks the earlier counts, so that one wrong clock never ends a job early.
    """
    own_offset = time.time() - time.monotonic()
    error = own_offset - median_low([own_offset, *_peer_offsets.values()])
    return error if abs(error) > MAX_CLOCK_ERROR_SECONDS else 0.0


def get_cluster_time() -> float:
    return time.time() - get_clock_error()


def describe_clock_error() -> str:
    """Return a clause for CoordinatorStatus.warning, or ""."""
    if not (error := get_clock_error()):
        return ""
    direction = "ahead of" if error > 0 else "behind"
    return f"has a clock that is {format_duration(abs(error))} {direction} the other coordinators'"
