"""The parent's end of the process that runs the code of one PyTorch job.

That code shares no module, generator, thread or exit with its parent or with another job
(journal/bugs/pytorch/y1-nodes-keep-modules-of-earlier-jobs.md). The parent reads every blob for it.
"""

import os
import pickle
import signal
import socket
import subprocess
import threading
import time
import weakref
from collections.abc import Callable
from concurrent.futures import Future, wait
from contextlib import suppress
from copy import copy
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np

from gradcode.common.hashing import compute_parallel_digest
from gradcode.common.memory_files import create_memory_file
from gradcode.common.model_process import map_memory, start_model_process
from gradcode.common.parallel import get_cancellation, get_thread_count, raise_if_cancelled
from gradcode.errors import GradcodeError
from gradcode.release import VERSION
from gradcode.schema.gradient_metadata import GradientMetadata
from gradcode.schema.job import JobSpec
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.tasks.pytorch.manifest import read_initial_weights, read_manifest
from gradcode.tasks.task_channel import Channel, ChannelClosed

SERVER_MODULE = "gradcode.nodes.task_server"
FIRST_GRADIENT_CHECK = "unquantized gradient digest"
# The shared memory holds the weights of a gradient, the gradient, and the weights of other calls.
SHARED_VECTOR_COUNT = 3
POLL_SECONDS = 0.01
# After the larger of these, a cancelled call's process is killed. The factor is of the slowest call
# of the same method, so that a slow dataset or store does not cost a restart for each hedge.
CANCELLATION_TIMEOUT_SECONDS, CANCELLATION_TIMEOUT_FACTOR = 10.0, 5
MAX_CALL_ATTEMPTS = 2  # The first process may have been killed, or have exited in another call.
EVALUATION_METHODS = ("evaluate_weights", "evaluate_previous_model", "export_weights")


class TaskProcess:
    def __init__(self, memory_descriptor: int, read_blob: BlobReader) -> None:
        self._socket, child_socket = socket.socketpair()
        connection = Connection(os.dup(self._socket.fileno()))
        self.channel = Channel(connection, lambda _, digest: bytes(read_blob(digest)))
        self.load: Future[Any] | None = None  # The result of TaskServer.load_task.
        self._max_call_seconds: dict[str, float] = {}  # By method.
        self._process: Future[subprocess.Popen[bytes]] = Future()
        with child_socket:
            descriptors = (child_socket.fileno(), memory_descriptor)
            threading.Thread(target=self._run_process, args=descriptors, daemon=True).start()
            self._process.result()

    def _run_process(self, *descriptors: int) -> None:
        """The kernel kills the child when the thread that started it ends."""
        try:
            process = start_model_process(SERVER_MODULE, descriptors, process_group=0)
        except Exception as error:
            self._process.set_exception(error)
            return
        self._process.set_result(process)
        receiver = threading.Thread(target=self.channel.receive_messages, daemon=True)
        receiver.start()
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        self.kill_group()
        process.wait()
        with self._socket:
            self._socket.shutdown(socket.SHUT_RDWR)
        receiver.join()
        self.channel.close()

    def get_exit_status(self) -> int | None:
        return self._process.result().returncode

    def kill_group(self) -> None:
        """Kill the child and the processes that it has started. This does not wait."""
        if self.get_exit_status() is None:
            with suppress(ProcessLookupError):
                os.killpg(self._process.result().pid, signal.SIGKILL)

    def call_method(self, name: str, *arguments: object) -> Any:
        """Call a method of TaskServer. It no longer uses the shared memory when this returns."""
        started_at, max_seconds = time.monotonic(), self._max_call_seconds.get(name, 0.0)
        timeout = max(CANCELLATION_TIMEOUT_SECONDS, CANCELLATION_TIMEOUT_FACTOR * max_seconds)
        call_id, reply = self.channel.start_call(name, get_thread_count(), *arguments)
        while not wait([reply], POLL_SECONDS).done:
            if get_cancellation().is_set():
                self.channel.cancel_call(call_id)
                if not wait([reply], timeout).done:
                    self.kill_group()
        self._max_call_seconds[name] = max(max_seconds, time.monotonic() - started_at)
        return reply.result()


@dataclass(frozen=True)
class EncodedBatch:
    """Unpickles as the batch, so the node that forwards it imports none of its classes."""

    data: bytes

    def __reduce__(self) -> tuple[Callable[[bytes], Any], tuple[bytes]]:
        return pickle.loads, (self.data,)


class ProcessTask:
    """Implements schema.task.Task. The process starts on demand, and ends with this object."""

    def __init__(self, spec: JobSpec, read_blob: BlobReader) -> None:
        self._spec, self._read_blob = spec, read_blob
        self._descriptor = create_memory_file("task vectors")
        weakref.finalize(self, os.close, self._descriptor).atexit = False
        os.ftruncate(self._descriptor, SHARED_VECTOR_COUNT * 4 * spec.inputs.parameter_count)
        vectors = map_memory(self._descriptor).view(np.float32).reshape(SHARED_VECTOR_COUNT, -1)
        self._weights, self._gradient, self._evaluated_weights = vectors
        self._gradient_lock, self._evaluation_lock = threading.Lock(), threading.Lock()
        self._process_lock = threading.Lock()
        self._process: TaskProcess | None = None
        self._closed = threading.Event()
        self._last_gradient = threading.local()
        self._checks: dict[str, str] = {}  # A restarted process must match these.
        self._evaluation_task: ProcessTask | None = None  # See isolate_evaluation.
        self._isolation_lock = threading.Lock()

    def close(self) -> None:
        """Kill the process, so that pending and later calls raise. This does not wait."""
        self._closed.set()
        self.kill_process()
        with self._isolation_lock:
            if self._evaluation_task:
                self._evaluation_task.close()

    @property
    def has_evaluation_process(self) -> bool:
        return self._evaluation_task is not None

    def isolate_evaluation(self) -> bool:
        """Restart a running evaluation in a process of its own, which later ones use too.

        Return has_evaluation_process. Other calls continue in a new process. This does not wait.
        """
        with self._isolation_lock:
            is_running = self._evaluation_lock.locked() and not self._closed.is_set()
            if is_running and not self._evaluation_task:
                task = ProcessTask(self._spec, self._read_blob)
                task._checks |= self._checks
                self._evaluation_task = task
                self.kill_process()
            return self.has_evaluation_process

    def kill_process(self) -> None:
        """Calls that are not cancelled continue in a new process. This does not wait."""
        with self._process_lock:
            if self._process:
                self._process.kill_group()

    def _start_load(self) -> tuple[TaskProcess, Future[Any]]:
        with self._process_lock:
            if self._closed.is_set():
                raise GradcodeError(f"job {self._spec.job_id} has ended")
            process = self._process
            if process is None or process.get_exit_status() is not None:
                process = self._process = TaskProcess(self._descriptor, self._read_blob)
                weakref.finalize(self, process.kill_group)
                # An exit runs this one first, so that no daemon thread replaces the process.
                weakref.finalize(self, self._closed.set)
            if process.load is None or (process.load.done() and process.load.exception()):
                arguments = (get_thread_count(), self._spec, VERSION, self._checks.copy())
                process.load = process.channel.start_call("load_task", *arguments)[1]
            return process, process.load

    def _call_process(self, name: str | None, *arguments: object) -> Any:
        """Return the result of a method of TaskServer, or for None that of its load_task."""
        for _ in range(MAX_CALL_ATTEMPTS):
            raise_if_cancelled()
            if name in EVALUATION_METHODS and (task := self._evaluation_task):
                np.copyto(task._evaluated_weights, self._evaluated_weights)
                return task._call_process(name, *arguments)
            process, load = self._start_load()
            while not wait([load], POLL_SECONDS).done:
                raise_if_cancelled()
            with suppress(ChannelClosed):
                if error := load.exception():
                    raise copy(error)  # A traceback in load would keep this object alive.
                platform, machine, checks = load.result()
                self._checks |= checks
                return process.call_method(name, *arguments) if name else (platform, machine)
        raise_if_cancelled()
        status = process.get_exit_status()
        raise GradcodeError(f"the process that runs the model exited with status {status}")

    def describe_platform(self) -> dict[str, str]:
        return self._call_process(None)[0]

    def describe_machine(self) -> dict[str, str]:
        return self._call_process(None)[1]

    def create_weights(self) -> FloatArray:
        manifest = read_manifest(self._spec.inputs, self._read_blob)
        return read_initial_weights(manifest, self._read_blob)

    def load_batch(self, version: int, shard: int) -> tuple[int, int]:
        """Return the key of the batch, which stays in the process."""
        self._call_process("load_batch", version, shard)
        return version, shard

    def encode_batch(self, version: int, shard: int) -> EncodedBatch:
        return EncodedBatch(self._call_process("encode_batch", version, shard))

    def compute_gradient(
        self, weights: FloatArray, batch: tuple[int, int], gradient: FloatArray
    ) -> float:
        with self._gradient_lock:
            np.copyto(self._weights, weights)
            loss, self._last_gradient.metadata = self._call_process("compute_gradient", *batch)
            np.copyto(gradient, self._gradient)
        if batch == (1, 0) and FIRST_GRADIENT_CHECK not in self._checks:
            self._checks[FIRST_GRADIENT_CHECK] = compute_parallel_digest(gradient.data)
        return loss

    def get_gradient_metadata(self) -> GradientMetadata:
        return self._last_gradient.metadata

    def evaluate(self, weights: FloatArray) -> dict[str, float]:
        with self._evaluation_lock:
            np.copyto(self._evaluated_weights, weights)
            return self._call_process("evaluate_weights")

    def evaluate_previous_model(self) -> dict[str, float]:
        with self._evaluation_lock:
            return self._call_process("evaluate_previous_model")

    def run_trial_export(self, output_directory: Path) -> None:
        self.export(self.create_weights(), None)

    def export(self, weights: FloatArray, output_directory: Path | None) -> None:
        with self._evaluation_lock:
            np.copyto(self._evaluated_weights, weights)
            self._call_process("export_weights", output_directory and output_directory.absolute())
