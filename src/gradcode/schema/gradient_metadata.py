"""The exact values that accompany a quantized gradient (journal/design/gradient-metadata.md)."""

import struct
from collections.abc import Iterable
from functools import reduce
from math import fsum
from operator import or_
from typing import NamedTuple

from gradcode.schema.job import JobSpec

HEADER = struct.Struct("<dd")  # divisor and min_divisor. One usage bit for each tensor follows.
# A divisor outside this range counts as zero, so that no report gives a factor beyond float32.
MIN_DIVISOR_MAGNITUDE, MAX_DIVISOR_MAGNITUDE = 2.0**-80, 2.0**100
NEGLIGIBLE_DIVISOR = 2.0**-30  # Stands in for zero in a shard without targets.


class GradientMetadata(NamedTuple):
    """Of one shard or of a step. The loss's gradient is the step's total * batch_size / divisor."""

    divisor: float  # The sample count, for a mean over samples.
    min_divisor: float = 0.0  # Positive if the loss clamps its divisor.
    used_tensors: int = 0  # Bit i is set if MetadataFormat.tensors[i] has a gradient.

    @property
    def has_targets(self) -> bool:
        return abs(self.divisor) > NEGLIGIBLE_DIVISOR


class TrainedTensor(NamedTuple):
    region_index: int
    start: int  # In the flat weights.
    stop: int


def _list_trained_tensors(spec: JobSpec) -> list[TrainedTensor]:
    tensors, start = [], 0
    for index, region in enumerate(spec.inputs.regions):
        for row_count, row_length in region.shapes or [(1, region.size)]:
            stop = start + row_count * row_length
            if region.kind == "parameter":
                tensors.append(TrainedTensor(index, start, stop))
            start = stop
    return tensors


class MetadataFormat:
    """Encodes and adds the metadata of one job. It is empty without has_gradient_metadata."""

    def __init__(self, spec: JobSpec) -> None:
        self._batch_size = spec.batch_size
        self.tensors = _list_trained_tensors(spec) if spec.inputs.has_gradient_metadata else []
        self._flag_size = -(-len(self.tensors) // 8)
        self.size = HEADER.size + self._flag_size if self.tensors else 0

    def encode_metadata(self, metadata: GradientMetadata) -> bytes:
        flags = metadata.used_tensors.to_bytes(self._flag_size, "little")
        return HEADER.pack(metadata.divisor, metadata.min_divisor) + flags

    def decode_metadata(self, data: bytes) -> GradientMetadata:
        """Accept any data, because a worker's report is used before it is verified."""
        data = data[: self.size].ljust(self.size, b"\0")
        divisor, min_divisor = (
            value if MIN_DIVISOR_MAGNITUDE <= abs(value) <= MAX_DIVISOR_MAGNITUDE else 0.0
            for value in HEADER.unpack_from(data)
        )
        return GradientMetadata(divisor, min_divisor, int.from_bytes(data[HEADER.size :], "little"))

    def add_metadata(self, shard_metadata: Iterable[bytes]) -> bytes:
        """Return the metadata of a step. It does not depend on the order of its shards."""
        if not self.size:
            return b""
        divisors, min_divisors, flags = zip(*map(self.decode_metadata, shard_metadata), strict=True)
        total = GradientMetadata(fsum(divisors), max(min_divisors), reduce(or_, flags))
        return self.encode_metadata(total)

    def compute_gradient_factor(self, step_metadata: bytes) -> float:
        """Return the factor of a step's total, loss and error bound: 0 for a divisor of 0."""
        if not self.size:
            return 1.0
        divisor, min_divisor, _ = self.decode_metadata(step_metadata)
        divisor = max(divisor, min_divisor) if min_divisor > 0 else divisor
        return self._batch_size / divisor if divisor else 0.0

    def list_unused_tensors(self, step_metadata: bytes) -> set[int]:
        flags = self.decode_metadata(step_metadata).used_tensors if self.size else 0
        return {index for index in range(len(self.tensors)) if not flags >> index & 1}
