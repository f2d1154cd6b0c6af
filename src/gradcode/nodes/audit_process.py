"""A child process that computes shards for a coordinator, and the parent's end of it.

The parent sends a request, and answers the child's reads until the result arrives. The weights and
the result's arrays are in shared memory.
"""

import os
import pickle
import sys
import threading
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gradcode._native.arrays import CACHE_LINE_SIZE, allocate_array
from gradcode.common.memory_files import create_memory_file
from gradcode.common.model_process import map_memory, start_model_process
from gradcode.errors import GradcodeError
from gradcode.nodes.fork_server import (
    SINGLE_THREAD_BLAS,
    exit_with_parent,
)
from gradcode.nodes.probe import ProbeResult, compute_probe, describe_difference
from gradcode.nodes.runtime import configure_allocator, trim_heap
from gradcode.schema.job import JobSpec
from gradcode.schema.task import BlobReader, FloatArray, Task
from gradcode.training.shard import JobResources, ShardFailure, ShardResult

START_TIMEOUT_SECONDS = 600.0
MIN_REPLY_TIMEOUT_SECONDS, REPLY_TIMEOUT_FACTOR = 5.0, 5  # The factor is of the probe's time.
NICENESS = 19  # Audits are off the critical path.
MAX_OOM_SCORE = "1000"  # The kernel kills such a process first when memory runs out.


@dataclass(frozen=True)
class JoinRequest:
    spec: JobSpec
    create_task: Callable[[JobSpec, BlobReader], Task]
    probe_scales: FloatArray
    uses_parent_batches: bool


class AuditProcess:
    """For one thread at a time. The child ends with the thread that creates this object."""

    def __init__(
        self, weights_descriptor: int, result_size: int, readers: Mapping[str, Callable[..., Any]]
    ) -> None:
        """readers holds the functions "read_blob" and "load_batch", which the child calls."""
        self._readers = readers
        self._timeout = START_TIMEOUT_SECONDS
        self._connection, child_end = Pipe()
        with child_end, open(create_memory_file("audit result"), "r+b") as file:
            file.truncate(result_size)
            self._result_memory = map_memory(file.fileno())
            descriptors = (child_end.fileno(), weights_descriptor, file.fileno())
            self.process = start_model_process(__name__, descriptors, SINGLE_THREAD_BLAS)

    def run_join_test(self, request: JoinRequest, digest: str, checks: Mapping[str, str]) -> None:
        """Load the job in the child. Raise unless its probe has this digest and these checks."""
        probe: ProbeResult = self._call_child(request)
        name = "quantized gradient digest"
        expected, actual = {**checks, name: digest}, {**probe.checks, name: probe.digest}
        if difference := describe_difference(expected, actual):
            raise GradcodeError(difference)
        self._timeout = max(MIN_REPLY_TIMEOUT_SECONDS, REPLY_TIMEOUT_FACTOR * probe.seconds)

    def compute_shard(
        self, weights_offset: int, version: int, shard: int, scales: FloatArray
    ) -> ShardResult | ShardFailure:
        data, ranges = self._call_child((weights_offset, version, shard, scales))
        memory = allocate_array(ranges[-1].stop if ranges else 0, np.uint8)
        np.copyto(memory, self._result_memory[: len(memory)])
        return pickle.loads(data, buffers=[memory[part] for part in ranges])

    def stop(self) -> None:
        """Any thread may call this. It does not wait."""
        self.process.kill()
        threading.Thread(target=self.process.wait, daemon=True).start()

    def _call_child(self, request: object) -> Any:
        connection = self._connection
        connection.send(request)
        while connection.poll(self._timeout):
            reader_name, value = connection.recv()
            if reader_name is None:
                return value
            reply = b""  # The child then reports a failed shard.
            with suppress(Exception):
                # Unlike connection.send, this does not move PyTorch tensors to shared memory.
                reply = pickle.dumps(self._readers[reader_name](*value))
            connection.send_bytes(reply)
        raise TimeoutError(f"no reply within {self._timeout:.1f} s")


def _export_result(result: object, memory: NDArray[np.uint8]) -> tuple[bytes, list[slice]]:
    """Return the pickle of result, and the ranges of memory that hold its out-of-band buffers."""
    ranges: list[slice] = []

    def store_buffer(buffer: pickle.PickleBuffer) -> bool:
        """Return True for a buffer that does not fit, and therefore stays in the pickle."""
        data, start = np.frombuffer(buffer.raw(), np.uint8), ranges[-1].stop if ranges else 0
        start += -start % CACHE_LINE_SIZE
        if start + len(data) > len(memory):
            return True
        ranges.append(slice(start, start + len(data)))
        memory[ranges[-1]] = data
        return False

    return pickle.dumps(result, 5, buffer_callback=store_buffer), ranges


def serve_parent(connection: Connection, weights_descriptor: int, result_descriptor: int) -> None:
    lock = threading.Lock()

    def call_parent(reader_name: str, *arguments: object) -> Any:
        with lock:
            connection.send((reader_name, arguments))
            if not (reply := connection.recv_bytes()):
                raise OSError(f"{reader_name}{arguments} has failed in the parent process")
        return pickle.loads(reply)

    request: JoinRequest = connection.recv()
    task = request.create_task(request.spec, partial(call_parent, "read_blob"))
    if request.uses_parent_batches:
        task.load_batch = partial(call_parent, "load_batch")  # type: ignore[method-assign]
    job = JobResources(request.spec, task)
    probe = compute_probe(job, task.create_weights(), request.probe_scales)
    trim_heap()
    connection.send((None, probe))
    map_weights = cache(partial(map_memory, weights_descriptor, 4 * job.layout.parameter_count))
    result_memory = map_memory(result_descriptor)
    while True:
        offset, *arguments = connection.recv()
        result = job.compute_shard(map_weights(offset).view(np.float32), *arguments)
        connection.send((None, _export_result(result, result_memory)))
        del result  # The next shard reuses its memory.


def main() -> None:
    connection_descriptor, *memory_descriptors, parent_pid = map(int, sys.argv[1:])
    exit_with_parent(parent_pid)
    os.nice(NICENESS)
    with suppress(OSError):  # A container may mount /proc read-only.
        Path("/proc/self/oom_score_adj").write_text(MAX_OOM_SCORE)
    configure_allocator()
    with suppress(EOFError, ConnectionError, KeyboardInterrupt):
        serve_parent(Connection(connection_descriptor), *memory_descriptors)


if __name__ == "__main__":
    main()
