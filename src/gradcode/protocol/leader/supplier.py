"""The terms of the lanes that the leader computes itself.

Each shard is added to a running sum, so the memory does not grow with the number of shards. The
verifier computes a shard again if the recomputer's cache has dropped it when the key is drawn.
"""

from dataclasses import dataclass, field
from functools import partial

import numpy as np

from gradcode.compression.packing import pack_integers
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.routes import Routes
from gradcode.protocol.messages import Term
from gradcode.protocol.parts import IntegerArray, add_shards
from gradcode.schema.task import FloatArray
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import ShardFailure


@dataclass(eq=False)
class LaneSum:
    totals: list[IntegerArray]  # By slice.
    added_shards: set[int] = field(default_factory=set)
    is_adding: bool = False


class Supplier:
    def __init__(self, attempt: Attempt, routes: Routes) -> None:
        self._attempt, self._routes = attempt, routes
        self._sums: dict[int, LaneSum] = {}  # By lane. A supplied lane never loses a bundle.
        self._sent: set[tuple[int, int, int]] = set()  # Lanes, slices and epochs.
        self.shard_metadata: dict[int, bytes] = {}

    def advance(self, weights: FloatArray) -> tuple[int, ShardFailure] | None:
        """Return a shard that has no gradient, if any. weights are those of the parent."""
        attempt, routes, recomputer = self._attempt, self._routes, self._attempt.services.recomputer
        free_count = recomputer.max_retained_count
        for lane in [x for x in routes.lanes if x.is_supplied and routes.missing[x.index]]:
            if lane.index not in self._sums:
                lengths = map(attempt.job.layout.get_length, attempt.slices)
                self._sums[lane.index] = LaneSum([np.zeros(n, np.int32) for n in lengths])
            item, gradients = self._sums[lane.index], {}
            shards = sorted(set(lane.list_shards()) - item.added_shards)
            if not shards:
                self._send_terms(lane.index, item)
            for shard in shards[:free_count]:
                free_count -= 1
                if results := recomputer.get_results(attempt.plan.context, [shard], weights):
                    if isinstance(result := results[shard], ShardFailure):
                        return shard, result
                    gradients[shard] = result.quantized
                    self.shard_metadata[shard] = result.quantized.metadata
            if gradients and not item.is_adding:
                self._add_gradients(item, gradients)
        return None

    def discard_sums(self) -> None:
        self._sums = {}

    def _add_gradients(self, item: LaneSum, gradients: dict[int, QuantizedShard]) -> None:
        attempt, item.is_adding = self._attempt, True

        def add_slices() -> None:
            for total, segments in zip(item.totals, attempt.slices, strict=True):
                total += add_shards(attempt.job.layout, list(gradients.values()), segments)

        def finish_adding(_: None) -> None:
            item.added_shards.update(gradients)
            item.is_adding = False
            attempt.record_progress()

        attempt.environment.submit("check", add_slices, finish_adding)

    def _send_terms(self, lane: int, item: LaneSum) -> None:
        """A further bundle can change a total while it is packed, but also ends that epoch."""
        environment = self._attempt.environment
        for index in sorted(self._routes.missing[lane]):
            route = self._routes.routes[index]
            if (key := (lane, index, route.epoch)) not in self._sent:
                self._sent.add(key)
                header = Term(self._attempt.step_id, index, route.epoch, (lane,))
                send = partial(environment.send, route.owner, header)
                environment.submit("check", partial(pack_integers, item.totals[index]), send)
