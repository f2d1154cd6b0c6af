"""The task process: runs the code of one PyTorch job for its parent, tasks.task_process.

The job's code runs on the main thread, as in the trial. Other threads read windows of the history.
"""

import pickle
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from queue import SimpleQueue
from typing import Any

import numpy as np

from gradcode.common.hashing import compute_parallel_digest
from gradcode.common.model_process import map_memory
from gradcode.common.parallel import (
    cancel_on,
    get_cancellation,
    raise_if_cancelled,
    set_thread_count,
)
from gradcode.errors import GradcodeError
from gradcode.nodes.fork_server import exit_with_parent
from gradcode.nodes.probe import describe_difference
from gradcode.nodes.runtime import configure_allocator, trim_heap
from gradcode.redaction import redact_log_records
from gradcode.release import VERSION
from gradcode.schema.gradient_metadata import GradientMetadata
from gradcode.schema.job import JobSpec
from gradcode.tasks.machine import DATASET_PROPERTY, PACKAGES_PROPERTY, describe_imported_packages
from gradcode.tasks.task_channel import Channel
from gradcode.tasks.task_process import FIRST_GRADIENT_CHECK, SHARED_VECTOR_COUNT
from gradcode.training.shard import MAX_PREFETCHED_COUNT


class TaskServer:
    def __init__(self, connection: Connection, memory_descriptor: int) -> None:
        self._channel = Channel(connection, self._handle_request)
        vectors = map_memory(memory_descriptor).view(np.float32).reshape(SHARED_VECTOR_COUNT, -1)
        self._weights, self._gradient, self._evaluated_weights = vectors
        self._main_thread_calls: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self._request = threading.local()
        self._batches: dict[tuple[int, int], Any] = {}  # By version and shard.

    def serve_parent(self) -> None:
        threading.Thread(target=self._channel.receive_messages, daemon=True).start()
        while True:
            self._main_thread_calls.get()()

    def _handle_request(self, name: str, thread_count: int, *arguments: Any) -> Any:
        self._request.thread_count = thread_count
        return getattr(self, name)(*arguments)

    def _call_on_main_thread(self, function: Callable[[], Any]) -> Any:
        result: Future[Any] = Future()
        cancellation, thread_count = get_cancellation(), self._request.thread_count

        def call_function() -> None:
            set_thread_count(thread_count)
            try:
                with cancel_on(cancellation):
                    raise_if_cancelled()
                    result.set_result(function())
            except BaseException as error:
                result.set_exception(error)

        self._main_thread_calls.put(call_function)
        return result.result()

    def _call_parent(self, name: str, *arguments: object) -> Any:
        return self._channel.start_call(name, *arguments)[1].result()

    def load_task(
        self, spec: JobSpec, release: str, expected: dict[str, str]
    ) -> tuple[dict[str, str], dict[str, str], dict[str, str]]:
        """Return the platform, the machine and the checks that a later process gets as expected."""
        if release != VERSION:
            raise GradcodeError(f"this node runs {release}, but {VERSION} is installed; restart it")

        def create_task() -> Any:
            from gradcode.tasks.pytorch.inputs import TorchTask

            read_blob = partial(self._call_parent, "read_blob")
            return TorchTask(spec, read_blob, self._call_on_main_thread)

        self._task = task = self._call_on_main_thread(create_task)
        platform, machine = task.describe_platform(), task.describe_machine()
        actual = platform | machine | describe_imported_packages()
        del actual[PACKAGES_PROPERTY]  # It includes packages that the job does not use.
        if task.has_unreproducible_dataset():
            del actual[DATASET_PROPERTY]
        if FIRST_GRADIENT_CHECK in expected:
            gradient = np.empty_like(self._gradient)
            task.compute_gradient(task.create_weights(), task.load_batch(1, 0), gradient)
            actual[FIRST_GRADIENT_CHECK] = compute_parallel_digest(gradient.data)
        # A factory may skip an import in a later process, for example after it has cached a file.
        if difference := describe_difference(expected, expected | actual):
            raise GradcodeError(f"the model's process was restarted, and {difference}")
        trim_heap()
        return platform, machine, actual

    def load_batch(self, version: int, shard: int) -> None:
        self._batches[version, shard] = self._task.load_batch(version, shard)
        for key in list(self._batches)[: -MAX_PREFETCHED_COUNT - 1]:
            self._batches.pop(key, None)

    def encode_batch(self, version: int, shard: int) -> bytes:
        return pickle.dumps(self._task.load_batch(version, shard))

    def compute_gradient(self, version: int, shard: int) -> tuple[float, GradientMetadata]:
        batch = self._batches.pop((version, shard), None) or self._task.load_batch(version, shard)
        loss = self._task.compute_gradient(self._weights, batch, self._gradient)
        return loss, self._task.get_gradient_metadata()

    def evaluate_weights(self) -> dict[str, float]:
        return self._task.evaluate(self._evaluated_weights)

    def evaluate_previous_model(self) -> dict[str, float]:
        return self._task.evaluate_previous_model()

    def export_weights(self, output_directory: Path | None) -> None:
        self._task.export(self._evaluated_weights, output_directory)


def main() -> None:
    connection_descriptor, memory_descriptor, parent_pid = map(int, sys.argv[1:])
    exit_with_parent(parent_pid)
    configure_allocator()
    redact_log_records()
    TaskServer(Connection(connection_descriptor), memory_descriptor).serve_parent()


if __name__ == "__main__":
    main()
