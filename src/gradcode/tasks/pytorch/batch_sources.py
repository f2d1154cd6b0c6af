"""Selects the BatchSource of a dataset, and has those of datasets without random access."""

from collections.abc import Callable, Iterator
from copy import deepcopy
from functools import cached_property, partial
from itertools import count, islice
from typing import Any

import numpy as np
import pyarrow as pa
from torch.utils import data

from gradcode.common.hashing import compute_object_digest, derive_seed
from gradcode.errors import InputError
from gradcode.schema.job import JobSpec
from gradcode.tasks.pytorch.batches import (
    BatchSource,
    PartCollator,
    collate_by_default,
    list_tensors,
    unwrap_loader,
)
from gradcode.tasks.pytorch.interface import Training
from gradcode.tasks.pytorch.numerics import (
    OperatorPolicy,
    compute_reproducibly,
    compute_tensor_digest,
)
from gradcode.tasks.pytorch.parquet import ParquetDataset
from gradcode.tasks.pytorch.streams import StreamReader, check_stream

STREAM_TRIAL_SIZE = 256  # The first samples of a stream, from which the trial draws.


class ParquetSource(BatchSource):
    def _adopt_loader(self, loader: data.DataLoader) -> None:
        super()._adopt_loader(loader)
        if self.dataset is not loader.dataset or self.cumulative_weights is not None:
            raise InputError("a ParquetDataset is read by row group, so it takes no sampler")

    def count_samples(self) -> None:
        return None

    def describe_files(self) -> dict[str, str]:
        return {"Parquet footer digest": self.dataset.reader.digest}

    def _collate_rows(self, rows: Any, seed: int, policy: OperatorPolicy) -> Any:
        with compute_reproducibly(seed, policy):
            return self.dataset.collate_rows(rows, self.collate_fn)

    def read_batch(self, indices: list[int], seed: int, policy: OperatorPolicy) -> Any:
        return self._collate_rows(self.dataset.reader.read_trial_rows(indices), seed, policy)

    def _read_samples(self, indices: list[int]) -> None:
        return None  # So open_samples calls read_batch.

    def read_shard(
        self, spec: JobSpec, version: int, shard: int, policy: OperatorPolicy, call_job_code: Any
    ) -> Any:
        sample_count = spec.get_sample_count(shard)
        rows = self.dataset.reader.read_shard(spec.config.seed, version, shard, sample_count)
        seed = derive_seed("batch", spec.config.seed, version, shard)
        return call_job_code(self._collate_rows, rows, seed, policy)

    def open_shard(
        self,
        spec: JobSpec,
        version: int,
        shard: int,
        extra_count: int,
        policy: OperatorPolicy,
        call_job_code: Any,
    ) -> PartCollator:
        reader = self.dataset.reader
        rows = reader.read_shard(spec.config.seed, version, shard, spec.get_sample_count(shard))
        if extra_count:
            extra_rows = reader.read_trial_rows([*range(extra_count)])
            rows = pa.concat_tables([rows, extra_rows], promote_options="default")
        return lambda part, seed: self._collate_rows(rows[part], seed, policy)

    def iterate_batches(self, policy: OperatorPolicy) -> Iterator[tuple[Any, int]]:
        for index, rows in enumerate(self.dataset.reader.iterate_rows(self.batch_size)):
            yield self._collate_rows(rows, index, policy), len(rows)


class StreamSource(BatchSource):
    def __init__(
        self, dataset: Any, collate_fn: Callable[..., Any] | None, field: str, revision: int
    ) -> None:
        super().__init__(dataset, collate_fn, field)
        self._create_reader = partial(StreamReader, self.dataset, revision)
        self._reader = self._create_reader()

    def _check_dataset(self, dataset: Any) -> None:
        if self._field == "dataset":
            check_stream(dataset)

    def count_samples(self) -> None:
        return None

    def _collate_samples(
        self, read: Callable[[], list[Any]], seed: int, policy: OperatorPolicy
    ) -> Any:
        with compute_reproducibly(seed, policy):
            return (self.collate_fn or collate_by_default)(read())

    @cached_property
    def _trial_samples(self) -> list[Any]:
        with compute_reproducibly(0, OperatorPolicy()):
            return self._create_reader().read_shard(1, 0, [STREAM_TRIAL_SIZE])

    def read_batch(self, indices: list[int], seed: int, policy: OperatorPolicy) -> Any:
        return self._collate_samples(partial(self._read_samples, indices), seed, policy)

    def draw_indices(self, sample_count: int, seed: int) -> list[int]:
        return (np.random.PCG64(seed).random_raw(sample_count) % STREAM_TRIAL_SIZE).tolist()

    def _read_samples(self, indices: list[int]) -> list[Any]:
        return [deepcopy(self._trial_samples[index]) for index in indices]

    def describe_files(self) -> dict[str, str]:
        """Also raise InputError if a sample depends on a seed, or on the iteration's start."""
        digests, policy = [], OperatorPolicy()
        for versions in ([1, 2], [2]):
            reader = self._create_reader()
            with compute_reproducibly(len(versions), policy):
                parts = [reader.read_shard(version, 0, [16, 16]) for version in versions]
            tensors = list_tensors(self._collate_samples(parts[-1].copy, 0, policy))
            digests.append(compute_object_digest([*map(compute_tensor_digest, tensors)]))
        if digests[0] != digests[1]:
            raise InputError(
                "the IterableDataset gives other samples after skip than in one iteration; seed "
                "its shuffle, and move random augmentation to a collate_fn"
            )
        return {"stream digest": digests[0]}

    def read_shard(
        self, spec: JobSpec, version: int, shard: int, policy: OperatorPolicy, call_job_code: Any
    ) -> Any:
        read = partial(self._read_shard_samples, spec, version, shard)
        seed = derive_seed("batch", spec.config.seed, version, shard)
        return call_job_code(self._collate_samples, read, seed, policy)

    def _read_shard_samples(self, spec: JobSpec, version: int, shard: int) -> list[Any]:
        counts = [spec.get_sample_count(index) for index in range(spec.shard_count)]
        return self._reader.read_shard(version, shard, counts)

    def open_shard(
        self,
        spec: JobSpec,
        version: int,
        shard: int,
        extra_count: int,
        policy: OperatorPolicy,
        call_job_code: Any,
    ) -> PartCollator:
        def read_samples() -> list[Any]:
            with compute_reproducibly(0, policy):
                samples = self._read_shard_samples(spec, version, shard)
            return samples + self._read_samples([*range(extra_count)])

        return self._create_collator(call_job_code(read_samples), policy)

    def iterate_batches(self, policy: OperatorPolicy) -> Iterator[tuple[Any, int]]:
        iterator = None
        for index in count():
            with compute_reproducibly(index, policy):
                iterator = iterator or iter(self.dataset)
                if not (samples := list(islice(iterator, self.batch_size))):
                    return
                batch = (self.collate_fn or collate_by_default)(samples)
            yield batch, len(samples)


def _open_source(
    dataset: Any, collate_fn: Callable[..., Any] | None, field: str, revision: int
) -> BatchSource:
    if isinstance(samples := unwrap_loader(dataset), ParquetDataset):
        return ParquetSource(dataset, collate_fn, field)
    if isinstance(samples, data.IterableDataset):
        return StreamSource(dataset, collate_fn, field, revision)
    return BatchSource(dataset, collate_fn, field)


def open_batch_sources(training: Training, revision: int) -> tuple[BatchSource, BatchSource | None]:
    """Return the sources for training and for validation."""
    source = _open_source(training.dataset, training.collate_fn, "dataset", revision)
    if training.validation is None:
        return source, None
    # The collate function of the training loader may augment, and a loader has its own.
    is_loader = isinstance(training.validation, data.DataLoader)
    collate_fn = training.collate_fn if is_loader else source.collate_fn
    return source, _open_source(training.validation, collate_fn, "validation dataset", revision)
