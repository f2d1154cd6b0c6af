"""The blobs in which all coordinators store a step's total, so that none has to be uploaded."""

from collections.abc import Sequence

from gradcode.compression.layout import Layout

# About 32 MB of a packed total. Each blob is hashed and written by its own thread.
MIN_BLOB_VALUE_COUNT = 28_000_000


def split_blob_slices(layout: Layout, segments_by_slice: Sequence[range]) -> list[range]:
    """Return the slice indexes of each blob. They depend on the plan alone, not on the total."""
    blobs, start, value_count = [], 0, 0
    for stop, segments in enumerate(segments_by_slice, 1):
        value_count += layout.get_length(segments)
        if value_count >= MIN_BLOB_VALUE_COUNT or stop == len(segments_by_slice):
            blobs.append(range(start, stop))
            start, value_count = stop, 0
    return blobs
