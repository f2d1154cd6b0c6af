"""Timestamps, and the summary of a table's timestamps from which its calendar is inferred.

A timestamp is one int64 that holds a clock time as written and its UTC offset, if it has one.
Timestamps sort by clock time.
"""

import zlib
from collections.abc import Sequence
from typing import TypeVar

import numpy as np
from msgspec import UNSET, Struct, msgpack

from gradcode.calendars.frequency import DAY, HOUR, WEEK, Frequency, IntegerArray
from gradcode.errors import DatasetError

SAMPLE_SERIES_COUNT = 64
SAMPLE_TIME_COUNT = 256
# An offset is in use at an end of a range if it occurs less than this many seconds from that end.
# Consecutive dates of one zone are at least this far apart.
MAX_OFFSET_AGE = 23 * HOUR
_OFFSET_CODE_COUNT = 4096
_ZERO_OFFSET_CODE = _OFFSET_CODE_COUNT // 2  # Code 0 is a time without an offset.
# By data.frequency, in seconds. Fine enough to tell whether a period is complete.
_RESOLUTIONS = {"minute": 60, "hour": 600, "day": HOUR}

Integers = TypeVar("Integers", int, IntegerArray)


def pack_timestamps(clock_times: Integers, utc_offsets: Integers | None = None) -> Integers:
    codes = 0 if utc_offsets is None else utc_offsets // 60 + _ZERO_OFFSET_CODE
    return clock_times * _OFFSET_CODE_COUNT + codes


def get_clock_times(timestamps: IntegerArray) -> IntegerArray:
    return timestamps // _OFFSET_CODE_COUNT


def match_utc_offsets(timestamps: IntegerArray) -> np.ndarray:
    """Return whether each timestamp has a UTC offset."""
    return np.not_equal(timestamps % _OFFSET_CODE_COUNT, 0)


def get_offset_codes(timestamps: IntegerArray) -> IntegerArray:
    """Return a number for the UTC offset of each timestamp: 0 if it has none."""
    return timestamps % _OFFSET_CODE_COUNT


def get_utc_offsets(timestamps: IntegerArray, default: int) -> IntegerArray:
    codes = timestamps % _OFFSET_CODE_COUNT
    return np.where(codes == 0, default, (codes - _ZERO_OFFSET_CODE) * 60)


def convert_to_instants(timestamps: IntegerArray) -> IntegerArray:
    """Return the seconds since the epoch. A time without an offset counts as UTC."""
    return get_clock_times(timestamps) - get_utc_offsets(timestamps, 0)


def list_utc_offsets(timestamps: IntegerArray) -> IntegerArray:
    return np.unique(get_utc_offsets(timestamps[match_utc_offsets(timestamps)], 0))


def match_concurrent_ends(
    ends: IntegerArray, timestamps: IntegerArray, resolution: int, sign: int = 1
) -> np.ndarray:
    """Return whether each of ends, the last timestamp of one offset, is of a concurrent zone.

    Its rows alternate with those of the latest offset, unlike the rows before a change of the
    clock. timestamps are rounded to resolution. With a sign of -1, ends are the first timestamps.
    """
    instants = sign * convert_to_instants(ends)
    rows = timestamps[get_offset_codes(timestamps) == get_offset_codes(ends)[instants.argmax()]]
    row_instants = np.sort(sign * convert_to_instants(rows))
    starts, stops = row_instants.searchsorted([instants - WEEK, instants - resolution])
    return np.asarray(starts < stops)


def get_resolution(frequency_name: str | None) -> int:
    """Return the seconds that one result of round_timestamps stands for."""
    return _RESOLUTIONS.get(frequency_name, DAY) if frequency_name else 1


def round_timestamps(timestamps: IntegerArray, frequency_name: str | None) -> IntegerArray:
    """Round down to a resolution that bounds the number of distinct values."""
    remainders = get_clock_times(timestamps) % get_resolution(frequency_name)
    return timestamps - remainders * _OFFSET_CODE_COUNT


def convert_to_times(timestamps: IntegerArray, frequency: Frequency) -> IntegerArray:
    times, reference = get_clock_times(timestamps), frequency.utc_offset
    if reference is UNSET:
        return times
    return times - frequency.round_shifts(get_utc_offsets(timestamps, reference) - reference)


def compute_time_indices(timestamps: IntegerArray, frequency: Frequency) -> IntegerArray:
    return frequency.compute_indices(convert_to_times(timestamps, frequency))


def compute_shifts(timestamps: IntegerArray, frequency: Frequency) -> IntegerArray:
    if frequency.utc_offset is not UNSET:
        return get_utc_offsets(timestamps, frequency.utc_offset) - frequency.utc_offset
    times = get_clock_times(timestamps)
    return times - frequency.compute_times(frequency.compute_indices(times))


def restore_timestamps(
    indices: IntegerArray, shifts: IntegerArray, frequency: Frequency
) -> IntegerArray:
    offsets = None if frequency.utc_offset is UNSET else frequency.utc_offset + shifts
    return pack_timestamps(
        frequency.compute_times(indices) + frequency.round_shifts(shifts), offsets
    )


def fill_utc_offsets(timestamps: IntegerArray, other_timestamps: IntegerArray) -> IntegerArray:
    """Give those of timestamps that have no offset the earliest one in either array."""
    known = np.union1d(timestamps, other_timestamps) % _OFFSET_CODE_COUNT
    code = known[np.argmax(known != 0)]
    return np.where(timestamps % _OFFSET_CODE_COUNT == 0, timestamps + code, timestamps)


def restore_utc_offsets(
    timestamps: IntegerArray, frequency: Frequency, written_timestamps: IntegerArray
) -> IntegerArray:
    """Return timestamps, which frequency stored by clock time, with the offsets that they had."""
    indices = compute_time_indices(written_timestamps, frequency)
    keys = np.unique(indices * _OFFSET_CODE_COUNT + written_timestamps % _OFFSET_CODE_COUNT)
    first_keys = compute_time_indices(timestamps, frequency) * _OFFSET_CODE_COUNT
    starts, stops = keys.searchsorted([first_keys, first_keys + _OFFSET_CODE_COUNT])
    if (is_unknown := stops - starts != 1).any():
        [time] = frequency.format_times(get_clock_times(timestamps[is_unknown][:1]))
        raise DatasetError(
            "with this table, times count as instants, but the dataset has not stored which UTC "
            f"offset each row of {time} had; prepare the dataset again from all tables"
        )
    return pack_timestamps(get_clock_times(timestamps)) + keys[starts] % _OFFSET_CODE_COUNT


class TimeSummary(Struct, frozen=True):
    """A function of the set of rows, whatever their order and their split into files."""

    timestamps: IntegerArray  # Sorted and distinct.
    target_timestamps: IntegerArray  # Those of rows that have a target.
    # The latest SAMPLE_TIME_COUNT timestamps of the SAMPLE_SERIES_COUNT series with the lowest
    # hashes, sorted by hash and then by timestamp.
    sample_hashes: IntegerArray
    sample_timestamps: IntegerArray

    def list_arrays(self) -> list[IntegerArray]:
        return [self.timestamps, self.target_timestamps, self.sample_hashes, self.sample_timestamps]


def merge_time_summaries(summaries: Sequence[TimeSummary]) -> TimeSummary:
    arrays = zip(*(summary.list_arrays() for summary in summaries), strict=True)
    timestamps, target_timestamps, hashes, sample = map(np.concatenate, arrays)
    is_kept = hashes <= np.unique(hashes)[:SAMPLE_SERIES_COUNT].max(initial=0)
    order = np.flatnonzero(is_kept)[np.lexsort((sample[is_kept], hashes[is_kept]))]
    hashes, sample = hashes[order], sample[order]
    is_new = np.ones(len(hashes), bool)
    is_new[1:] = (hashes[1:] != hashes[:-1]) | (sample[1:] != sample[:-1])
    hashes, sample = hashes[is_new], sample[is_new]
    stops = np.searchsorted(hashes, hashes, side="right")
    is_recent = stops - np.arange(len(hashes)) <= SAMPLE_TIME_COUNT
    return TimeSummary(
        np.unique(timestamps), np.unique(target_timestamps), hashes[is_recent], sample[is_recent]
    )


def encode_time_summary(summary: TimeSummary) -> bytes:
    deltas = [np.diff(array, prepend=0).astype("<i8").tobytes() for array in summary.list_arrays()]
    return zlib.compress(msgpack.encode(deltas))


def decode_time_summary(data: bytes) -> TimeSummary:
    deltas = msgpack.decode(zlib.decompress(data), type=list[bytes])
    return TimeSummary(*(np.frombuffer(array, "<i8").cumsum() for array in deltas))
