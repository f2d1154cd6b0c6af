"""A worker's state machine: computes shards, then encodes and attests them on request."""

import sys
import threading
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from msgspec.structs import replace

from gradcode.common.hashing import Buffer, compute_short_digest, derive_seed
from gradcode.common.parallel import ComputationCancelled, cancel_on, limit_to_one_thread
from gradcode.common.spans import record_span
from gradcode.compression.quantized_shard import SliceStream
from gradcode.protocol.buffers import ByteQuota
from gradcode.protocol.environment import Environment
from gradcode.protocol.manifests import assign_round_robin, get_snapshot_piece, list_slices
from gradcode.protocol.messages import (
    KEY_PREFIX_SIZE,
    LEADER,
    MAX_UNSAVED_STEPS,
    Assign,
    Attestation,
    AttestationRequest,
    Blob,
    BlobRequest,
    Bounds,
    BudgetSpent,
    CancelEncode,
    Encode,
    ErrorReport,
    Message,
    Part,
    Plan,
    Progress,
    Ready,
    RelayAddress,
    Task,
    VersionBudgetSpent,
    WorkerOrder,
)
from gradcode.protocol.parts import encode_part
from gradcode.protocol.statements import (
    encode_attestation_statement,
    encode_error_statement,
    encode_part_statement,
)
from gradcode.protocol.worker.fetcher import WINDOW_SIZE, Fetcher
from gradcode.protocol.worker.packed_shards import ShardPacker
from gradcode.protocol.worker.part_order import order_parts
from gradcode.protocol.worker.weights import WeightStore
from gradcode.schema.task import FloatArray
from gradcode.training.backend import WeightsCache
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import JobResources, ShardFailure, ShardResult
from gradcode.transport.frames import get_wire_size
from gradcode.verification.summary import compute_checksum, summarize_shard

MAX_DETAIL_LENGTH = 2000
MAX_REPORTED_SLICE_COUNT = 64
FINAL_REPORT_BYTES = get_wire_size(VersionBudgetSpent(2**63, 2**63), 0)
# Below this, the upload is too short to repay the smaller chunks of a streamed quantization.
MIN_STREAMED_PARAMETER_COUNT = 16_000_000
MAX_PREFETCHED_COUNT = 6  # Of the batches of the next version.
# For each relay, outside the bit budget. A relay that has used it up asks the leader.
SNAPSHOT_BURST_BYTES, SNAPSHOT_BYTES_PER_SECOND = 64 << 20, 2 << 20


@dataclass(eq=False)
class WorkerStep:
    plan: Plan
    results: dict[int, ShardResult]  # Shared by all attempts with the same parent and scales.
    weights_cache: WeightsCache = field(default_factory=dict)  # Shared like results.
    is_acknowledged: bool = False
    is_ended: bool = False  # The leader needs none of its results, but a new attempt may.
    orders: list[Encode] = field(default_factory=list)
    request: AttestationRequest | None = None
    reported: set[int] = field(default_factory=set)  # The results that this attempt knows of.
    computed: dict[int, float] = field(default_factory=dict)  # The seconds of its own results.
    failed: set[int] = field(default_factory=set)
    attested: set[int] = field(default_factory=set)  # Under the key of request.
    prefetched: set[int] = field(default_factory=set)
    addresses: dict[str, RelayAddress] = field(default_factory=dict)  # Of other sites' relays.
    sent_bytes: int = 0
    is_budget_spent: bool = False
    stream: SliceStream | None = None  # Of the shard that is being computed.
    # By bundle and point: the relays and slices of the parts that left before their shard's end.
    streamed_parts: dict[tuple[Bounds, int], set[tuple[str, int]]] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.version, self.parent_id = self.plan.context.version, self.plan.context.parent_id
        self.scales = np.frombuffer(self.plan.context.scales, np.float32)


@dataclass
class Computation:
    results: dict[int, ShardResult]
    shard: int
    cancellation: threading.Event


class WorkerCore:
    """gradcode.testing overrides the five methods from compute_shard to send_frame."""

    def __init__(
        self, environment: Environment, job: JobResources, name: str, fetcher: Fetcher
    ) -> None:
        self.environment = environment
        self.job = job
        self.name = name
        self.steps: dict[bytes, WorkerStep] = {}
        self.tasks: tuple[Task, ...] = ()
        self.store = WeightStore(
            environment, job.numerics.optimizer, fetcher, name, self.send_request, self._advance
        )
        self.upload_count = 0  # Of the parts that are ordered and not yet queued.
        self.gradient_capacity = sys.maxsize  # With the one that is being computed.
        self._fetcher = fetcher
        self._packer = ShardPacker(environment, job.layout)
        self._is_model_large = job.layout.parameter_count >= MIN_STREAMED_PARAMETER_COUNT
        self.version_bytes: Counter[int] = Counter()  # Sent in all attempts at each version.
        self._snapshot_quota = ByteQuota(SNAPSHOT_BURST_BYTES, SNAPSHOT_BYTES_PER_SECOND)
        self._directory: Sequence[RelayAddress] = ()
        self._newest_directory: Sequence[RelayAddress] = ()
        self._computation: Computation | None = None

    def handle_message(self, message: WorkerOrder) -> None:
        if isinstance(message, Plan):
            self._handle_plan(message)
        elif isinstance(message, Assign):
            self.tasks = message.tasks
            self._keep_steps(message.live_steps)
            self._release_results(message)
            self._prefetch_batches()
        elif (step := self.steps.get(message.step_id)) is None:
            return
        elif isinstance(message, Encode):
            slice_count = len(step.plan.slice_bounds) - 1
            if routes := message.routes or assign_round_robin(self._newest_directory, slice_count):
                step.orders.append(replace(message, routes=routes))
        elif isinstance(message, CancelEncode):
            step.orders = [  # The relays may already rely on a stream that has started.
                order
                for order in step.orders
                if order.bundle != message.bundle
                or step.streamed_parts.get((order.bundle, order.point))
            ]
        else:
            step.request, step.attested, step.orders = message, set(), []
            step.streamed_parts = {}
            self._cancel_parts({message.step_id})  # The sum is fixed.
        self._advance()

    def set_directory(self, relays: Sequence[RelayAddress]) -> None:
        """The relays of the previous directory may still serve the current step."""
        self._directory = [*self._newest_directory, *relays]
        self._newest_directory = relays
        self._connect_relays()

    def serve_snapshot(self, relay_name: str, request: BlobRequest) -> None:
        """Supply pieces of weights for a joining worker. The relay checks their digests."""
        weights, now = self.store.weights.get(request.snapshot_id), self.environment.get_time()
        for digest, index in list(zip(request.digests, request.piece_indexes, strict=False))[
            :WINDOW_SIZE
        ]:
            piece = b"" if weights is None or index < 0 else get_snapshot_piece(weights, index)
            if self._snapshot_quota.get_delay(relay_name, now):
                piece = b""
            self._snapshot_quota.charge_bytes(relay_name, len(piece), now)
            # The piece is copied, since a later version overwrites weights.
            self.environment.send(relay_name, Blob(digest[:64], len(piece) > 0), bytes(piece))

    def send_request(self, destination: str, request: Message) -> None:
        """Send a request for weights. That of a worker that is still joining belongs to no step.

        One that exceeds the budget of the last step counts toward the version that needs them.
        """
        if step := next((s for s in reversed(self.steps.values()) if s.is_acknowledged), None):
            if (size := get_wire_size(request, 0)) <= self._count_free_bytes(step.version):
                self._count_bytes(step, size)
            else:
                self.version_bytes[step.version + 1] += size
        self.environment.send(destination, request)

    def list_spent_versions(self) -> tuple[int, ...]:
        return tuple(
            n for n, size in self.version_bytes.items() if size >= self.job.spec.byte_budget
        )

    def list_held_shards(self) -> tuple[int, ...]:
        """Return the shards of its oldest step that it has, and then those that it will compute."""
        if (step := next(iter(self.steps.values()), None)) is None:
            return ()
        return (*step.results, *(task.shard for other, task in self._list_tasks() if other is step))

    def close(self) -> None:
        self.tasks = ()
        self._keep_steps(())
        self._advance()

    # These five run the worker's side of the protocol. The first three run in executors.

    def compute_shard(
        self, step: WorkerStep, weights: FloatArray, shard: int
    ) -> ShardResult | ShardFailure:
        arguments = (step.version, shard, step.scales, step.weights_cache, step.stream)
        return self.job.compute_shard(weights, *arguments)

    def encode_slice(
        self, step: WorkerStep, order: Encode, segments: range, shards: Sequence[QuantizedShard]
    ) -> Buffer:
        return encode_part(self.job.spec, self.job.layout, shards, order.point, segments)

    def summarize_shard(
        self, step: WorkerStep, key: bytes, shard: int, result: ShardResult
    ) -> bytes:
        return summarize_shard(self.job.layout, key, result)

    def compute_checksum(self, shard: QuantizedShard) -> bytes:
        return compute_checksum(shard)

    def send_frame(
        self, step: WorkerStep, destination: str, message: Message, payload: Buffer = b""
    ) -> None:
        """Send a frame unless it would exceed the bit budget of the step's version."""
        spec, size = self.job.spec, get_wire_size(message, len(payload))
        sent_bytes, free_bytes = (
            self.version_bytes[step.version],
            self._count_free_bytes(step.version),
        )
        if isinstance(message, Part):
            free_bytes = spec.part_byte_budget - sent_bytes
        if size <= free_bytes:
            self._count_bytes(step, size)
            if isinstance(message, Attestation):
                message = replace(message, sent_bytes=step.sent_bytes)
            self.environment.send(destination, message, payload)
        elif isinstance(message, Part) and not step.is_budget_spent:
            step.is_budget_spent = True
            self.send_frame(step, LEADER, BudgetSpent(step.plan.step_id, step.sent_bytes))
        elif not isinstance(message, Part) and sent_bytes < spec.byte_budget:
            self.version_bytes[step.version] = spec.byte_budget
            report = VersionBudgetSpent(step.version, sent_bytes + FINAL_REPORT_BYTES)
            self.environment.send(LEADER, report)

    def _count_free_bytes(self, version: int) -> int:
        return self.job.spec.byte_budget - FINAL_REPORT_BYTES - self.version_bytes[version]

    def _count_bytes(self, step: WorkerStep, size: int) -> None:
        step.sent_bytes += size
        self.version_bytes[step.version] += size

    def _count_earlier_bytes(self, step: WorkerStep) -> int:
        return max(self.version_bytes[step.version] - step.sent_bytes, 0)

    def _handle_plan(self, plan: Plan) -> None:
        step = WorkerStep(plan, {})
        for version in [n for n in self.version_bytes if n < step.version - MAX_UNSAVED_STEPS]:
            del self.version_bytes[version]
        for other in self.steps.values():
            if (other.parent_id, other.plan.context.scales) == (
                step.parent_id,
                plan.context.scales,
            ):
                step.results, step.weights_cache = other.results, other.weights_cache
            if other.plan.step_id == plan.step_id:  # It is repeated after a reconnection.
                step.sent_bytes = other.sent_bytes
        self.steps[plan.step_id] = step
        self._keep_steps(plan.live_steps)
        self.store.set_plans([other.plan for other in self.steps.values()])

    def _keep_steps(self, live_steps: Sequence[bytes]) -> None:
        if ended := self.steps.keys() - live_steps:
            has_addresses = [self.steps.pop(step_id).addresses for step_id in ended]
            self._cancel_parts(ended)
            if any(has_addresses):
                self._connect_relays()

    def _release_results(self, message: Assign) -> None:
        """They stay in memory until _make_room needs it."""
        for step_id, shard in message.released:
            if step := self.steps.get(step_id):
                step.reported.discard(shard)
                step.computed.pop(shard, None)
        for step_id in self.steps.keys() & message.ended_steps:
            self.steps[step_id].is_ended = True

    def _make_room(self) -> bool:
        """Return whether a further gradient fits, after dropping one that no attempt needs."""
        steps = self.steps.values()
        stores = {id(step.results): step.results for step in steps}
        if sum(map(len, stores.values())) < self.gradient_capacity:
            return True
        needed = {(id(s.results), shard) for s in steps if not s.is_ended for shard in s.reported}
        for step in steps:
            for shard in step.results:
                if (id(step.results), shard) not in needed:
                    del step.results[shard]
                    for other in [other for other in steps if other.results is step.results]:
                        other.reported.discard(shard)
                    return True
        return False

    def _cancel_parts(self, step_ids: set[bytes]) -> None:
        self.environment.cancel_frames(lambda m: isinstance(m, Part) and m.step_id in step_ids)

    def _connect_relays(self) -> None:
        others = [address for step in self.steps.values() for address in step.addresses.values()]
        self.environment.connect_relays([*others, *self._directory])

    def _list_tasks(self) -> list[tuple[WorkerStep, Task]]:
        """Return the unfinished tasks of the live steps."""
        return [
            (step, task)
            for task in self.tasks
            if (step := self.steps.get(task.step_id))
            and task.shard not in step.reported
            and task.shard not in step.failed
        ]

    def _prefetch_batches(self) -> None:
        """Load the batches of queued shards while the worker computes or downloads."""
        for index, (step, task) in enumerate(self._list_tasks()):
            is_next = index == 0 and not self._computation and step.parent_id in self.store.weights
            if not (is_next or task.shard in step.prefetched or task.shard in step.results):
                step.prefetched.add(task.shard)
                self._prefetch_batch(step.version, task.shard)

    def _prefetch_batch(self, version: int, shard: int) -> None:
        prefetch = partial(self.job.prefetch_batch, version, shard)
        self.environment.submit("batch", prefetch, lambda _: None)

    def _advance(self) -> None:
        for step, task in self._list_tasks():
            if task.shard in step.results:
                self._report_shard(step, task.shard)
        for step in self.steps.values():
            if not step.is_acknowledged and step.parent_id in self.store.weights:
                step.is_acknowledged = all(task.step_id != step.plan.step_id for task in self.tasks)
                if step.is_acknowledged:
                    self.send_frame(step, LEADER, Ready(step.plan.step_id))
            for order in [o for o in step.orders if step.reported.issuperset(range(*o.bundle))]:
                step.orders.remove(order)
                self._send_message(step, order)
            if step.request and (shards := sorted(step.reported - step.attested)):
                step.attested.update(shards)
                results = {shard: step.results[shard] for shard in shards}
                create = partial(self._create_attestation, step, step.request, results)
                self.environment.submit("coding", create, partial(self._send_attestation, step))
        self._schedule_computation()

    def _prepare_upload(self, step: WorkerStep, order: Encode) -> list[tuple[str, int]]:
        """Connect to the relays. Return the relay and the slice of each part, in sending order."""
        if order.addresses:
            step.addresses.update({address.name: address for address in order.addresses})
            self._connect_relays()
        return order_parts(order.routes, derive_seed(self.name), self._is_model_large)

    def _create_part(
        self, step: WorkerStep, order: Encode, segments: range, shards: Sequence[QuantizedShard]
    ) -> tuple[Part, Buffer]:
        payload = self.encode_slice(step, order, segments, shards)
        bounds = (segments.start, segments.stop)
        header = Part(order.step_id, order.bundle, order.point, bounds, (), b"")
        statement = encode_part_statement(header, compute_short_digest(payload))
        return replace(header, signature=self.environment.sign(statement)), payload

    def _create_stream(self, step: WorkerStep, shard: int) -> SliceStream | None:
        """If shard completes an ordered message, send each part as soon as it is quantized.

        A part is encoded on the thread that has quantized it, whose cache still holds the values.
        """
        slices = list_slices(step.plan.slice_bounds)
        order = next((o for o in step.orders if shard in range(*o.bundle)), None)
        if order is None or not self._is_model_large:
            return None
        others = [step.results.get(n) for n in range(*order.bundle) if n != shard]
        if not all(others) or sum(map(len, order.routes.values())) < len(slices):
            return None
        shards = [result.quantized for result in others if result]
        parts = self._prepare_upload(step, order)
        sent_parts = step.streamed_parts.setdefault((order.bundle, order.point), set())

        def send_part(part: tuple[str, int], frame: tuple[Part, Buffer]) -> None:
            # Once the step has ended, the computation may have read overwritten weights.
            if self.steps.get(order.step_id) is step and order in step.orders:
                sent_parts.add(part)
                self.send_frame(step, part[0], *frame)

        def create_part(quantized: QuantizedShard, position: int) -> None:
            if (part := parts[position]) not in sent_parts and order in step.orders:
                with limit_to_one_thread():
                    frame = self._create_part(step, order, slices[part[1]], [*shards, quantized])
                self.environment.post_event(partial(send_part, part, frame))

        return SliceStream([slices[index] for _, index in parts], create_part)

    def _send_message(self, step: WorkerStep, order: Encode) -> None:
        shards = [step.results[shard].quantized for shard in range(*order.bundle)]
        slices, started_at = list_slices(step.plan.slice_bounds), self.environment.get_time()
        sent_parts = step.streamed_parts.pop((order.bundle, order.point), set())
        parts = [part for part in self._prepare_upload(step, order) if part not in sent_parts]
        self.upload_count += len(parts)
        request = step.request

        def create_part(segments: range) -> tuple[Part, Buffer] | None:
            if step.request is not request:
                return None
            return self._create_part(step, order, segments, shards)

        def record_upload() -> None:
            if not self.upload_count:
                record_span("upload", step.version, started_at, self.environment.get_time())

        def send_part(destination: str, frame: tuple[Part, Buffer] | None) -> None:
            self.upload_count -= 1
            if frame and order.step_id in self.steps:
                self.send_frame(step, destination, *frame)
            record_upload()

        record_upload()
        for name, index in parts:
            create = partial(create_part, slices[index])
            self.environment.submit("coding", create, partial(send_part, name))

    def _create_attestation(
        self, step: WorkerStep, request: AttestationRequest, results: dict[int, ShardResult]
    ) -> tuple[Attestation, Buffer]:
        step_id, key = request.step_id, request.key
        summaries = {n: self.summarize_shard(step, key, n, result) for n, result in results.items()}
        fields = (tuple(summaries), tuple(map(compute_short_digest, summaries.values())))
        signature = self.environment.sign(encode_attestation_statement(step_id, key, *fields))
        own_shards = self.job.spec.get_served_shards(request.group, request.group_count)
        payload = b"".join(summary for shard, summary in summaries.items() if shard in own_shards)
        # The placeholder has the wire size of any count that send_frame puts there.
        return Attestation(step_id, key[:KEY_PREFIX_SIZE], *fields, signature, 2**40), payload

    def _send_attestation(self, step: WorkerStep, frame: tuple[Attestation, Buffer]) -> None:
        self.send_frame(step, LEADER, *frame)

    def _report_shard(self, step: WorkerStep, shard: int) -> None:
        fetched_slices: tuple[int, ...] = ()
        if not step.reported:
            fetched_slices = self.store.take_fetched_slices()[:MAX_REPORTED_SLICE_COUNT]
        step.reported.add(shard)
        step.is_acknowledged = True
        checksum = self.compute_checksum(step.results[shard].quantized)
        fields = (shard, checksum, fetched_slices, shard not in step.computed)
        is_sending = any(shard in range(*order.bundle) for order in step.orders)
        report = Progress(
            step.plan.step_id,
            *fields,
            self._count_earlier_bytes(step),
            is_sending,
            step.computed.get(shard, 0.0),
        )
        self.send_frame(step, LEADER, report)
        if len(step.reported) <= MAX_PREFETCHED_COUNT:  # The next step probably has this task too.
            self._prefetch_batch(step.version + 1, shard)

    def _schedule_computation(self) -> None:
        tasks = [entry for entry in self._list_tasks() if entry[0].parent_id in self.store.weights]
        if (running := self._computation) is not None:
            if self._should_cancel(running, tasks):
                running.cancellation.set()
            return
        if not (tasks and self._make_room()):
            return
        step, task = tasks[0]
        computation = self._computation = Computation(step.results, task.shard, threading.Event())
        weights, started_at = self.store.weights[step.parent_id], self.environment.get_time()
        step.stream = self._create_stream(step, task.shard)

        def compute() -> ShardResult | ShardFailure | None:
            try:
                with cancel_on(computation.cancellation):
                    return self.compute_shard(step, weights, task.shard)
            except ComputationCancelled:
                return None

        def finish(result: ShardResult | ShardFailure | None) -> None:
            self._computation, now = None, self.environment.get_time()
            step.stream = None
            phase = "audit" if task.is_audit else "compute"
            record_span(phase, step.version, started_at, now, f"shard {task.shard}")
            if isinstance(result, ShardResult):
                step.results[task.shard] = result
                step.computed[task.shard] = now - started_at
                self._packer.limit_memory(other.results for other in self.steps.values())
            elif result is not None and self.steps.get(task.step_id) is step:
                self._report_failure(step, task.shard, result)
            self._advance()

        self.environment.submit("gradient", compute, finish)

    def _should_cancel(self, running: Computation, tasks: list[tuple[WorkerStep, Task]]) -> bool:
        """Return whether running has been withdrawn, or must yield to an audit of an older step.

        The leader keeps a task first once it knows of its start, so one that yields is recent.
        """
        for step, task in tasks:
            if step.results is running.results and task.shard == running.shard:
                first_step, first_task = tasks[0]
                return task.is_audit and first_task.is_audit and first_step.version < step.version
        return not self._awaits_assignment(running)

    def _awaits_assignment(self, running: Computation) -> bool:
        """Return whether a new attempt has replaced the step of running, and has no tasks yet."""
        return any(task.step_id not in self.steps for task in self.tasks) and any(
            step.results is running.results for step in self.steps.values()
        )

    def _report_failure(self, step: WorkerStep, shard: int, failure: ShardFailure) -> None:
        step.failed.add(shard)
        fields = (step.plan.step_id, shard, failure.kind)
        signature = self.environment.sign(encode_error_statement(*fields))
        report = ErrorReport(*fields, failure.detail[-MAX_DETAIL_LENGTH:], signature)
        self.send_frame(step, LEADER, report)
