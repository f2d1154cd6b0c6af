"""A worker's state machine: computes shards, then encodes and fingerprints them on request."""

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
    LEADER,
    Assign,
    Encode,
    FingerprintRequest,
    Message,
    Objection,
    Part,
    Plan,
    Progress,
    Ready,
    Vouch,
    encode_objection_statement,
    encode_part_statement,
    encode_vouch_statement,
)
from gradcode.schema.task import FloatArray
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import JobResources, ShardFailure, ShardResult
from gradcode.transport.frames import get_wire_size
from gradcode.verification.check import summarize_shard

# An audit of version N runs after the worker's own shards of N + 1, while it would otherwise
# wait for the network, and before those of N + 2.
AUDIT_PRIORITY_OFFSET = 1.5
MAX_DETAIL_LENGTH = 2000


@dataclass(eq=False)
class WorkerStep:
    plan: Plan
    slices: list[range]
    # Shared by all attempts with the same parent and scales.
    results: dict[int, ShardResult]
    is_ready: bool = False
    is_checked: bool = False
    has_objected: bool = False
    assigned: tuple[int, ...] = ()
    orders: list[Encode] = field(default_factory=list)
    requests: list[FingerprintRequest] = field(default_factory=list)
    reported: set[int] = field(default_factory=set)
    sent_bytes: int = 0

    def __post_init__(self) -> None:
        self.scales = np.frombuffer(self.plan.scales, np.float32)

    def list_needed_shards(self) -> Iterator[tuple[float, int]]:
        """Yield (priority, shard) for each shard to compute; the lowest priority runs first."""
        if not self.is_ready or self.has_objected:
            return
        version = self.plan.version
        sources = [
            *((version, order.shards) for order in self.orders),
            *((version + AUDIT_PRIORITY_OFFSET * r.is_audit, r.shards) for r in self.requests),
            (version, self.assigned),
        ]
        for priority, shards in sources:
            yield from ((priority, shard) for shard in shards if shard not in self.reported)


@dataclass
class Computation:
    results: dict[int, ShardResult]
    shard: int
    cancellation: threading.Event


class WorkerCore:
    """gradcode.testing overrides compute_shard, encode_slice, summarize_shards and send_frame."""

    def __init__(self, environment: Environment, job: JobResources, name: str) -> None:
        self.environment = environment
        self.job = job
        self.name = name
        self.steps: dict[bytes, WorkerStep] = {}
        self.weights: dict[str, FloatArray] = {}
        self.download_request_bytes = 0  # Charged to the next step.
        self._computation: Computation | None = None

    def list_plans_without_weights(self) -> list[Plan]:
        """Return the plans, oldest first, whose parents must be passed to handle_weights."""
        return [step.plan for step in self.steps.values() if not step.is_ready]

    def handle_weights(self, weights_id: str, weights: FloatArray) -> None:
        self.weights.pop(weights_id, None)
        self.weights[weights_id] = weights
        self._advance()

    def handle_message(self, message: Plan | Assign | Encode | FingerprintRequest) -> None:
        if isinstance(message, Plan):
            self._handle_plan(message)
        elif (step := self.steps.get(message.step_id)) is None:
            return
        elif isinstance(message, Assign):
            step.assigned = message.shards
        elif isinstance(message, FingerprintRequest):
            step.requests.append(message)
        else:
            step.assigned = ()
            step.orders.append(message)
            for earlier in self.steps.values():
                earlier.is_checked |= earlier.plan.version <= message.checked_version
        self._advance()

    def close(self) -> None:
        self.steps = {}
        self._advance()

    # These four run the worker's side of the protocol. The first three run in executors.

    def compute_shard(
        self, step: WorkerStep, weights: FloatArray, shard: int
    ) -> ShardResult | ShardFailure:
        return self.job.compute_shard(weights, step.plan.version, shard, step.scales)

    def encode_slice(
        self, step: WorkerStep, order: Encode, slice_index: int, shards: Sequence[QuantizedShard]
    ) -> Buffer:
        coefficients = np.frombuffer(order.coefficients, np.uint16).reshape(len(shards), -1)
        segments = order.segments or step.slices[slice_index]
        return encode_part(self.job.layout, shards, coefficients, order.prime, segments)

    def summarize_shards(
        self, step: WorkerStep, request: FingerprintRequest, shards: Sequence[QuantizedShard]
    ) -> list[bytes]:
        return [summarize_shard(self.job.layout, request.key, shard) for shard in shards]

    def send_frame(
        self, step: WorkerStep, destination: str, message: Message, payload: Buffer = b""
    ) -> None:
        """Send a frame unless it would exceed the step's bit budget."""
        size = get_wire_size(message, len(payload))
        if step.sent_bytes + size <= self.job.spec.byte_budget:
            step.sent_bytes += size
            self.environment.send(destination, message, payload)

    def _handle_plan(self, plan: Plan) -> None:
        results: dict[int, ShardResult] = {}
        for step in self.steps.values():
            if (step.plan.parent_id, step.plan.scales) == (plan.parent_id, plan.scales):
                results = step.results
            step.assigned, step.orders = (), []  # The leader holds the sums of earlier steps.
        # After a reconnection the leader repeats its plans, whose budgets are partly spent.
        sent_bytes = self.steps[plan.step_id].sent_bytes if plan.step_id in self.steps else 0
        self.steps = {key: step for key, step in self.steps.items() if key in plan.live_steps}
        slices = self.job.layout.split_slices(plan.slice_count)
        self.steps[plan.step_id] = WorkerStep(plan, slices, results, sent_bytes=sent_bytes)

    def _advance(self) -> None:
        for step in self.steps.values():
            if not step.is_ready and step.plan.parent_id in self.weights:
                step.is_ready = True
                request_bytes, self.download_request_bytes = self.download_request_bytes, 0
                step.sent_bytes += request_bytes
                self.send_frame(step, LEADER, Ready(step.plan.step_id, request_bytes))
            for _, shard in list(step.list_needed_shards()):
                if shard in step.results and shard not in step.reported:
                    self._report_shard(step, shard, 0.0)
            self._serve_requests(step)
        # The newest weights stay, as the base of the next update.
        needed_ids = {step.plan.parent_id for step in self.steps.values()}
        for weights_id in list(self.weights)[:-1]:
            if weights_id not in needed_ids:
                del self.weights[weights_id]
        self._schedule_computation()

    def _serve_requests(self, step: WorkerStep) -> None:
        for order in [o for o in step.orders if step.reported.issuperset(o.shards)]:
            step.orders.remove(order)
            shards = [step.results[shard].quantized for shard in order.shards]
            # Workers start at different slices, so that all relays receive at once.
            indexes = sorted(order.routes)
            offset = derive_seed(self.name) % len(indexes)
            for index in indexes[offset:] + indexes[:offset]:
                create = partial(self._create_part, step, order, index, shards)
                send = partial(self._send_result, step, order.routes[index])
                self.environment.submit("coding", create, send)
        for request in [r for r in step.requests if step.reported.issuperset(r.shards)]:
            step.requests.remove(request)
            shards = [step.results[shard].quantized for shard in request.shards]
            create = partial(self._create_vouch, step, request, shards)
            self.environment.submit("coding", create, partial(self._send_result, step, LEADER))
        if step.is_checked:
            pending = {shard for request in step.requests for shard in request.shards}
            pending |= {shard for order in step.orders for shard in order.shards}
            for shard in step.results.keys() - pending:
                del step.results[shard]
                step.reported.discard(shard)

    def _create_part(
        self, step: WorkerStep, order: Encode, index: int, shards: Sequence[QuantizedShard]
    ) -> tuple[Message, Buffer]:
        payload = self.encode_slice(step, order, index, shards)
        statement = encode_part_statement(order.round_id, index, compute_short_digest(payload))
        return Part(order.step_id, order.round_id, index, self.environment.sign(statement)), payload

    def _create_vouch(
        self, step: WorkerStep, request: FingerprintRequest, shards: Sequence[QuantizedShard]
    ) -> tuple[Message, Buffer]:
        summaries = self.summarize_shards(step, request, shards)
        fields = (request.step_id, request.key, request.shards)
        statement = encode_vouch_statement(*fields, tuple(map(compute_short_digest, summaries)))
        return Vouch(*fields, self.environment.sign(statement)), b"".join(summaries)

    def _send_result(
        self, step: WorkerStep, destination: str, frame: tuple[Message, Buffer]
    ) -> None:
        self.send_frame(step, destination, *frame)

    def _report_shard(self, step: WorkerStep, shard: int, seconds: float) -> None:
        step.reported.add(shard)
        progress = Progress(step.plan.step_id, shard, seconds, step.results[shard].loss)
        self.send_frame(step, LEADER, progress)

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
        priority, step, shard = min(needed, key=lambda entry: entry[0])
        # An audit that started during a download would delay the shards that wait for it.
        if any(
            s.assigned and not s.is_ready and s.plan.version < priority for s in self.steps.values()
        ):
            return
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
            if isinstance(result, ShardFailure):
                self._send_objection(step, shard, result)
            elif result is not None:
                step.results[shard] = result
                self._report_shard(step, shard, self.environment.get_time() - started_at)
            self._advance()

        self.environment.submit("gradient", compute, finish)

    def _send_objection(self, step: WorkerStep, shard: int, failure: ShardFailure) -> None:
        step.has_objected = True
        fields = (step.plan.step_id, shard, failure.kind)
        signature = self.environment.sign(encode_objection_statement(*fields))
        self.send_frame(
            step, LEADER, Objection(*fields, failure.detail[-MAX_DETAIL_LENGTH:], signature)
        )
