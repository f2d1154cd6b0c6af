"""A worker's state machine: computes shards, then encodes and attests them on request."""

import threading
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from gradcode.common.hashing import Buffer, compute_short_digest, derive_seed
from gradcode.common.parallel import ComputationCancelled, cancel_on
from gradcode.protocol.encoding import encode_part
from gradcode.protocol.environment import Environment
from gradcode.protocol.messages import (
    KEY_PREFIX_SIZE,
    Assign,
    Attestation,
    AttestationRequest,
    Encode,
    ErrorReport,
    Message,
    Part,
    Plan,
    Progress,
    Ready,
    WorkerOrder,
)
from gradcode.protocol.statements import (
    encode_attestation_statement,
    encode_error_statement,
    encode_part_statement,
)
from gradcode.schema.task import FloatArray
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import JobResources, ShardFailure, ShardResult
from gradcode.transport.frames import get_wire_size
from gradcode.verification.summary import compute_checksum, summarize_shard

# An audit of version N runs after the critical shards of N + 1, while the worker would otherwise
# wait for the network, and before those of N + 2.
AUDIT_PRIORITY_OFFSET = 1.5
MAX_DETAIL_LENGTH = 2000
# With these parameter counts a worker keeps one more version for a failover. A smaller snapshot
# is downloaded quickly, and a larger model is saved before its next update arrives.
SPARE_WEIGHTS_RANGE = range(3_000_000, 32_000_000)


@dataclass(eq=False)
class WorkerStep:
    plan: Plan
    slices: list[range]
    # Shared by all attempts with the same parent and scales.
    results: dict[int, ShardResult]
    assignment: Assign
    is_ready: bool = False
    is_released: bool = False
    has_failed: bool = False
    orders: list[Encode] = field(default_factory=list)
    request: AttestationRequest | None = None
    reported: set[int] = field(default_factory=set)  # The results that this attempt knows of.
    attested: set[int] = field(default_factory=set)  # Under the key of request.
    prefetched: set[int] = field(default_factory=set)
    sent_bytes: int = 0

    def __post_init__(self) -> None:
        self.scales = np.frombuffer(self.plan.scales, np.float32)

    def list_needed_shards(self) -> Iterator[tuple[float, int]]:
        """Yield (priority, shard) for each shard to compute; the lowest priority runs first."""
        if not self.is_ready or self.has_failed:
            return
        version, assignment = self.plan.version, self.assignment
        for order in self.orders:
            yield from ((version, shard) for shard in order.shards if shard not in self.reported)
        for index, shard in enumerate(assignment.shards):
            if shard not in self.reported and shard not in self.attested:
                is_audit = index >= assignment.critical_count
                yield version + AUDIT_PRIORITY_OFFSET * is_audit, shard


@dataclass
class Computation:
    results: dict[int, ShardResult]
    shard: int
    cancellation: threading.Event


class WorkerCore:
    """gradcode.testing overrides the five methods from compute_shard to send_frame."""

    def __init__(self, environment: Environment, job: JobResources, name: str) -> None:
        self.environment = environment
        self.job = job
        self.name = name
        self.steps: dict[bytes, WorkerStep] = {}
        self.weights: dict[str, FloatArray] = {}
        self.download_request_bytes = 0  # Charged to the next step.
        self._spare_weights_count = int(job.layout.parameter_count in SPARE_WEIGHTS_RANGE)
        self._newest_plan: Plan | None = None
        self._computation: Computation | None = None

    def list_plans_without_weights(self) -> list[Plan]:
        """Return the plans, oldest first, whose parents must be passed to handle_weights."""
        return [step.plan for step in self.steps.values() if not step.is_ready]

    def handle_weights(self, weights_id: str, weights: FloatArray) -> None:
        self.weights.pop(weights_id, None)
        self.weights[weights_id] = weights
        self._advance()

    def select_base_weights(self, weights_id: str) -> FloatArray:
        """Return the weights that the next update applies to, and drop those that no step needs."""
        self.handle_weights(weights_id, weights := self.weights[weights_id])
        self.release_weights()
        return weights

    def release_weights(self) -> None:
        """Free a buffer for the next update.

        Until then the parent of a verified step stays, since a new leader plans on it if that step
        was not saved.
        """
        self._drop_weights(self._spare_weights_count)

    def handle_message(self, message: WorkerOrder) -> None:
        if isinstance(message, Plan):
            self._handle_plan(message)
        elif (step := self.steps.get(message.step_id)) is None:
            return
        elif isinstance(message, Assign):
            step.assignment = message
            self._prefetch_batches(step)
        elif isinstance(message, Encode):
            step.orders.append(message)
        elif isinstance(message, AttestationRequest):
            step.request, step.is_released, step.orders, step.attested = message, False, [], set()
        elif message.is_final:
            del self.steps[message.step_id]
        else:
            step.is_released = True
        self._advance()

    def close(self) -> None:
        self.steps = {}
        self._advance()

    # These five run the worker's side of the protocol. The first three run in executors.

    def compute_shard(
        self, step: WorkerStep, weights: FloatArray, shard: int
    ) -> ShardResult | ShardFailure:
        return self.job.compute_shard(weights, step.plan.version, shard, step.scales)

    def encode_slice(
        self, step: WorkerStep, order: Encode, slice_index: int, shards: Sequence[QuantizedShard]
    ) -> Buffer:
        segments = order.segments or step.slices[slice_index]
        return encode_part(self.job.layout, shards, order.coefficients, order.prime, segments)

    def summarize_shard(
        self, step: WorkerStep, key: bytes, shard: int, result: ShardResult
    ) -> bytes:
        return summarize_shard(self.job.layout, key, result)

    def compute_checksum(self, shard: QuantizedShard) -> bytes:
        return compute_checksum(shard)

    def send_frame(
        self, step: WorkerStep, destination: str, message: Message, payload: Buffer = b""
    ) -> None:
        """Send a frame unless it would exceed the step's bit budget."""
        size = get_wire_size(message, len(payload))
        if step.sent_bytes + size <= self.job.spec.byte_budget:
            step.sent_bytes += size
            self.environment.send(destination, message, payload)

    def _handle_plan(self, plan: Plan) -> None:
        # Plans come from several dispatchers, so an older one can arrive last.
        newest = self._newest_plan
        if newest is None or plan.issued_at >= newest.issued_at:
            newest = self._newest_plan = plan
        elif plan.step_id not in newest.live_steps:
            return
        results: dict[int, ShardResult] = {}
        for step in self.steps.values():
            if (step.plan.parent_id, step.plan.scales) == (plan.parent_id, plan.scales):
                results = step.results
        # After a reconnection the leader repeats its plans, whose budgets are partly spent.
        sent_bytes = self.steps[plan.step_id].sent_bytes if plan.step_id in self.steps else 0
        self.steps = {key: step for key, step in self.steps.items() if key in newest.live_steps}
        slices = self.job.layout.split_slices(plan.slice_count)
        self.steps[plan.step_id] = WorkerStep(
            plan, slices, results, Assign(plan.step_id, ()), sent_bytes=sent_bytes
        )

    def _prefetch_batches(self, step: WorkerStep) -> None:
        """Load the batches of queued shards while another one is computed."""
        shards = step.assignment.shards
        for shard in shards[1:] if self._computation is None else shards:
            is_running = self._computation and self._computation.shard == shard
            if not (is_running or shard in step.prefetched or shard in step.results):
                step.prefetched.add(shard)
                self._prefetch_batch(step.plan.version, shard)

    def _prefetch_batch(self, version: int, shard: int) -> None:
        prefetch = partial(self.job.prefetch_batch, version, shard)
        self.environment.submit("batch", prefetch, lambda _: None)

    def _advance(self) -> None:
        for step in self.steps.values():
            if not step.is_ready and step.plan.parent_id in self.weights:
                step.is_ready = True
                request_bytes, self.download_request_bytes = self.download_request_bytes, 0
                step.sent_bytes += request_bytes
                self.send_frame(step, step.plan.dispatcher, Ready(step.plan.step_id, request_bytes))
            for _, shard in list(step.list_needed_shards()):
                if shard in step.results and shard not in step.reported:
                    self._report_shard(step, shard, 0.0)
            self._serve_orders(step)
            self._attest_results(step)
        self._drop_weights(self._spare_weights_count + 1)
        self._schedule_computation()

    def _drop_weights(self, spare_count: int) -> None:
        """Keep the weights of live steps, the newest ones and spare_count before those."""
        needed_ids = {step.plan.parent_id for step in self.steps.values()}
        for weights_id in list(self.weights)[: -1 - spare_count]:
            if weights_id not in needed_ids:
                del self.weights[weights_id]

    def _serve_orders(self, step: WorkerStep) -> None:
        for order in [o for o in step.orders if step.reported.issuperset(o.shards)]:
            step.orders.remove(order)
            shards = [step.results[shard].quantized for shard in order.shards]
            # Slices go in waves, one to each relay, so that the first sums are complete early.
            # Workers start a wave at different slices, so that all relays receive at once.
            indexes, width = sorted(order.routes), len(set(order.routes.values()))
            offset = derive_seed(self.name) % width
            for start in range(0, len(indexes), width):
                wave = indexes[start : start + width]
                for index in wave[offset:] + wave[:offset]:
                    create = partial(self._create_part, step, order, index, shards)
                    send = partial(self._send_result, step, order.routes[index])
                    self.environment.submit("coding", create, send)

    def _attest_results(self, step: WorkerStep) -> None:
        if step.request and (shards := sorted(step.reported - step.attested)):
            step.attested.update(shards)
            results = {shard: step.results[shard] for shard in shards}
            create = partial(self._create_attestation, step, step.request, results)
            send = partial(self._send_result, step, step.plan.dispatcher)
            self.environment.submit("coding", create, send)
        if step.is_released and not step.orders:
            step.results.clear()
            step.reported.clear()

    def _create_part(
        self, step: WorkerStep, order: Encode, index: int, shards: Sequence[QuantizedShard]
    ) -> tuple[Message, Buffer]:
        payload = self.encode_slice(step, order, index, shards)
        statement = encode_part_statement(order.round_id, index, compute_short_digest(payload))
        return Part(order.step_id, order.round_id, index, self.environment.sign(statement)), payload

    def _create_attestation(
        self, step: WorkerStep, request: AttestationRequest, results: dict[int, ShardResult]
    ) -> tuple[Message, Buffer]:
        step_id, key = request.step_id, request.key
        summaries = {n: self.summarize_shard(step, key, n, result) for n, result in results.items()}
        fields = (tuple(summaries), tuple(map(compute_short_digest, summaries.values())))
        signature = self.environment.sign(encode_attestation_statement(step_id, key, *fields))
        own_shards = self.job.spec.get_group_shards(request.group)
        payload = b"".join(summary for shard, summary in summaries.items() if shard in own_shards)
        return Attestation(step_id, key[:KEY_PREFIX_SIZE], *fields, signature), payload

    def _send_result(
        self, step: WorkerStep, destination: str, frame: tuple[Message, Buffer]
    ) -> None:
        self.send_frame(step, destination, *frame)

    def _report_shard(self, step: WorkerStep, shard: int, seconds: float) -> None:
        if not step.reported and shard in step.assignment.shards[: step.assignment.critical_count]:
            self._prefetch_batch(step.plan.version + 1, shard)  # The next step starts with it too.
        step.reported.add(shard)
        checksum = self.compute_checksum(step.results[shard].quantized)
        progress = Progress(step.plan.step_id, shard, seconds, checksum)
        self.send_frame(step, step.plan.dispatcher, progress)

    def _schedule_computation(self) -> None:
        needed = [
            (priority, step, shard)
            for step in self.steps.values()
            for priority, shard in step.list_needed_shards()
        ]
        if (running := self._computation) is not None:
            if not any(s.results is running.results and n == running.shard for _, s, n in needed):
                running.cancellation.set()
            return
        if not needed:
            return
        _, step, shard = min(needed, key=lambda entry: entry[0])
        computation = self._computation = Computation(step.results, shard, threading.Event())
        weights, started_at = self.weights[step.plan.parent_id], self.environment.get_time()

        def compute() -> ShardResult | ShardFailure | None:
            try:
                with cancel_on(computation.cancellation):
                    return self.compute_shard(step, weights, shard)
            except ComputationCancelled:
                return None

        def finish(result: ShardResult | ShardFailure | None) -> None:
            self._computation = None
            is_live = self.steps.get(step.plan.step_id) is step
            if isinstance(result, ShardResult):
                step.results[shard] = result
                if is_live:
                    self._report_shard(step, shard, self.environment.get_time() - started_at)
            elif result is not None and is_live:
                self._report_failure(step, shard, result)
            self._advance()

        self.environment.submit("gradient", compute, finish)

    def _report_failure(self, step: WorkerStep, shard: int, failure: ShardFailure) -> None:
        step.has_failed = True
        fields = (step.plan.step_id, shard, failure.kind)
        signature = self.environment.sign(encode_error_statement(*fields))
        report = ErrorReport(*fields, failure.detail[-MAX_DETAIL_LENGTH:], signature)
        self.send_frame(step, step.plan.dispatcher, report)
