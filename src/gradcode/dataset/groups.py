"""The stored structure of a dataset of format 2 (journal/design/dataset-format-2.md).

Series are sorted by id. A group starts at each id whose hash is a multiple of the mean group
size, so a new series changes only its own group. A group's times are cut into blocks of up to
BLOCK_SPANS[0] steps, and into shorter ones around its last target, so a new day rewrites little.
The layout is a function of the content, whatever the appends that led to it.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import Struct, msgpack

from gradcode.calendars.frequency import IntegerArray
from gradcode.common.hashing import derive_seed
from gradcode.dataset.blocks import Block, PackedArray, unpack_integers
from gradcode.schema.task import BlobReader
from gradcode.stores.blobs import read_chunks

BLOCK_SPANS = (256, 64, 16, 4)
GROUP_VALUE_COUNT = 1024  # Per time step; it sets the mean number of series in a group.
PAGE_GROUP_COUNT = 4096
DIGEST_SIZE = 32
NO_START, NO_END = 2**61, -(2**61)  # Of a series without a value.


class Page(Struct, frozen=True):
    digest: str  # Of a list of GroupEntry.
    series_count: int


class GroupEntry(Struct, frozen=True, array_like=True):
    key: str  # The first id of the group, or "" for the first group.
    series_count: int
    series_digests: bytes  # Of a SeriesList.
    header_digests: bytes  # Of a GroupHeader.


class SeriesList(Struct, frozen=True, array_like=True):
    """What a new day does not change."""

    ids: list[str]
    static_values: list[list[str]]  # [column][series]; "" is absent.
    beginnings: PackedArray  # The first time index that has any value.
    starts: PackedArray  # The first time index that has a target.


class BlockEntry(Struct, frozen=True, array_like=True):
    start: int
    stop: int
    digests: bytes
    begun_series_count: int  # Of the series that begin before stop.
    target_count: int
    moments: list[float]  # Per future column: the count, the sum and the sum of squares.


class GroupHeader(Struct, frozen=True, array_like=True):
    key: str
    ends: PackedArray  # One past the last time index that has a target.
    negative_counts: PackedArray  # The number of targets below zero.
    blocks: list[BlockEntry]  # Sorted by start; empty blocks are omitted.


class Group(Struct, frozen=True):
    key: str
    ids: list[str]
    static_values: list[list[str]]
    beginnings: IntegerArray
    starts: IntegerArray
    ends: IntegerArray
    negative_counts: IntegerArray
    blocks: list[BlockEntry]


def get_mean_group_size(channel_count: int) -> int:
    return max(GROUP_VALUE_COUNT // (channel_count + 1), min(GROUP_VALUE_COUNT, 32))


def compute_block_bounds(
    group_key: str, group_end: int, span_starts: Mapping[int, int], indices: IntegerArray
) -> tuple[IntegerArray, IntegerArray]:
    """Return the start and the stop of the block that holds each time index.

    Each group has its own phase, so that the groups merge their short blocks on different days.
    A block of a span in span_starts must stop after the time index of that span.
    """
    phase = derive_seed("block phase", group_key) % BLOCK_SPANS[0]
    spans = np.full(len(indices), BLOCK_SPANS[-1])
    for span in reversed(BLOCK_SPANS[:-1]):
        starts = indices - (indices - phase) % span
        excludes_end = starts != group_end - (group_end - phase) % span
        spans[excludes_end & (starts + span > span_starts.get(span, NO_END))] = span
    starts = indices - (indices - phase) % spans
    return starts, starts + spans


def split_digests(digests: bytes) -> list[str]:
    return [digests[i : i + DIGEST_SIZE].hex() for i in range(0, len(digests), DIGEST_SIZE)]


def read_page(read_blob: BlobReader, page: Page) -> list[GroupEntry]:
    return msgpack.decode(read_blob(page.digest), type=list[GroupEntry])


def read_series_list(read_blob: BlobReader, entry: GroupEntry) -> SeriesList:
    data = read_chunks(read_blob, split_digests(entry.series_digests))
    return msgpack.decode(data, type=SeriesList)


def read_group(read_blob: BlobReader, entry: GroupEntry) -> Group:
    series = read_series_list(read_blob, entry)
    header_data = read_chunks(read_blob, split_digests(entry.header_digests))
    header = msgpack.decode(header_data, type=GroupHeader)
    beginnings, starts, ends, negative_counts = (
        unpack_integers(array, entry.series_count)
        for array in (series.beginnings, series.starts, header.ends, header.negative_counts)
    )
    ids, static_values = series.ids, series.static_values
    return Group(
        entry.key, ids, static_values, beginnings, starts, ends, negative_counts, header.blocks
    )


def read_group_block(read_blob: BlobReader, group: Group, entry: BlockEntry) -> Block:
    return Block(
        read_chunks(read_blob, split_digests(entry.digests)), group.beginnings < entry.stop
    )


def list_group_blobs(entry: GroupEntry, blocks: Sequence[BlockEntry]) -> list[str]:
    digests = [entry.series_digests, entry.header_digests, *(block.digests for block in blocks)]
    return split_digests(b"".join(digests))
