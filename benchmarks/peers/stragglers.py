"""The slow_compute and slow_reply faults of gradcode's fault files, for one rank of a peer."""

import math
import random
import statistics
import time
from collections import deque

from .step_log import WARMUP_STEPS

STRAGGLER_FRACTION = 0.02
STRAGGLER_FACTOR = 5
STRAGGLER_KINDS = ("slow_compute", "slow_reply")


def count_stragglers(worker_count: int) -> int:
    return math.ceil(STRAGGLER_FRACTION * worker_count)


class Straggler:
    """Delays this rank in the steps for which it is drawn. Every step has a new draw.

    slow_compute sleeps after each layer's gradient, not once at the end, so the allreduce of one
    layer still overlaps with the next. It multiplies the thread's CPU time, which leaves out the
    time that gloo's threads take from it.

    slow_reply multiplies the time from the finished gradient to the end of its allreduce. That
    time is measured in the warm-up, which has no faults, since later it includes other delays.
    """

    def __init__(self, kind: str | None, rank: int, world_size: int) -> None:
        self._kind, self._rank, self._world_size = kind, rank, world_size
        self._gradient_seconds: deque[float] = deque(maxlen=15)
        self._reply_seconds: list[float] = []

    def start_step(self, version: int) -> None:
        ranks = range(self._world_size)
        drawn = random.Random(version).sample(ranks, count_stragglers(self._world_size))
        is_warm = len(self._reply_seconds) == WARMUP_STEPS
        self._fault = self._kind if is_warm and self._rank in drawn else None
        self._start_time = self._layer_start_time = time.thread_time()

    def finish_layer(self, is_last: bool) -> None:
        """Call when a layer's gradient is computed, before it is sent."""
        now = time.thread_time()
        if self._fault == "slow_compute":
            time.sleep((STRAGGLER_FACTOR - 1) * (now - self._layer_start_time))
        self._layer_start_time = now
        if is_last:
            self._gradient_seconds.append(now - self._start_time)
            self._reply_start_time = time.monotonic()
            if self._fault == "slow_reply":
                time.sleep((STRAGGLER_FACTOR - 1) * statistics.median(self._reply_seconds))

    def finish_reply(self) -> None:
        """Call when the allreduce has ended."""
        if len(self._reply_seconds) < WARMUP_STEPS:
            self._reply_seconds.append(time.monotonic() - self._reply_start_time)

    def get_gradient_seconds(self) -> float:
        """Return the median CPU time of the recent gradients."""
        return statistics.median(self._gradient_seconds)
