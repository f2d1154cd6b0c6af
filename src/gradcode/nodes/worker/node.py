"""The worker process: connections and downloads around protocol.worker_core."""

import asyncio
import gc
import logging
import platform
import traceback
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from gradcode._native import get_instruction_set
from gradcode._native.arrays import fill_vector
from gradcode.common.hashing import Buffer, compute_parallel_digest, derive_seed
from gradcode.common.parallel import get_core_count, set_thread_count
from gradcode.errors import GradcodeError
from gradcode.nodes.downloads import Downloader
from gradcode.nodes.links import CoordinatorLinks, Link
from gradcode.nodes.probe import compute_probe
from gradcode.nodes.runtime import NodeEnvironment, trim_heap
from gradcode.nodes.worker.block_client import BlockClient
from gradcode.nodes.worker.inputs import InputSource, retry_during_outage
from gradcode.nodes.worker.update_receiver import get_weight_buffer_limit
from gradcode.nodes.worker.weight_client import WeightClient
from gradcode.pki.credentials import Credentials
from gradcode.protocol.chunk_routes import rank_chunk_relays
from gradcode.protocol.environment import Environment
from gradcode.protocol.messages import (
    PROTOCOL_VERSION,
    Blob,
    Dismissal,
    Hello,
    JobOffer,
    Message,
    Plan,
    Probe,
    RelayDirectory,
    SyncReply,
    UpdateChunk,
    WorkerOrder,
)
from gradcode.protocol.worker.core import WorkerCore
from gradcode.redaction import redact_text
from gradcode.schema.job import JobSpec
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.tasks.registry import create_task
from gradcode.training.shard import JobResources
from gradcode.transport.connection import FrameLimits
from gradcode.transport.frames import get_wire_size

logger = logging.getLogger(__name__)
RELAY_LIMITS = FrameLimits(max_header_size=1024, max_payload_size=16 << 20)
DELAY_REPORT_INTERVAL_SECONDS = 3.0
MIN_FREE_DELAY_SECONDS = 0.05


def _free_job_memory(job: weakref.ref[JobResources], retry_seconds: float) -> None:
    """Return an ended job's buffers to the system. Retry while a cancelled task still uses it."""
    gc.collect()
    trim_heap()
    if job() is not None:
        loop = asyncio.get_running_loop()
        loop.call_later(retry_seconds, _free_job_memory, job, 2 * retry_seconds)


class Worker:
    def __init__(self, credentials: Credentials, *, thread_count: int | None = None) -> None:
        self.credentials = credentials
        self._thread_count = thread_count or get_core_count()
        self._update_executor = ThreadPoolExecutor(self._thread_count, "update")
        self._seed = derive_seed(credentials.identity.name)
        self._relays: list[Link] = []
        self._relay_links: dict[str, Link] = {}
        self._downloader = Downloader(self._list_sources, self._charge_request)
        self._block_client = BlockClient(
            credentials.identity.site, lambda: self._relays, self._charge_request
        )
        self._inputs = InputSource(self._downloader, self._block_client, self._report_store_delay)
        self._next_delay_report_at = 0.0
        self._spec: JobSpec | None = None
        self._job_task: asyncio.Task[None] | None = None
        self._core: WorkerCore | None = None
        self._weight_client: WeightClient | None = None
        self._probe: Probe | None = None

    def create_core(self, environment: Environment, job: JobResources) -> WorkerCore:
        return WorkerCore(environment, job, self.credentials.identity.name)

    async def run(self) -> None:
        set_thread_count(self._thread_count)
        self._environment = NodeEnvironment(
            self.credentials,
            self._send_frame,
            {"gradient": 1, "coding": min(self._thread_count, 2), "batch": 1},
        )
        self._coordinators = CoordinatorLinks(
            self.credentials, Hello(PROTOCOL_VERSION), self._handle_frame, (Blob, Dismissal)
        )
        try:
            await self._environment.failure
        finally:
            self._end_job()
            self._coordinators.close()
            for link in self._relay_links.values():
                link.close()
            self._environment.close()

    def _send_frame(self, name: str, message: Message, payload: Buffer) -> None:
        if link := self._relay_links.get(name):
            link.send(message, payload)
        else:
            self._coordinators.send_frame(name, message, payload)

    def _handle_frame(self, name: str, message: Message, payload: Buffer) -> None:
        match message:
            case _ if self._core and isinstance(message, WorkerOrder):
                # The subscription that a plan causes is charged to its step.
                if isinstance(message, Plan) and self._weight_client:
                    self._weight_client.handle_plan(message)
                    self._block_client.reset_quota(self._core.job.spec.byte_budget)
                self._core.handle_message(message)
            case UpdateChunk() if self._weight_client:
                self._weight_client.handle_chunk(name, message, payload)
            case Blob() if self._block_client.is_pending(name, message.digest):
                self._block_client.handle_reply(name, message.digest, payload)
            case Blob(found=True):
                self._downloader.handle_blob(message.digest, payload)
            case Blob() if name in self._coordinators.links:  # A relay's denial is not trusted.
                self._downloader.handle_blob(message.digest, None)
            case SyncReply() if self._weight_client:
                self._weight_client.handle_reply(message)
            case RelayDirectory():
                self._connect_relays(message)
                if self._weight_client:
                    self._weight_client.handle_directory()
            case JobOffer():
                self._handle_offer(message)
            case Dismissal():
                self._environment.fail(GradcodeError(f"this worker is {message.reason}"))

    def _connect_relays(self, directory: RelayDirectory) -> None:
        # The relays of the previous directory may still expect parts of the current step.
        links, self._relay_links = self._relay_links, {link.name: link for link in self._relays}
        for relay in directory.relays:
            link = links.get(relay.name)
            address, key = (relay.host, relay.port), relay.public_key
            if link is None or (link.address, link.public_key) != (address, key) or link.is_down:
                link = Link(
                    self.credentials,
                    relay.name,
                    address,
                    Blob | UpdateChunk,
                    RELAY_LIMITS,
                    self._handle_frame,
                    public_key=key,
                )
            self._relay_links[relay.name] = link
        self._relays = [self._relay_links[relay.name] for relay in directory.relays]
        for name, link in links.items():
            if self._relay_links.get(name) is not link:
                link.close()

    def _list_sources(self, index: int) -> list[Link]:
        """Return the blob's own relay, another relay and the leader."""
        relays, leader = self._relays, self._coordinators.leader
        chunk_count = len(self._core.job.numerics.optimizer.chunk_sizes) if self._core else 0
        links = [relays[i] for i in rank_chunk_relays(index, chunk_count, len(relays), self._seed)]
        return [*links, leader] if leader else links

    def _charge_request(self, size: int) -> None:
        # The downloads of a worker that is still joining belong to no step.
        if self._core and any(step.is_ready for step in self._core.steps.values()):
            self._core.download_request_bytes += size

    def _report_store_delay(self) -> None:
        now = self._environment.get_time()
        if self._core and now >= self._next_delay_report_at:
            self._next_delay_report_at = now + DELAY_REPORT_INTERVAL_SECONDS
            probe = Probe(self._core.job.spec.job_id, "", 0.0, "", "delayed", is_unavailable=True)
            self._charge_request(get_wire_size(probe, 0))
            self._coordinators.send_to_leader(probe)

    def _handle_offer(self, offer: JobOffer) -> None:
        if offer.spec is None or offer.spec != self._spec:
            self._end_job()
            self._spec = offer.spec
        if offer.spec is None:
            return
        # The new leader knows nothing of earlier steps or of downloads in progress.
        if self._job_task and self._probe:
            self._job_task.cancel()
        elif self._job_task:
            return
        scales = np.frombuffer(offer.probe_scales, np.float32)
        self._job_task = asyncio.create_task(self._run_job(offer.spec, scales))
        self._job_task.add_done_callback(self._report_failure)

    def _report_failure(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()):
            self._environment.fail(error)

    def _end_job(self) -> None:
        if self._job_task:
            self._job_task.cancel()
        if self._core:
            self._core.close()
            loop = asyncio.get_running_loop()
            loop.call_soon(_free_job_memory, weakref.ref(self._core.job), MIN_FREE_DELAY_SECONDS)
        self._job_task = self._core = self._weight_client = self._probe = None
        self._block_client.reset_quota(0)
        gc.collect()  # The next job would otherwise load beside the buffers of this one.

    async def _run_job(self, spec: JobSpec, probe_scales: FloatArray) -> None:
        if self._probe is None:
            await self._load_job(spec, probe_scales)
        assert self._probe is not None
        self._coordinators.send_to_leader(self._probe)
        if self._core:
            self._weight_client = WeightClient(
                self._core,
                self._downloader,
                self._coordinators.send_to_leader,
                self._update_executor,
            )
            # Nobody serves the parents of a former leader's plans, which the next plan ends.
            await self._weight_client.wait_for_plan()
            await self._weight_client.run()

    async def _load_job(self, spec: JobSpec, probe_scales: FloatArray) -> None:
        read_blob = self._open_input_reader(spec)
        description = (
            f"{platform.machine()} {get_instruction_set()}, Python {platform.python_version()}, "
            f"numpy {np.__version__}"
        )

        def run_join_test() -> tuple[JobResources, str, FloatArray, Probe]:
            job = JobResources(spec, create_task(spec, read_blob))
            buffer_limit = get_weight_buffer_limit(job.layout.parameter_count)
            job.numerics.optimizer.limit_weight_buffers(buffer_limit)
            weights = job.numerics.optimizer.allocate_weights()
            fill_vector(weights, job.task.create_weights())
            trim_heap()
            result = compute_probe(job, weights, probe_scales)
            trim_heap()
            probe = Probe(
                spec.job_id,
                result.digest,
                result.seconds,
                description,
                checks=result.checks,
                machine=job.machine,
            )
            return job, compute_parallel_digest(weights.data), weights, probe

        def report_outage(error: str) -> None:
            probe = Probe(spec.job_id, "", 0.0, description, error, is_unavailable=True)
            self._coordinators.send_to_leader(probe)

        loop, executor = asyncio.get_running_loop(), self._environment.executors["gradient"]
        try:
            job, weights_id, weights, self._probe = await retry_during_outage(
                lambda: loop.run_in_executor(executor, run_join_test), report_outage
            )
        except Exception:
            error = redact_text(traceback.format_exc())
            self._probe = Probe(spec.job_id, "", 0.0, description, error)
            return
        self._core = self.create_core(self._environment, job)
        self._core.handle_weights(weights_id, weights)
        logger.info("joined job %s", spec.job_id)

    def _open_input_reader(self, spec: JobSpec) -> BlobReader:
        return self._inputs.open_reader(spec.inputs)
