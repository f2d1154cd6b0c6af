"""Packs the oldest gradients of a worker with a very large model, to a third of their size."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode.common.parallel import limit_to_one_thread
from gradcode.compression.layout import Layout
from gradcode.compression.packing import pack_integers, unpack_integers
from gradcode.compression.quantized_shard import QuantizedShard
from gradcode.protocol.environment import Environment
from gradcode.training.shard import ShardResult
from gradcode.verification.fingerprint import ResidentShard, expand_key

# Seven gradients of 200M parameters, or one of 1B. A lower limit would save 0.14 GB for each at
# 200M, but packing adds about 10% to a shard's CPU time (journal/design/worker-memory.md).
MAX_UNPACKED_BYTES = 1500 << 20


@dataclass(frozen=True, eq=False)
class PackedShard(ResidentShard):
    """stored_values is empty."""

    layout: Layout = field(kw_only=True)
    segments: Sequence[bytes] = field(kw_only=True)  # In the format of pack_integers.

    @property
    def length(self) -> int:
        return self.layout.padded_length

    def sample_values(self, stride: int) -> NDArray[np.int16]:
        offsets, parts = self.layout.offsets.tolist(), []
        for index, offset in enumerate(offsets[:-1]):
            if (start := -offset % stride) < offsets[index + 1] - offset:
                parts.append(self.gather_segments(self.layout, [index])[start::stride].copy())
        return np.concatenate(parts)

    def gather_segments(self, layout: Layout, segments: Sequence[int]) -> NDArray:
        data = b"".join(self.segments[index] for index in segments)
        return unpack_integers(data, layout.get_length(segments)).astype(np.int16)

    def compute_fingerprints(self, key: bytes) -> NDArray[np.uint64]:
        table, fingerprints = self.layout.table, np.empty(len(self.segments), np.uint64)
        for index, data in enumerate(self.segments):
            rows = slice(index, index + 1)
            kernels.fingerprint_packed(table[rows], data, *expand_key(key), fingerprints[rows])
        return fingerprints


def pack_shard(layout: Layout, shard: QuantizedShard) -> PackedShard:
    indexes = range(layout.segment_count)
    with limit_to_one_thread():
        segments = [pack_integers(shard.gather_segments(layout, range(i, i + 1))) for i in indexes]
    empty = np.empty(0, np.int8)
    return PackedShard(
        empty, shard.energies, metadata=shard.metadata, layout=layout, segments=segments
    )


class ShardPacker:
    def __init__(self, environment: Environment, layout: Layout) -> None:
        self._environment, self._layout = environment, layout
        self._is_packing = False

    def limit_memory(self, step_results: Iterable[dict[int, ShardResult]]) -> None:
        """Replace results by packed ones, oldest first. Attempts may share a dictionary."""
        if self._is_packing:
            return
        step_results = list({id(results): results for results in step_results}.values())
        unpacked = [
            (results, shard, result)
            for results in step_results
            for shard, result in results.items()
            if not isinstance(result.quantized, ResidentShard)
        ]
        sizes = (result.quantized.stored_values.nbytes for _, _, result in unpacked)
        if sum(sizes) <= MAX_UNPACKED_BYTES:
            return
        results, shard, result = unpacked[0]

        def replace_result(packed: PackedShard) -> None:
            self._is_packing = False
            if shard in results:  # The worker may have dropped it meanwhile.
                results[shard] = replace(results[shard], quantized=packed)
            self.limit_memory(step_results)

        self._is_packing = True
        pack = partial(pack_shard, self._layout, result.quantized)
        self._environment.submit("update", pack, replace_result)
