"""The executors of a coordinator, whose own slices precede those of the other owners."""

from collections.abc import Callable, Mapping
from functools import partial
from itertools import count
from queue import PriorityQueue
from typing import Any

from gradcode.common.parallel import get_thread_count
from gradcode.nodes.runtime import Network, NodeEnvironment, Result
from gradcode.pki.credentials import Credentials
from gradcode.protocol.environment import Executor

PRIORITIES: dict[Executor, int] = {"optimizer": 0, "deferred_optimizer": 1}
# The priority, a sequence number, the function and its callback.
QueuedTask = tuple[int, int, Callable[[], Any], Callable[[Any], None]]


class CoordinatorEnvironment(NodeEnvironment):
    """The executors of PRIORITIES share one thread for each core.

    So deferred tasks can use all cores, and delay another by at most the time of one of them.
    """

    def __init__(
        self, credentials: Credentials, network: Network, thread_counts: Mapping[Executor, int]
    ) -> None:
        super().__init__(credentials, network, {**thread_counts, "optimizer": get_thread_count()})
        self._queued_tasks: PriorityQueue[QueuedTask] = PriorityQueue()
        self._sequence_numbers = count()

    def submit(
        self,
        executor: Executor,
        function: Callable[[], Result],
        callback: Callable[[Result], None],
    ) -> None:
        if executor not in PRIORITIES:
            super().submit(executor, function, callback)
        elif not self.failure.done():
            rank = PRIORITIES[executor], next(self._sequence_numbers)
            self._queued_tasks.put((*rank, function, callback))
            super().submit("optimizer", self._run_next_task, lambda finish: finish())

    def _run_next_task(self) -> Callable[[], None]:
        _, _, function, callback = self._queued_tasks.get_nowait()
        return partial(callback, function())

    def close(self) -> None:
        super().close()
        self._queued_tasks = PriorityQueue()  # The tasks refer to gigabytes of state.
