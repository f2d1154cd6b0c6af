"""The integers of one shard, stored in one byte each where they fit."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode.compression.layout import Layout
from gradcode.schema.task import FloatArray


class WideSegment(NamedTuple):
    offset: int  # In the padded vector.
    values: NDArray[np.int16]


@dataclass(frozen=True, eq=False)
class QuantizedShard:
    stored_values: NDArray  # int16, or int8 and undefined within wide_segments.
    # The sum of squares of values, per segment. See Quantizer.mark_zero_shard for -0.0.
    energies: FloatArray
    wide_segments: Mapping[int, WideSegment] = field(default_factory=dict, kw_only=True)
    metadata: bytes = field(default=b"", kw_only=True)  # See schema.gradient_metadata.

    @property
    def length(self) -> int:
        return len(self.stored_values)

    @property
    def values(self) -> NDArray[np.int16]:
        """All values. This is a new array if they are stored as int8."""
        if self.stored_values.dtype != np.int8:
            return self.stored_values
        return self.sample_values(1)

    def sample_values(self, stride: int) -> NDArray[np.int16]:
        """Return a copy of values[::stride]."""
        sample = self.stored_values[::stride].astype(np.int16)
        for offset, values in self.wide_segments.values():
            part = values[-offset % stride :: stride]
            sample[-(-offset // stride) :][: len(part)] = part
        return sample

    def gather_segments(self, layout: Layout, segments: Sequence[int]) -> NDArray:
        """Return the values of segments back to back, as int8 or int16."""
        wide, stored = self.wide_segments, self.stored_values
        if not any(index in wide for index in segments):
            return layout.gather_segments(stored, segments)
        return np.concatenate(
            [wide[i].values if i in wide else layout.gather_segments(stored, [i]) for i in segments]
        )


class SliceStream(NamedTuple):
    """A request for a shard's slices as soon as their integers are final.

    on_slice(shard, index) is called at most once for each slice, on any thread, roughly in the
    order of slices, and must not block. It may keep shard, and gather the segments of the slices
    that were announced with it. A slice that overflows is not announced. The computation can still
    fail or be cancelled after a call.
    """

    slices: Sequence[range]  # They partition the segments. A run of adjacent slices is faster.
    on_slice: Callable[[QuantizedShard, int], object]
