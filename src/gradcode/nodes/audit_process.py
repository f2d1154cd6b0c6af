"""Computes a coordinator's audits of a small model in child processes.

Audit threads compete with the leader's event loop for the interpreter lock, which slows every
phase of a short step (journal/small-steps.md). A child is only an accelerator: whatever it cannot
compute, the calling thread computes itself.
"""

import logging
import mmap
import os
import subprocess
import sys
import threading
import weakref
from contextlib import suppress
from multiprocessing.connection import Connection, Pipe

import msgspec
import numpy as np
from numpy.typing import NDArray

from gradcode._native.arrays import allocate_array
from gradcode.common.parallel import get_thread_count, is_limited_to_one_thread
from gradcode.compression.layout import Layout
from gradcode.data.blobs import has_remote_dataset
from gradcode.nodes.fork_server import SINGLE_THREAD_BLAS, exit_with_parent
from gradcode.nodes.probe import RELEASE_DIGEST
from gradcode.nodes.runtime import configure_allocator
from gradcode.schema.job import JobSpec
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.tasks.forecaster import ForecastTask
from gradcode.tasks.registry import create_task
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import JobResources, ShardFailure, ShardResult

logger = logging.getLogger(__name__)
MIN_THREAD_COUNT = 4
MAX_PARAMETER_COUNT = 1 << 23  # Each child holds its own copy of the weights.
WARMUP_SHARD_COUNT = 2  # For each thread, so that a single dispute starts no process.
REPLY_TIMEOUT_SECONDS = 5.0
NICENESS = 19  # Audits are off the critical path.


def map_vectors(descriptor: int, layout: Layout) -> tuple[FloatArray, NDArray[np.int16]]:
    """Return the weights and the quantized values that a parent and its child share."""
    values_size = 2 * layout.padded_length
    os.ftruncate(descriptor, values_size + 4 * layout.parameter_count)
    memory = np.frombuffer(mmap.mmap(descriptor, 0), np.uint8)
    return memory[values_size:].view(np.float32), memory[:values_size].view(np.int16)


class AuditProcess:
    """The parent's end, for one thread. The child ends with this object or with that thread."""

    def __init__(self, job: JobResources, read_blob: BlobReader) -> None:
        self._spec, self._read_blob = job.spec, read_blob
        self._is_ready = False
        self._connection, child_end = Pipe()
        with child_end, open(os.memfd_create("audit"), "rb") as memory:
            descriptors = (child_end.fileno(), memory.fileno())
            self._weights, self._values = map_vectors(memory.fileno(), job.layout)
            self.process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__, *map(str, (*descriptors, os.getpid()))],
                stdin=subprocess.DEVNULL,
                env=os.environ | SINGLE_THREAD_BLAS,
                pass_fds=descriptors,
            )
        weakref.finalize(self, _stop_process, self.process)

    def compute_shard(
        self, weights: FloatArray, version: int, shard: int, scales: FloatArray
    ) -> ShardResult | None:
        """Return None while the child starts, or if the shard fails. Raise if the child fails."""
        connection = self._connection
        if not self._is_ready:
            if not connection.poll():
                return None
            if connection.recv() != RELEASE_DIGEST:
                raise OSError("the installed release differs from the running one")
            connection.send_bytes(msgspec.msgpack.encode(self._spec))
            self._is_ready = True
        np.copyto(self._weights, weights)
        connection.send((version, shard, scales))
        while connection.poll(REPLY_TIMEOUT_SECONDS):
            match connection.recv():
                case str(digest):
                    connection.send_bytes(self._read_blob(digest))
                case (energies, loss):
                    values = allocate_array(len(self._values), np.int16)
                    np.copyto(values, self._values)
                    return ShardResult(QuantizedShard(values, energies), loss)
                case _:
                    return None
        raise TimeoutError(f"no reply within {REPLY_TIMEOUT_SECONDS} s")


def _stop_process(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()


class AuditThreadState(threading.local):
    shard_count = 0
    child: AuditProcess | None = None


class OffloadingJobResources(JobResources):
    """Gives each audit thread a child process. A thread whose child fails gets no other."""

    def __init__(self, spec: JobSpec, read_blob: BlobReader) -> None:
        super().__init__(spec, create_task(spec, read_blob))
        self._read_blob = read_blob
        self.thread_state = AuditThreadState()

    def compute_shard(
        self, weights: FloatArray, version: int, shard: int, scales: FloatArray
    ) -> ShardResult | ShardFailure:
        state = self.thread_state
        state.shard_count += is_limited_to_one_thread()
        try:
            # A new interpreter builds only the built-in class, not a subclass of this process.
            if state.shard_count == WARMUP_SHARD_COUNT and type(self.task) is ForecastTask:
                state.child = AuditProcess(self, self._read_blob)
            if state.child and (
                result := state.child.compute_shard(weights, version, shard, scales)
            ):
                return result
        except Exception as error:  # Of the child or of read_blob, which fails again below.
            logger.warning("an audit thread continues without its process: %s", repr(error))
            state.child = None
        return super().compute_shard(weights, version, shard, scales)


def create_coordinator_resources(spec: JobSpec, read_blob: BlobReader) -> JobResources:
    # Each child would import PyTorch, or download a remote dataset into a cache of its own.
    if (
        get_thread_count() >= MIN_THREAD_COUNT
        and spec.inputs.parameter_count <= MAX_PARAMETER_COUNT
        and spec.config.model.factory is None
        and not has_remote_dataset(spec.inputs)
    ):
        return OffloadingJobResources(spec, read_blob)
    return JobResources(spec, create_task(spec, read_blob))


def serve_parent(connection: Connection, memory_descriptor: int) -> None:
    lock = threading.Lock()

    def read_blob(digest: str) -> bytes:
        with lock:
            connection.send(digest)
            return connection.recv_bytes()

    connection.send(RELEASE_DIGEST)
    spec = msgspec.msgpack.decode(connection.recv_bytes(), type=JobSpec)
    request = connection.recv()  # It precedes the reply to any read_blob.
    job = JobResources(spec, create_task(spec, read_blob))
    weights, values = map_vectors(memory_descriptor, job.layout)
    while True:
        result = job.compute_shard(weights, *request)
        if isinstance(result, ShardResult):
            np.copyto(values, result.quantized.values)
            connection.send((result.quantized.energies, result.loss))
        else:
            connection.send(None)
        request = connection.recv()


def main() -> None:
    connection_descriptor, memory_descriptor, parent_pid = map(int, sys.argv[1:])
    exit_with_parent(parent_pid)
    os.nice(NICENESS)
    configure_allocator()
    with suppress(EOFError, ConnectionError, KeyboardInterrupt):
        serve_parent(Connection(connection_descriptor), memory_descriptor)


if __name__ == "__main__":
    main()
