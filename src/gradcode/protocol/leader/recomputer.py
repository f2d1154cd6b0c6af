"""The coordinator's own computation of the shards of one attempt."""

from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

from gradcode.protocol.environment import Executor, LeaderEnvironment
from gradcode.protocol.timing import LatencyTracker
from gradcode.schema.task import FloatArray
from gradcode.training.shard import JobResources, ShardFailure, ShardResult

Results = dict[int, ShardResult | ShardFailure]
MAX_CACHED_BYTES = 1 << 30
# Larger models compute one shard at a time on all cores, which bounds the memory.
MAX_CONCURRENT_VECTOR_BYTES = 64 << 20

# The last audits of a long step start at its first cut, when the first workers' cores become idle.
DEFERRED_SHARDS_PER_THREAD = 2


class AuditCapacity:
    """How many shards the coordinator can recompute and keep while a step is collected."""

    def __init__(self, environment: LeaderEnvironment, job: JobResources) -> None:
        vector_bytes = 2 * job.layout.padded_length
        is_concurrent = vector_bytes <= MAX_CONCURRENT_VECTOR_BYTES
        self.executor: Executor = "audit" if is_concurrent else "gradient"
        self.max_cached_count = MAX_CACHED_BYTES // vector_bytes
        self.shard_seconds = LatencyTracker(32, initial_seconds=0.0)
        self._concurrency = environment.audit_thread_count if is_concurrent else 1

    def count_shards(self, step_seconds: float, worker_shard_seconds: float) -> int:
        self.shard_seconds.refresh()
        seconds = self.shard_seconds.median or worker_shard_seconds
        return min(int(self._concurrency * step_seconds / seconds), self.max_cached_count)

    def count_early_shards(self, shard_count: int) -> int:
        """Return how many of shard_count audits start with the plan."""
        limit = DEFERRED_SHARDS_PER_THREAD * self._concurrency
        return max(shard_count - limit, min(shard_count, limit))


@dataclass(eq=False)
class Request:
    results: Results
    missing: set[int]
    callback: Callable[[Results | None], None]


class Recomputer:
    def __init__(
        self,
        environment: LeaderEnvironment,
        job: JobResources,
        capacity: AuditCapacity,
        version: int,
        parent_id: str,
        scales: FloatArray,
        weights: FloatArray | None,
    ) -> None:
        """Without weights, the parent must be a saved version, which is restored on demand."""
        self._environment, self._job, self._capacity = environment, job, capacity
        self._version, self._parent_id, self._scales = version, parent_id, scales
        self._weights = weights
        self._cache: Results = {}
        self._requests: deque[Request] = deque()
        self._running: set[int] = set()
        self._is_loading = self._is_retired = False
        self.computed_shards: set[int] = set()

    def prefetch(self, shards: Iterable[int]) -> None:
        """Start the shards that fit the cache."""
        for shard in shards:
            if len(self._cache) + len(self._running) < self._capacity.max_cached_count:
                self._start_shard(shard)

    def has_started(self, shard: int) -> bool:
        """Return whether a request for shard would start no computation."""
        return shard in self._cache or shard in self._running

    def request(self, shards: Iterable[int], callback: Callable[[Results | None], None]) -> None:
        """callback gets None if the parent cannot be restored."""
        shards = list(shards)
        results = {shard: self._cache[shard] for shard in shards if shard in self._cache}
        self._requests.append(Request(results, set(shards) - results.keys(), callback))
        self._serve_requests()

    def retire(self, keeps_weights: bool) -> None:
        """Free the memory of a step that needs no more than a late dispute."""
        self._is_retired, self._cache = True, {}
        if not keeps_weights and not self._requests:
            self._weights = None

    def _serve_requests(self) -> None:
        # A callback may make another request.
        while request := next((item for item in self._requests if not item.missing), None):
            self._requests.remove(request)
            request.callback(request.results)
        if self._weights is not None:
            for request in self._requests:
                for shard in sorted(request.missing):
                    self._start_shard(shard)
        elif self._requests and not self._is_loading:
            self._is_loading = True
            self._environment.load_weights(self._version - 1, self._parent_id, self._accept_weights)

    def _accept_weights(self, weights: FloatArray | None) -> None:
        self._weights, self._is_loading = weights, False
        while weights is None and self._requests:
            self._requests.popleft().callback(None)
        self._serve_requests()

    def _start_shard(self, shard: int) -> None:
        if not self.has_started(shard) and self._weights is not None:
            self._running.add(shard)
            compute = partial(self._compute_shard, self._weights, shard)
            self._environment.submit(self._capacity.executor, compute, partial(self._accept, shard))

    def _compute_shard(
        self, weights: FloatArray, shard: int
    ) -> tuple[ShardResult | ShardFailure, float] | None:
        if self._is_retired and not self._requests:
            return None
        started_at = self._environment.get_time()
        result = self._job.compute_shard(weights, self._version, shard, self._scales)
        return result, self._environment.get_time() - started_at

    def _accept(self, shard: int, outcome: tuple[ShardResult | ShardFailure, float] | None) -> None:
        self._running.remove(shard)
        if outcome is not None:
            result, seconds = outcome
            if isinstance(result, ShardResult):
                self.computed_shards.add(shard)
                self._capacity.shard_seconds.add_sample(seconds)
                if len(self._cache) < self._capacity.max_cached_count and not self._is_retired:
                    self._cache[shard] = result
            for request in self._requests:
                if shard in request.missing:
                    request.missing.remove(shard)
                    request.results[shard] = result
        self._serve_requests()
