"""Digests of a dataset, by which a resume notices that its content has changed."""

import logging
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import fields, is_dataclass
from itertools import islice
from types import SimpleNamespace
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils.data import Dataset

from gradcode.common.hashing import compute_digest, compute_object_digest
from gradcode.errors import find_store_error
from gradcode.tasks.pytorch.batches import BatchSource, list_tensors
from gradcode.tasks.pytorch.inspection import read_values
from gradcode.tasks.pytorch.manifest import ValidationIdentity
from gradcode.tasks.pytorch.model import FlatModel
from gradcode.tasks.pytorch.numerics import OperatorPolicy, compute_tensor_digest
from gradcode.tasks.pytorch.parquet import ParquetDataset
from gradcode.tasks.pytorch.read_timeout import ReadTimeout, limit_read_time
from gradcode.tasks.pytorch.source import PACKAGE_PREFIX
from gradcode.tasks.pytorch.uninitialized import MAX_DIGESTED_BYTES

logger = logging.getLogger("gradcode.data")
READ_TIMEOUT_SECONDS = 60.0  # For one sample, or one call of __getitems__.
MAX_VISITED_COUNT = 500_000  # Of objects. Bounds the time for long lists and cyclic references.
MAX_DEPTH = 8
MAX_SETTING_COUNT = 16  # A module's container of so few numbers may hold a time or a CPU count.
MAX_READ_SAMPLE_COUNT, MAX_READ_BYTES, READ_BATCH_SIZE = 4096, 256 << 20, 256
# A scan stops once its projected time exceeds the timeout, but not before this fraction of that.
MIN_SCAN_FRACTION = 0.05
NUMBER_TYPES = (int, float, np.number)
SCALAR_TYPES = (*NUMBER_TYPES, str)

BatchCallback = Callable[[list[int], Any], object]  # Gets the indices and the collated samples.


def _iterate_digests(value: Any, depth: int) -> Iterator[str]:
    """Yield one item for each object. A single number may be a time, and a string a path."""
    if isinstance(value, torch.Tensor):
        is_plain = value.is_cpu and not (value.is_nested or value.is_quantized)
        is_small = is_plain and value.numel() * value.itemsize <= MAX_DIGESTED_BYTES
        yield compute_tensor_digest(value) if is_small else ""
    elif isinstance(value, np.ndarray):
        has_numbers = not value.dtype.hasobject and value.dtype.kind not in "SU"
        is_small = has_numbers and value.nbytes <= MAX_DIGESTED_BYTES
        yield compute_digest(value.tobytes()) if is_small else ""
    else:
        items = _list_items(value, depth) if depth < MAX_DEPTH else []
        is_sequence = isinstance(value, list | tuple)
        numbers = [item for item in items if isinstance(item, NUMBER_TYPES)] if is_sequence else []
        yield compute_digest(repr(numbers).encode()) if numbers else ""
        for item in items:
            if not isinstance(item, SCALAR_TYPES):
                yield from _iterate_digests(item, depth + 1)


def _list_items(value: Any, depth: int) -> list[Any]:
    if isinstance(value, list | tuple):
        return list(value)
    if isinstance(value, dict):
        return list(value.values())
    if type(value).__module__.partition(".")[0] == "pandas" and hasattr(value, "iloc"):
        columns = [value] if value.ndim == 1 else [column for _, column in value.items()]
        return [column.to_numpy() for column in columns]
    if is_dataclass(type(value)) and not hasattr(value, "__dict__"):
        return [getattr(value, field.name, None) for field in fields(value)]
    is_map_style = hasattr(type(value), "__len__") and hasattr(type(value), "__getitem__")
    is_shipped = type(value).__module__.startswith(PACKAGE_PREFIX)
    has_samples = is_map_style or is_shipped or is_dataclass(type(value))
    has_samples &= not isinstance(value, torch.nn.Module)  # Such as nn.Sequential.
    is_dataset = depth == 0 or has_samples or isinstance(value, Dataset | SimpleNamespace)
    return list(getattr(value, "__dict__", {}).values()) if is_dataset else []


def _compute_sample_digest(source: BatchSource, policy: OperatorPolicy) -> str | None:
    """Return a digest of evenly spaced samples as the model gets them."""
    if (sample_count := source.count_samples()) is None:
        return None  # The manifest has the digest of a history.
    count = min(sample_count, MAX_READ_SAMPLE_COUNT)
    indices = [index * sample_count // count for index in range(count)]
    batch_count, byte_count = -(-count // READ_BATCH_SIZE), 0
    digests: list[str] = []
    for start in range(batch_count):
        tensors = list_tensors(source.read_batch(indices[start::batch_count], start, policy))
        digests += map(compute_tensor_digest, tensors)
        byte_count += sum(tensor.numel() * tensor.itemsize for tensor in tensors)
        if byte_count >= MAX_READ_BYTES:
            break
    return compute_object_digest(digests)


def _compute_scan_digest(
    source: BatchSource, policy: OperatorPolicy, timeout: float, on_batch: BatchCallback
) -> str | None:
    """Return a digest of all samples, or None if their reads take longer than timeout.

    The process may be paused, so this omits the longest read and projects from the median read.
    """
    sample_count = source.count_samples() or 0
    starts = range(0, sample_count, READ_BATCH_SIZE)

    def digest_batch(index: int) -> list[str]:
        indices = list(range(starts[index], min(starts[index] + READ_BATCH_SIZE, sample_count)))
        on_batch(indices, batch := source.read_batch(indices, starts[index], policy))
        return list_memory_digests(batch)

    if isinstance(source.dataset, ParquetDataset):
        reader = source.dataset.reader
        return _chain_digests(
            lambda index: [reader.compute_block_digest(index)], reader.block_count, timeout
        )
    return _chain_digests(digest_batch, len(starts), timeout) if starts else None


def _chain_digests(read: Callable[[int], list[str]], count: int, timeout: float) -> str | None:
    if not timeout:
        return None
    digest, elapsed, max_duration, slow_read_count = "", 0.0, 0.0, 0
    for index in range(count):
        fraction = MIN_SCAN_FRACTION if 2 * slow_read_count > index else 1
        if elapsed - max_duration > fraction * timeout:
            return None
        started_at = time.monotonic()
        digest = compute_object_digest([digest, *read(index)])
        duration = time.monotonic() - started_at
        elapsed, max_duration = elapsed + duration, max(max_duration, duration)
        slow_read_count += duration * count > timeout
    return digest


def list_memory_digests(value: Any) -> list[str]:
    """Return a digest of each array and list of numbers in value. This calls none of its code."""
    return list(filter(None, islice(_iterate_digests(value, 0), MAX_VISITED_COUNT)))


def compute_dataset_digest(dataset: Any) -> str:
    """Return a digest of the samples in memory."""
    return compute_object_digest(list_memory_digests(dataset))


def compute_constant_digest(model: FlatModel, source: BatchSource, package: str) -> str:
    """Return a digest of the arrays of the sampler, the model, the loss and package's modules."""
    digests = list_memory_digests(source.cumulative_weights)
    model_paths = read_values(model, [], package=None).keys()
    for path, value in read_values(model, [], package=package).items():
        items = list(value.values()) if isinstance(value, dict) else value
        is_pandas = type(value).__module__.partition(".")[0] == "pandas"
        has_only_numbers = isinstance(items, list | tuple) and all(
            isinstance(item, NUMBER_TYPES) for item in items
        )
        if has_only_numbers and len(items) <= MAX_SETTING_COUNT and path not in model_paths:
            continue
        if is_pandas or has_only_numbers or isinstance(value, torch.Tensor | np.ndarray):
            digests += list_memory_digests(items)
    return compute_object_digest(sorted(digests))


def has_preallocated_cache(dataset: Any, initial_digests: list[str]) -> bool:
    """Return whether reads have overwritten an array that had initial_digests before them."""
    digests = list_memory_digests(dataset)
    return len(digests) == len(initial_digests) and digests != initial_digests


class SampleDigests(NamedTuple):
    sample_count: int | None
    spaced: str | None  # Of evenly spaced samples.
    scan: str | None  # Of all samples.

    def contradicts(self, earlier: "SampleDigests") -> bool:
        return (
            self.sample_count != earlier.sample_count
            or earlier.spaced not in (None, self.spaced)
            or (None not in (self.scan, earlier.scan) and self.scan != earlier.scan)
        )


@contextmanager
def _read_dataset(skips_errors: bool) -> Iterator[None]:
    """A job fails only if it draws a sample that raises, so a submission omits such a digest."""
    try:
        with limit_read_time(READ_TIMEOUT_SECONDS):
            yield
    except (Exception, SystemExit) as error:
        if not skips_errors or find_store_error(error):
            raise
        if isinstance(error, ReadTimeout):
            logger.warning("The dataset's digest is incomplete: %s.", error)


def compute_sample_digests(
    source: BatchSource,
    policy: OperatorPolicy,
    scan_timeout: float,
    on_batch: BatchCallback = lambda *_: None,
    skips_errors: bool = True,
) -> SampleDigests:
    spaced = scan = None
    with _read_dataset(skips_errors):
        spaced = _compute_sample_digest(source, policy)
        scan = _compute_scan_digest(source, policy, scan_timeout, on_batch)
    return SampleDigests(source.count_samples(), spaced, scan)


def identify_validation(
    source: BatchSource,
    policy: OperatorPolicy,
    scan_timeout: float,
    skips_errors: bool = True,
    batches: Iterator[tuple[Any, int]] | None = None,
) -> ValidationIdentity:
    """Digest the batches of a validation; of a stream, only its first samples.

    batches replaces source.iterate_batches(policy).
    """
    scan, sample_count = None, source.count_samples()
    if isinstance(source.dataset, ParquetDataset):
        with _read_dataset(skips_errors):
            scan = _compute_scan_digest(source, policy, scan_timeout, lambda *_: None)
        versions = source.dataset.reader.list_file_versions()
        return ValidationIdentity(None, scan, source.describe_files(), versions)
    batch_count = -(-(sample_count or MAX_READ_SAMPLE_COUNT) // source.batch_size)
    batches = batches or source.iterate_batches(policy)
    with _read_dataset(skips_errors):
        scan = _chain_digests(
            lambda _: list_memory_digests(next(batches, [None])[0]), batch_count, scan_timeout
        )
    return ValidationIdentity(sample_count, scan)
