"""Worker and relay processes around the faulty state machines."""

import asyncio
import signal
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Any

from msgspec.structs import replace

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.common.parallel import raise_if_cancelled
from gradcode.nodes.relay.node import Relay
from gradcode.nodes.worker.node import Worker
from gradcode.pki.credentials import Credentials
from gradcode.protocol.environment import Environment
from gradcode.protocol.manifests import SNAPSHOT_PIECE_SIZE
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX, Blob, Message
from gradcode.schema.job import JobSpec
from gradcode.schema.task import FloatArray, Task
from gradcode.tasks.registry import create_task
from gradcode.testing.channel import DirectoryChannel
from gradcode.testing.effects import Channel
from gradcode.testing.faults import FaultFile, Incompatible
from gradcode.testing.faulty_relay import FaultyRelayCore
from gradcode.testing.faulty_worker import FaultyWorkerCore
from gradcode.testing.victims import VictimDraw
from gradcode.training.shard import JobResources

CANCELLATION_POLL_SECONDS = 0.002


class LoopTimer:
    def call_later(self, seconds: float, callback: Callable[[], None]) -> None:
        asyncio.get_running_loop().call_later(seconds, callback)


class FaultyWorker(Worker, LoopTimer):
    """Implements effects.WorkerEffects for its own core."""

    def __init__(
        self,
        credentials: Credentials,
        faults: FaultFile,
        worker_names: Sequence[str],
        **worker_options: Any,
    ) -> None:
        super().__init__(credentials, **worker_options)
        self._faults, self._worker_names = faults, worker_names
        self.channel: Channel = DirectoryChannel(credentials.directory)

    def create_core(self, environment: Environment, job: JobResources) -> FaultyWorkerCore:
        name = self.credentials.identity.name
        return FaultyWorkerCore(
            environment, job, name, self.fetcher, self._faults, self._worker_names, self
        )

    def sleep(self, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        while (remaining := deadline - time.monotonic()) > 0:
            raise_if_cancelled()
            time.sleep(min(remaining, CANCELLATION_POLL_SECONDS))

    def reconnect(self) -> None:
        if (link := self._coordinators.leader) and (connection := link._connection):
            # The frames of this loop iteration are written first.
            asyncio.get_running_loop().call_soon(connection.close)

    def create_task(self, spec: JobSpec) -> Task:
        return create_task(spec, self._inputs.read_blob)

    async def _load_job(self, spec: JobSpec, probe_scales: Future[FloatArray]) -> None:
        await super()._load_job(spec, probe_scales)
        draw = VictimDraw(self._faults, "worker", self._worker_names)
        for index, fault in draw.faults.items():
            is_victim = self.credentials.identity.name in draw.list_victims(index, 0)
            if isinstance(fault, Incompatible) and is_victim and self._probe:
                digest = compute_digest(self._probe.digest.encode())
                self._probe = replace(self._probe, digest=digest)


class FaultyRelay(Relay, LoopTimer):
    def __init__(
        self,
        credentials: Credentials,
        faults: FaultFile,
        relay_names: Sequence[str],
        **relay_options: Any,
    ) -> None:
        super().__init__(credentials, **relay_options)
        self._faults, self._relay_names = faults, relay_names

    def create_core(self, spec: JobSpec) -> FaultyRelayCore:
        identity = self.credentials.identity
        name = identity.name + (HOSTED_RELAY_SUFFIX if identity.role == "worker" else "")
        arguments = (name, self._faults, self._relay_names, self)
        return FaultyRelayCore(self.environment, spec, self.list_workers, *arguments)

    def send_frame(self, name: str, message: Message, payload: Buffer) -> None:
        super().send_frame(name, message, payload)
        is_fatal = (
            isinstance(self._core, FaultyRelayCore) and self._core.behavior == "crash_in_download"
        )
        if is_fatal and isinstance(message, Blob) and len(payload) == SNAPSHOT_PIECE_SIZE:
            asyncio.get_running_loop().call_soon(signal.raise_signal, signal.SIGKILL)


def create_worker(
    credentials: Credentials,
    faults: FaultFile,
    worker_names: Sequence[str],
    **worker_options: Any,
) -> Worker:
    return FaultyWorker(credentials, faults, worker_names, **worker_options)


def create_relay(
    credentials: Credentials, faults: FaultFile, relay_names: Sequence[str], **relay_options: Any
) -> Relay:
    return FaultyRelay(credentials, faults, relay_names, **relay_options)
