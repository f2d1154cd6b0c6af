"""The optimizer's moments, of which consecutive versions of a large model share one vector.

The vector holds the oldest version that is still referenced. A later version is a list of steps,
which are replayed on a few segments at a time (journal/design/shared-moments.md).
"""

import threading
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import groupby
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode._native.arrays import allocate_array
from gradcode.compression.layout import Layout
from gradcode.schema.task import FloatArray

# Segments per kernel call. Each call needs the GIL once, and room for its largest packed total.
TILE_SEGMENT_COUNT = 16

WordArray = NDArray[np.uint32]


class StateRange(NamedTuple):
    """The weights and the moments of some segments."""

    weights: FloatArray
    moments: WordArray


# Applies a step to segments of a source. The destination may be the source, or have no weights.
Replay = Callable[[range, StateRange, StateRange], None]


def split_tiles(segments: range) -> Iterator[range]:
    for start in range(0, len(segments), TILE_SEGMENT_COUNT):
        yield segments[start : start + TILE_SEGMENT_COUNT]


def get_word_range(layout: Layout, words: WordArray, segments: range) -> WordArray:
    """Return the part of all moments that belongs to segments. That of no words is empty."""
    factor, offsets = len(words) // layout.padded_length, layout.offsets
    return words[factor * offsets[segments.start] : factor * offsets[segments.stop]]


@dataclass(eq=False)
class _Node:
    """One version. parent and replay are None once the vector has no segment of an earlier one."""

    depth: int
    parent: "_Node | None"
    replay: Replay | None
    weak_weights: weakref.ref[FloatArray]
    weights: FloatArray | None = None  # Set once the vector advances to this version.

    def list_ancestors(self, depth: int = -1) -> list["_Node"]:
        """Return the nodes from depth, or else from the oldest, up to this one."""
        nodes = [self]
        while nodes[-1].depth > depth and (parent := nodes[-1].parent):
            nodes.append(parent)
        return nodes[::-1]


class _SharedVector:
    def __init__(self, layout: Layout, words: WordArray, root: _Node) -> None:
        self.layout, self.words = layout, words
        self.condition = threading.Condition()  # Guards the members below.
        self.handles: weakref.WeakSet[Moments] = weakref.WeakSet()
        self.target = root  # The version to which a segment advances before it is read.
        self.depths = np.zeros(layout.segment_count, np.int64)  # Of the version in each segment.
        self.is_locked = np.zeros(layout.segment_count, bool)

    def get_words(self, segments: range) -> WordArray:
        return get_word_range(self.layout, self.words, segments)

    def update_target(self) -> _Node:
        """Advance target to the newest common ancestor of the referenced versions."""
        with self.condition:
            paths = [handle.node.list_ancestors(self.target.depth) for handle in self.handles]
            for node, *others in reversed(list(zip(*paths, strict=False))):
                weights = node.weak_weights()
                if weights is not None and all(other is node for other in others):
                    node.weights, self.target = weights, node
                    break
            return self.target

    @contextmanager
    def advance_segments(self, segments: range) -> Iterator[_Node]:
        """Lock segments, bring them to the target in place, and yield that."""
        rows = slice(segments.start, segments.stop)
        with self.condition:
            self.condition.wait_for(lambda: not self.is_locked[rows].any())
            self.is_locked[rows], target = True, self.update_target()
            depths = self.depths[rows].tolist()
        try:
            start = segments.start
            for depth, run in groupby(depths):
                part = range(start, start := start + len(list(run)))
                if depth < 0:
                    raise RuntimeError(f"the moments of segments {part} are lost: a replay failed")
                self.depths[part.start : part.stop] = -1
                self.replay_steps(target.list_ancestors(depth), part, self.get_words(part))
                self.depths[part.start : part.stop] = target.depth
            yield target
        finally:
            with self.condition:
                self.is_locked[rows] = False
                oldest = target.list_ancestors(int(self.depths.min()))[0]
                oldest.parent = oldest.replay = None
                self.condition.notify_all()

    def replay_steps(self, nodes: list[_Node], segments: range, output: WordArray) -> None:
        """Write the moments of nodes[-1] to output. The vector holds those of nodes[0]."""
        weights = nodes[0].weights
        assert weights is not None
        weights = weights[self.layout.get_weight_slice(segments)]
        source = StateRange(weights, self.get_words(segments))
        scratch = allocate_array(len(weights) if len(nodes) > 2 else 0, np.float32)
        for node in nodes[1:]:
            assert node.replay is not None
            destination = StateRange(scratch[:0] if node is nodes[-1] else scratch, output)
            node.replay(segments, source, destination)
            source = destination


class Moments:
    """The moments of one version. They never change, and any thread may read them."""

    def __init__(self, vector: _SharedVector, node: _Node) -> None:
        self._vector, self.node = vector, node
        with vector.condition:
            vector.handles.add(self)

    @classmethod
    def from_words(cls, layout: Layout, weights: FloatArray, words: WordArray) -> "Moments":
        """Take ownership of words. weights are those of the same version."""
        root = _Node(0, None, None, weakref.ref(weights), weights)
        return cls(_SharedVector(layout, words, root), root)

    @property
    def nbytes(self) -> int:
        return self._vector.words.nbytes

    def create_child(self, weights: FloatArray, replay: Replay) -> "Moments":
        """Return the moments of the version with weights, which replay makes of this one."""
        node = _Node(self.node.depth + 1, self.node, replay, weakref.ref(weights))
        return Moments(self._vector, node)

    def count_replayed_steps(self) -> int:
        """Return how many steps each read must replay while the older versions are referenced."""
        return self.node.depth - self._vector.update_target().depth

    def has_obsolete_steps(self) -> bool:
        """Return whether apply_obsolete_steps would free memory."""
        return self.node.replay is not None and self._vector.update_target().replay is not None

    def apply_obsolete_steps(self) -> None:
        """Advance the whole vector past the versions that are no longer referenced."""
        for tile in split_tiles(range(self._vector.layout.segment_count)):
            with self._vector.advance_segments(tile):
                pass

    def read_range(self, segments: range) -> WordArray:
        """Return the words of segments, which are valid while this object is referenced."""
        vector = self._vector
        words = vector.get_words(segments)
        if self.node.replay is not None:
            with vector.advance_segments(segments) as target:
                if target is not self.node:
                    words = allocate_array(len(words), np.uint32)
                    vector.replay_steps(self.node.list_ancestors(target.depth), segments, words)
        return words

    def iterate_tiles(self) -> Iterator[memoryview]:
        """Yield a copy of all words, in order."""
        for tile in split_tiles(range(self._vector.layout.segment_count)):
            yield self.read_range(tile).copy().data.cast("B")
