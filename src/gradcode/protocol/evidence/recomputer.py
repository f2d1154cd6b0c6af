"""The leader's own computation of shards, and of the weights that a late dispute needs."""

from collections.abc import Iterable
from functools import partial
from typing import Literal

import numpy as np

from gradcode.protocol.environment import Executor, LeaderEnvironment
from gradcode.protocol.health.lateness import RollingMedian
from gradcode.protocol.messages import StepContext
from gradcode.schema.job import JobSpec
from gradcode.schema.task import FloatArray
from gradcode.training.chain import Checkpoint
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import JobResources, ShardFailure, ShardResult

Results = dict[int, ShardResult | ShardFailure]
Key = tuple[str, bytes, int, bool]  # The parent_id, the scales, the shard and is_repetition.
MAX_CACHED_BYTES = 1 << 30
# Larger models compute one shard at a time on all cores, which bounds the memory.
MAX_CONCURRENT_VECTOR_BYTES = 64 << 20
MAX_RETAINED_WEIGHT_BYTES, MAX_RETAINED_VERSION_COUNT = 128 << 20, 5
RETRY_SECONDS = 1.0
# Below this share of the shards, the leader's audits would not shorten a step.
MIN_TRUSTED_FRACTION = 0.25


def has_concurrent_audits(job: JobResources) -> bool:
    return 2 * job.layout.padded_length <= MAX_CONCURRENT_VECTOR_BYTES


def select_trusted_shards(spec: JobSpec, capacity: int) -> set[int]:
    """Return the shards that the leader recomputes for speed, given how many it can."""
    coding = spec.config.coding
    saves_work = coding.signer_count > spec.contributor_count + 1
    if not (coding.trusted_audits and saves_work):
        return set()
    if capacity < MIN_TRUSTED_FRACTION * spec.shard_count:
        return set()
    return set(sorted(range(spec.shard_count), key=lambda s: s % spec.shards_per_group)[:capacity])


class Recomputer:
    """Callers repeat get_results until it succeeds. The first to ask gets a free thread."""

    def __init__(self, environment: LeaderEnvironment, job: JobResources) -> None:
        self._environment, self._job = environment, job
        self._executor: Executor = "audit" if has_concurrent_audits(job) else "gradient"
        self._thread_count = environment.audit_thread_count if has_concurrent_audits(job) else 1
        self._max_cached_count = MAX_CACHED_BYTES // (2 * job.layout.padded_length)
        self.max_retained_count = max(self._max_cached_count, 1)  # That a caller keeps requesting.
        self._shard_seconds = RollingMedian(32, 0.0)
        self._cache: dict[Key, ShardResult | ShardFailure] = {}
        self._running: set[Key] = set()
        self._requested: set[Key] = set()  # Since the last sweep.
        self._retry_at = 0.0
        self.outage: str | None = None  # Why the last batch could not be read.
        self.computed_count = 0

    def count_shards(self, step_seconds: float, worker_shard_seconds: float) -> int:
        """Return how many shards can be recomputed and kept while a step is collected."""
        count = int(step_seconds / self.estimate_shard_interval(worker_shard_seconds))
        return min(count, self._max_cached_count)

    def estimate_shard_interval(self, worker_shard_seconds: float) -> float:
        """Return the seconds between two results while every thread is busy."""
        return (self._shard_seconds.seconds or worker_shard_seconds) / self._thread_count

    def get_results(
        self,
        context: StepContext,
        shards: Iterable[int],
        weights: FloatArray,
        is_repetition: bool = False,
    ) -> Results | None:
        """Return the results of all of shards, or None and start what is missing.

        With is_repetition, they are those of a second computation.
        """
        results, is_complete = {}, True
        for shard in shards:
            self._requested.add(key := (context.parent_id, context.scales, shard, is_repetition))
            if key in self._cache:
                results[shard] = self._cache[key]
                continue
            is_complete = False
            has_room = len(self._running) < self._thread_count and key not in self._running
            if has_room and self._environment.get_time() >= self._retry_at:
                self._running.add(key)
                compute = partial(self._compute_shard, context, shard, weights)
                self._environment.submit(self._executor, compute, partial(self._accept, key))
        return results if is_complete else None

    def find_shards(
        self, context: StepContext, shards: Iterable[int]
    ) -> list[QuantizedShard] | None:
        """Return the gradients of shards if all of them are cached. This starts nothing."""
        results = [self._cache.get((context.parent_id, context.scales, s, False)) for s in shards]
        gradients = [result.quantized for result in results if isinstance(result, ShardResult)]
        return gradients if len(gradients) == len(results) else None

    def sweep_results(self, live_parent_ids: set[str]) -> None:
        """Drop what nobody has requested since the last sweep, unless it may be reused."""
        if not self._requested:
            self.outage = None
        for key in [key for key in self._cache if key not in self._requested]:
            if key[0] not in live_parent_ids or len(self._cache) > self._max_cached_count:
                del self._cache[key]
        self._requested = set()

    def _compute_shard(
        self, context: StepContext, shard: int, weights: FloatArray
    ) -> tuple[ShardResult | ShardFailure, float]:
        started_at, scales = self._environment.get_time(), np.frombuffer(context.scales, np.float32)
        result = self._job.compute_shard(weights, context.version, shard, scales)
        now = self._environment.get_time()
        return result, now - started_at

    def _accept(self, key: Key, outcome: tuple[ShardResult | ShardFailure, float]) -> None:
        self._running.remove(key)
        result, seconds = outcome
        if isinstance(result, ShardFailure) and result.kind == "unavailable":
            self.outage = result.detail
            self._retry_at = self._environment.get_time() + RETRY_SECONDS
            return
        self.outage, self._cache[key] = None, result
        if isinstance(result, ShardResult):
            self.computed_count += 1
            self._shard_seconds.add_sample(seconds)


class WeightSource:
    """The weights of saved versions: the last few from memory, and older ones from the log."""

    def __init__(self, environment: LeaderEnvironment, saved: Checkpoint) -> None:
        self._environment = environment
        count = MAX_RETAINED_WEIGHT_BYTES // saved.state.weights.nbytes
        self._retained_count = min(max(count, 1), MAX_RETAINED_VERSION_COUNT)
        self._recent: dict[int, tuple[str, FloatArray]] = {}  # By version.
        self._pinned: dict[str, FloatArray | Literal[False] | None] = {}
        self._requested: set[str] = set()  # Since the last sweep.
        self.add_version(saved)

    def add_version(self, saved: Checkpoint) -> None:
        self._recent[saved.state.version] = (saved.weights_id, saved.state.weights)
        self._recent.pop(saved.state.version - self._retained_count, None)

    def find_weights(self, context: StepContext) -> FloatArray | Literal[False] | None:
        """Return the parent of context, None while it is restored, or False if it was not saved."""
        version, parent_id = context.version - 1, context.parent_id
        self._requested.add(parent_id)
        if parent_id not in self._pinned and version in self._recent:
            weights_id, weights = self._recent[version]
            self._pinned[parent_id] = weights if weights_id == parent_id else False
        elif parent_id not in self._pinned:
            self._pinned[parent_id] = None
            self._environment.load_weights(version, parent_id, partial(self._accept, parent_id))
        return self._pinned[parent_id]

    def sweep_weights(self) -> None:
        self._pinned = {k: v for k, v in self._pinned.items() if k in self._requested or v is None}
        self._requested = set()

    def _accept(self, parent_id: str, weights: FloatArray | None) -> None:
        self._pinned[parent_id] = False if weights is None else weights
