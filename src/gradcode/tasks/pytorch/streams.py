"""Reads the shards of an IterableDataset that has the skip method of Hugging Face's."""

from collections.abc import Iterator
from copy import deepcopy
from dataclasses import dataclass
from itertools import islice
from typing import Any

from gradcode.errors import InputError
from gradcode.schema.job_rules import JOB_REVISION, get_job_rules

CACHED_VERSION_COUNT = 3  # A shard's check reads it again after the next shard has been prefetched.


def check_stream(dataset: Any) -> None:
    if not hasattr(dataset, "skip"):
        raise InputError(
            f"the dataset is a {type(dataset).__name__}, an IterableDataset that cannot be "
            "positioned; use gradcode.torch.ParquetDataset or a map-style dataset, or add the "
            "method skip(n) of datasets.IterableDataset"
        )


@dataclass
class _Cursor:
    iterator: Iterator[Any]
    position: int


class StreamReader:
    """A split repeats when it ends. A read that continues the shard's last one needs no skip."""

    def __init__(self, dataset: Any, revision: int = JOB_REVISION) -> None:
        self._dataset, self._is_split = dataset, get_job_rules(revision).splits_streams
        self._cursors: dict[int, _Cursor] = {}  # By shard.
        self._lengths: dict[int, int] = {}  # By split, once a read has reached its end.
        self._samples: dict[tuple[int, int], list[Any]] = {}  # By version and shard.

    def read_shard(self, version: int, shard: int, sample_counts: list[int]) -> list[Any]:
        if (version, shard) not in self._samples:
            self._samples = {
                key: samples
                for key, samples in self._samples.items()
                if abs(version - key[0]) < CACHED_VERSION_COUNT
            }
            self._samples[version, shard] = self._read_samples(version, shard, sample_counts)
        return deepcopy(self._samples[version, shard])  # A collate function may modify them.

    def _read_samples(self, version: int, shard: int, sample_counts: list[int]) -> list[Any]:
        """The shards of a split take turns in it. From revision 6 the whole stream is one."""
        split_count = 1
        if self._is_split:
            shard_count = len(sample_counts)
            split_count = min(getattr(self._dataset, "num_shards", shard_count), shard_count)
        turn, index = divmod(shard, split_count)
        counts = sample_counts[index::split_count]
        split = self._dataset.shard(split_count, index) if self._is_split else self._dataset
        start = max(version - 1, 0) * sum(counts) + sum(counts[:turn])
        samples: list[Any] = []
        while missing_count := counts[turn] - len(samples):
            position = start + len(samples)
            position %= self._lengths.get(index, position + 1)
            cursor = self._cursors.pop(shard, None)  # A failed read must not leave it.
            is_continued = cursor is not None and cursor.position <= position
            if cursor is None or not is_continued:
                cursor = _Cursor(iter(split.skip(position) if position else split), position)
            gap = sum(1 for _ in islice(cursor.iterator, position - cursor.position))
            has_ended = cursor.position + gap < position
            part = [] if has_ended else list(islice(cursor.iterator, missing_count))
            samples += part
            if len(part) == missing_count:
                self._cursors[shard] = _Cursor(cursor.iterator, position + missing_count)
            elif part or (is_continued and index not in self._lengths):
                self._lengths[index] = cursor.position + gap + len(part)
            elif index in self._lengths or not (length := sum(1 for _ in split)):
                raise InputError("the IterableDataset is empty, or changes its length")
            else:
                self._lengths[index] = length
        return samples
