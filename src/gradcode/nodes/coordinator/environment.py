"""The storage and the randomness behind the leader's state machines."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from random import Random, SystemRandom

import msgspec

from gradcode.common.cluster_clock import get_cluster_time
from gradcode.common.parallel import get_thread_count
from gradcode.jobs.reader import HistoryError, restore_checkpoint
from gradcode.nodes.coordinator.audit_pool import count_audit_processes
from gradcode.nodes.coordinator.control_log import ControlLog
from gradcode.nodes.coordinator.owner_environment import CoordinatorEnvironment
from gradcode.nodes.coordinator.staging import PayloadStager
from gradcode.nodes.coordinator.standby import LoadedJob
from gradcode.nodes.runtime import Network
from gradcode.pki.credentials import Credentials
from gradcode.protocol.evidence.recomputer import has_concurrent_audits
from gradcode.schema.records import ControlState, VersionRecord
from gradcode.schema.task import FloatArray
from gradcode.storage.replica import Leadership, Replica
from gradcode.training.chain import Checkpoint
from gradcode.transport.connection import traffic

logger = logging.getLogger(__name__)


class TrafficMeter:
    """The bytes that this coordinator exchanges with nodes and with the other replicas."""

    def __init__(self, replica: Replica) -> None:
        self._counters = (traffic, replica.traffic)
        self._taken = (0, 0)

    def add_bytes(self, received_bytes: int, sent_bytes: int) -> None:
        self._taken = (self._taken[0] - received_bytes, self._taken[1] - sent_bytes)

    def take_bytes(self) -> tuple[int, int]:
        """Return the bytes received and sent since the previous call."""
        previous = self._taken
        self._taken = (
            sum(counter.received_bytes for counter in self._counters),
            sum(counter.sent_bytes for counter in self._counters),
        )
        return self._taken[0] - previous[0], self._taken[1] - previous[1]


class LeadershipEnvironment(CoordinatorEnvironment):
    """Implements protocol.environment.LeaderEnvironment for one term."""

    def __init__(
        self,
        credentials: Credentials,
        network: Network,
        replica: Replica,
        leadership: Leadership,
        meter: TrafficMeter,
    ) -> None:
        thread_count = get_thread_count()
        # The optimizer and the event loop keep a quarter of the cores.
        self.audit_thread_count = max(1, thread_count * 3 // 4)
        super().__init__(
            credentials,
            network,
            {
                "gradient": 1,
                "audit": self.audit_thread_count,
                "coding": thread_count,
                "check": max(2, thread_count // 2),
                "signature": 1,
            },
        )
        self._replica = replica
        self.random: Random = SystemRandom()
        self.take_traffic = meter.take_bytes
        self._leadership = leadership
        self._control_log = ControlLog(replica, leadership)
        self._tasks: set[asyncio.Future[object]] = set()
        self._job: LoadedJob | None = None
        self._stager = PayloadStager(self._start_staging)

    def set_job(self, job: LoadedJob | None) -> None:
        if self._job:
            self._job.resources.stop_pool()
        self._job = job
        if job and not self.failure.done() and has_concurrent_audits(job.resources):
            count = count_audit_processes(job.resources.spec, self.audit_thread_count)
            job.resources.start_pool(count, job.probe_scales, job.probe_digest, job.probe_checks)
        if job:  # Another coordinator can take over if the job's code blocks on this machine.
            job.resources.report_timeout = lambda error: self.post_event(lambda: self.fail(error))

    def get_unix_time(self) -> float:
        return get_cluster_time()

    def load_weights(
        self, version: int, weights_id: str, callback: Callable[[FloatArray | None], None]
    ) -> None:
        job = self._job
        assert job is not None
        resources = job.resources

        async def restore_weights() -> FloatArray | None:
            try:
                checkpoint = await restore_checkpoint(
                    resources.numerics,
                    resources.task,
                    self._replica,
                    resources.spec.job_id,
                    version,
                    job.checkpoint,
                )
            except HistoryError as error:
                logger.warning("cannot restore version %d for a dispute: %s", version, error)
                return None
            return checkpoint.state.weights if checkpoint.weights_id == weights_id else None

        task = asyncio.create_task(restore_weights())
        self.start_task(task, lambda: callback(task.result()))

    def stage_payload(self, buffers: Sequence[memoryview], is_shared: bool) -> None:
        """Calling this is optional.

        buffers is a run of Candidate.list_total_buffers(), or the list that save_version will
        get. Passing each as soon as it exists leaves only the commit to the save.
        """
        self._stager.stage_early(buffers, is_shared)

    def save_version(
        self,
        record: VersionRecord,
        payload: Sequence[memoryview],
        checkpoint: Checkpoint,
        callback: Callable[[], None],
    ) -> None:
        job = self._job
        assert job is not None
        staged_digests = self._stager.stage_buffers(payload)

        async def append_version() -> None:
            body, digests = msgspec.msgpack.encode(record), await asyncio.gather(*staged_digests)
            entry = await self._leadership.append(job.resources.spec.job_id, body, digests)
            assert entry.index == record.version
            job.checkpoint = checkpoint
            job.checkpoint_changed.set()

        self.start_task(append_version(), callback)

    def _start_staging(self, buffers: list[memoryview], is_shared: bool) -> asyncio.Future[str]:
        assert self._job is not None
        stream = self._job.resources.spec.job_id
        write = self._replica.write_local_blob if is_shared else self._leadership.stage_blob
        task = asyncio.create_task(write(buffers, stream))
        self.start_task(task, lambda: None)
        return task

    def save_control(
        self, state: ControlState, blobs: list[bytes], callback: Callable[[], None]
    ) -> None:
        self.start_task(self._control_log.write_state(state, blobs), callback)

    def save_note(self, key: str, value: bytes, callback: Callable[[], None]) -> None:
        self.start_task(self._leadership.put_note(key, value), callback)

    def start_task(self, operation: Awaitable[object], callback: Callable[[], None]) -> None:
        """Call callback after operation. An exception in either ends the term."""

        def finish(task: asyncio.Future[object]) -> None:
            self._tasks.discard(task)
            if not task.cancelled() and (error := task.exception()):
                self.fail(error)
            elif not task.cancelled():
                self.run_event(callback)

        task = asyncio.ensure_future(operation)
        self._tasks.add(task)
        task.add_done_callback(finish)

    def close(self) -> None:
        super().close()
        if self._job:
            self._job.resources.stop_pool()
        for task in self._tasks:
            task.cancel()
