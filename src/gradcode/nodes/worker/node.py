"""The worker process: connections and the join test around protocol.worker."""

import asyncio
import gc
import logging
import platform
import traceback
import weakref
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from functools import lru_cache, partial

import numpy as np
from msgspec.structs import replace

from gradcode._native import get_instruction_set
from gradcode._native.arrays import fill_vector
from gradcode.common.hashing import Buffer, compute_parallel_digest
from gradcode.common.limits import get_available_memory
from gradcode.common.parallel import get_core_count, set_thread_count
from gradcode.errors import DeviceError, GradcodeError
from gradcode.gpu.selection import create_worker_backend, describe_device
from gradcode.nodes.coordinator_trust import CoordinatorTrust
from gradcode.nodes.joining import JoiningMeter
from gradcode.nodes.links import CoordinatorLinks, RelayLinks
from gradcode.nodes.probe import compute_gradient_digest, compute_probe, create_preliminary_probe
from gradcode.nodes.runtime import Network, NodeEnvironment, trim_heap
from gradcode.nodes.worker.inputs import InputSource, retry_during_outage
from gradcode.pki.credentials import Credentials
from gradcode.protocol.environment import Environment
from gradcode.protocol.messages import (
    BUDGETED_JOB_COUNT,
    LEADER,
    PROTOCOL_VERSION,
    Blob,
    BlobRequest,
    Dismissal,
    Drain,
    Hello,
    JobOffer,
    Message,
    Probe,
    RelayAddress,
    RelayDirectory,
    SyncReply,
    UpdateSlice,
    WorkerOrder,
)
from gradcode.protocol.worker.core import WorkerCore
from gradcode.protocol.worker.fetcher import Fetcher
from gradcode.protocol.worker.memory import compute_gradient_capacity
from gradcode.protocol.worker.versions import VECTOR_COUNT
from gradcode.redaction import redact_text
from gradcode.schema.job import JobSpec, redact_dataset_location
from gradcode.schema.task import FloatArray
from gradcode.tasks.registry import create_task
from gradcode.tasks.task_process import ProcessTask
from gradcode.training.shard import JobResources

logger = logging.getLogger(__name__)
DELAY_REPORT_INTERVAL_SECONDS = 3.0
MIN_FREE_DELAY_SECONDS = 0.05
TICK_SECONDS = 0.02  # While a download is in progress.
DRAIN_SECONDS = 1.0
MIN_RELOAD_SECONDS, MAX_RELOAD_SECONDS = 5.0, 600.0  # After a failed load of the job.


def _free_job_memory(job: weakref.ref[JobResources], retry_seconds: float) -> None:
    """Return an ended job's buffers to the system. Retry while a cancelled task still uses it."""
    gc.collect()
    trim_heap()
    if job() is not None:
        loop = asyncio.get_running_loop()
        loop.call_later(retry_seconds, _free_job_memory, job, 2 * retry_seconds)


class Worker(Network):
    def __init__(
        self, credentials: Credentials, *, thread_count: int | None = None, device: str = "cpu"
    ) -> None:
        self.credentials, self._device = credentials, device
        self._thread_count = thread_count or get_core_count()
        self._next_delay_report_at = 0.0
        self._directory: Sequence[RelayAddress] = ()
        self._spec: JobSpec | None = None
        # By job_id: a resume or a rate reduction repeats versions, which keep their budgets.
        self._get_version_bytes = lru_cache(BUDGETED_JOB_COUNT)(lambda job_id: Counter[int]())
        self._job_task: asyncio.Task[None] | None = None
        self._process_task: ProcessTask | None = None
        self._core: WorkerCore | None = None
        self._probe: Probe | None = None
        self._probe_scales: Future[FloatArray] = Future()
        self._tick: asyncio.TimerHandle | None = None
        self._reload_timer: asyncio.TimerHandle | None = None
        self._reload_seconds = MIN_RELOAD_SECONDS
        self._joining_meter = JoiningMeter(self.send_frame)

    def create_core(self, environment: Environment, job: JobResources) -> WorkerCore:
        return WorkerCore(environment, job, self.credentials.identity.name, self.fetcher)

    async def run(self) -> None:
        set_thread_count(count := self._thread_count)
        credentials, hello = self.credentials, Hello(PROTOCOL_VERSION)
        thread_counts = {"gradient": 1, "coding": min(count, 2), "update": count, "batch": 1}
        self._environment = NodeEnvironment(credentials, self, thread_counts)  # type: ignore[arg-type]
        self.fetcher = Fetcher(self._environment, self._send_request)
        self._inputs = InputSource(self._request_input, self._report_store_delay)
        self._relays = RelayLinks(credentials, hello, self._handle_frame)
        trust = CoordinatorTrust(credentials)  # A job's offer makes a worker run its code.
        self._coordinators = CoordinatorLinks(credentials, hello, self._handle_frame, (), trust)
        try:
            await asyncio.shield(self._environment.failure)
        except asyncio.CancelledError:
            await self._drain()
            raise
        finally:
            self._end_job()
            self._coordinators.close()
            self._relays.connect_relays(())
            self._environment.close()

    def send_frame(self, name: str, message: Message, payload: Buffer = b"") -> None:
        if link := self._relays.links.get(name):
            if isinstance(message, Blob):  # A piece of a snapshot.
                self._joining_meter.record_blob(message, payload)
            link.send(message, payload)
        else:
            self._coordinators.send_frame(name, message, payload)

    def cancel_frames(self, is_obsolete: Callable[[Message], bool]) -> None:
        self._relays.cancel_frames(is_obsolete)
        self._coordinators.cancel_frames(is_obsolete)

    def connect_relays(self, addresses: Sequence[RelayAddress]) -> None:
        self._relays.connect_relays(addresses)

    async def _drain(self) -> None:
        """Have the leader reassign the tasks at once, and finish the message that is leaving."""
        self.send_frame(LEADER, Drain())
        with suppress(TimeoutError):
            async with asyncio.timeout(DRAIN_SECONDS):
                while self._core and self._core.upload_count:
                    await asyncio.sleep(TICK_SECONDS)
                for links in (self._coordinators, self._relays):
                    for connection in links.list_connections():
                        await connection.flush()

    def _handle_frame(self, name: str, message: Message, payload: Buffer) -> None:
        match message:
            case UpdateSlice() if self._core:
                self._core.store.handle_push(name, payload)
            case _ if self._core and isinstance(message, WorkerOrder):
                self._core.handle_message(message)
            case Blob():
                self.fetcher.handle_blob(name, message, payload)
            case BlobRequest() if self._core:
                self._core.serve_snapshot(name, message)
            case SyncReply() if self._core:
                self._core.store.handle_sync_reply(message)
            case RelayDirectory():
                self._directory = message.relays
                self.fetcher.relays = [relay.name for relay in message.relays]
                (self._core.set_directory if self._core else self.connect_relays)(message.relays)
            case JobOffer():
                self.fetcher.repeat_requests()
                self._handle_offer(message)
            case Dismissal(answers_probe=True) if self._probe and self._probe.error:
                self._schedule_reload(self._probe.error)
            case Dismissal():
                self._environment.fail(GradcodeError(f"this worker is {message.reason}"))
        self._schedule_tick()

    def _schedule_reload(self, error: str) -> None:
        """The cause may be transient, and it says nothing about later jobs."""

        def rejoin_job() -> None:
            self._end_job()
            link = self._coordinators.leader
            for connection in link.list_connections() if link else ():
                connection.close()  # The leader offers the job to each new session.

        if self._reload_timer is None:
            seconds = self._reload_seconds
            logger.warning("cannot load the job; retrying in %.0f s: %s", seconds, error)
            self._reload_timer = asyncio.get_running_loop().call_later(seconds, rejoin_job)
            self._reload_seconds = min(2 * seconds, MAX_RELOAD_SECONDS)

    def _schedule_tick(self) -> None:
        def run_tick() -> None:
            self._tick = None
            if self._core:
                self._core.store.handle_tick()
            self.fetcher.handle_tick()
            self._schedule_tick()

        if not self._tick and (self.fetcher.is_busy or (self._core and self._core.store.is_busy)):
            event = partial(self._environment.run_event, run_tick)
            self._tick = asyncio.get_running_loop().call_later(TICK_SECONDS, event)

    def _send_request(self, destination: str, request: Message) -> None:
        (self._core.send_request if self._core else self.send_frame)(destination, request)

    def _request_input(
        self, digest: str, callback: Callable[[Buffer | None], None], timeout: float
    ) -> None:
        self.fetcher.request_blob(digest, callback, timeout)
        self.fetcher.handle_tick()
        self._schedule_tick()

    def _report_store_delay(self) -> None:
        now = self._environment.get_time()
        if self._core and now >= self._next_delay_report_at:
            self._next_delay_report_at = now + DELAY_REPORT_INTERVAL_SECONDS
            probe = Probe(self._core.job.spec.job_id, "", 0.0, "", "delayed", is_unavailable=True)
            self._send_request(LEADER, probe)

    def _handle_offer(self, offer: JobOffer) -> None:
        if offer.spec and offer.has_masked_arguments:
            self.send_frame(LEADER, create_preliminary_probe(offer.spec.job_id))
            return
        spec = offer.spec and redact_dataset_location(offer.spec)
        if spec is None or spec != self._spec:
            self._end_job()
            self._spec, self._reload_seconds = spec, MIN_RELOAD_SECONDS
        elif offer.spec != spec:  # The reply to a passed join test adds the dataset's secrets.
            assert offer.spec is not None
            self._inputs.set_locations(offer.spec.inputs)
            return
        if offer.probe_scales and not self._probe_scales.done():
            self._probe_scales.set_result(np.frombuffer(offer.probe_scales, np.float32))
        if self._probe:
            self._send_probe(self._probe)
        elif offer.spec and not self._job_task:
            self._inputs.set_locations(offer.spec.inputs)
            self._job_task = asyncio.create_task(self._join_job(offer.spec, self._probe_scales))
            self._job_task.add_done_callback(self._report_failure)

    def _send_probe(self, probe: Probe) -> None:
        if core := self._core:
            probe = replace(
                probe,
                weights_ids=core.store.list_known_ids(),
                spent_versions=core.list_spent_versions(),
                held_shards=core.list_held_shards(),
            )
        self.send_frame(LEADER, probe)

    def _report_failure(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()):
            self._environment.fail(error)

    def _end_job(self) -> None:
        if self._reload_timer:
            self._reload_timer.cancel()
            self._reload_timer = None
        if self._job_task:
            self._job_task.cancel()
        self._probe_scales.cancel()  # Ends a join test that waits for them.
        self._probe_scales = Future()
        if self._core:
            self._core.close()
            loop = asyncio.get_running_loop()
            loop.call_soon(_free_job_memory, weakref.ref(self._core.job), MIN_FREE_DELAY_SECONDS)
        if self._process_task:
            self._process_task.close()  # Frees the threads that the job's code blocks.
        self._job_task = self._process_task = self._core = self._probe = None
        gc.collect()  # The next job would otherwise load beside the buffers of this one.

    async def _join_job(self, spec: JobSpec, probe_scales: Future[FloatArray]) -> None:
        await self._load_job(spec, probe_scales)
        assert self._probe is not None
        self._send_probe(self._probe)

    async def _load_job(self, spec: JobSpec, probe_scales: Future[FloatArray]) -> None:
        description = (
            f"{platform.machine()} {get_instruction_set()}, Python {platform.python_version()}, "
            f"numpy {np.__version__}, on {describe_device(self._device)}"
        )
        read_blob = self._inputs.read_blob
        task = self._process_task = (
            ProcessTask(spec, read_blob) if spec.config.model.factory else None
        )

        def run_join_test() -> tuple[JobResources, str, FloatArray, Probe]:
            create_backend = partial(create_worker_backend, self._device)
            job = JobResources(spec, task or create_task(spec, read_blob), create_backend)
            job.numerics.optimizer.limit_weight_buffers(VECTOR_COUNT)
            weights = job.numerics.optimizer.allocate_weights()
            fill_vector(weights, job.task.create_weights())
            trim_heap()
            digest = None if probe_scales.done() else compute_gradient_digest(job, weights)
            result = compute_probe(job, weights, probe_scales.result(), digest)
            trim_heap()
            probe = Probe(
                spec.job_id,
                result.digest,
                result.seconds,
                description,
                checks=result.checks,
                machine=job.machine,
                gradient_capacity=compute_gradient_capacity(spec, get_available_memory()),
            )
            return job, compute_parallel_digest(weights.data), weights, probe

        def report_outage(error: str) -> None:
            probe = Probe(spec.job_id, "", 0.0, description, error, is_unavailable=True)
            self.send_frame(LEADER, probe)

        loop, executor = asyncio.get_running_loop(), self._environment.executors["gradient"]
        try:
            job, weights_id, weights, self._probe = await retry_during_outage(
                lambda: loop.run_in_executor(executor, run_join_test), report_outage
            )
        except Exception as exception:
            if type(exception) is DeviceError:  # Only a new process can use the GPU again.
                raise
            error = redact_text(traceback.format_exc())
            self._probe = Probe(spec.job_id, "", 0.0, description, error)
            return
        self._core = self.create_core(self._environment, job)
        self._core.gradient_capacity = self._probe.gradient_capacity
        self._core.version_bytes = self._get_version_bytes(spec.job_id)
        self._core.store.weights[weights_id] = weights
        self._core.set_directory(self._directory)
        logger.info("joined job %s", spec.job_id)
