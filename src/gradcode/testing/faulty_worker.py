"""A worker's state machine that also lies as a fault file says. It does no I/O."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from random import Random
from typing import Literal
from weakref import WeakSet

import numpy as np
from msgspec.structs import replace

from gradcode.common.hashing import Buffer, compute_short_digest, derive_seed
from gradcode.protocol.messages import (
    LEADER,
    Assign,
    Attestation,
    Encode,
    ErrorReport,
    Message,
    Part,
    Plan,
    Progress,
    Task,
    WorkerOrder,
)
from gradcode.protocol.statements import encode_error_statement, encode_part_statement
from gradcode.protocol.worker.core import WorkerStep
from gradcode.schema.task import FloatArray
from gradcode.testing.faults import Collude, Lie
from gradcode.testing.liars import FORGERS, GradientUnavailable, ShardInputs
from gradcode.testing.slow_worker import SlowWorkerCore
from gradcode.testing.victims import draw_uniform
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import JobResources, ShardFailure, ShardResult


@dataclass(frozen=True, eq=False)
class ForgedShard(QuantizedShard):
    honest: ShardResult | None  # None if the liar never shows the true gradient.


class FaultyWorkerCore(SlowWorkerCore):
    _previous_weights: FloatArray | None = None
    _stale_payload: Buffer = b""

    def find_lie(self, step: WorkerStep) -> Lie | Collude | None:
        """Return the step's first forgery that is awake. Colluders wake in the same steps."""
        for index, fault in self.get_faults(step).faults.items():
            if isinstance(fault, Lie | Collude):
                draw = draw_uniform(self._derive_seed(fault, step), index)
                if draw < fault.probability:
                    return fault
        return None

    def handle_message(self, message: WorkerOrder) -> None:
        if isinstance(message, Plan) and message.update and self._has_stale_gradients:
            self._previous_weights = self.store.weights.get(message.update.parent_id)
        for task in message.tasks if isinstance(message, Assign) else ():
            self._announce_copy(task)
        if isinstance(message, Assign) and self.group is not None:
            message = replace(message, tasks=(*message.tasks, *self._claim_shards(self.group)))
        super().handle_message(message)

    @cached_property
    def _has_stale_gradients(self) -> bool:
        return any(
            getattr(f, "behavior", "") == "stale_gradient" for f in self.draw.faults.values()
        )

    def _claim_shards(self, group: int) -> list[Task]:
        """Strategy "answer_first" reports every shard of its group at once, then computes them."""
        tasks = []
        for step_id, step in self.steps.items():
            if (lie := self.find_lie(step)) and lie.strategy == "answer_first":
                shards = self.job.spec.get_served_shards(group, self.group_count)
                tasks += [Task(step_id, shard, True) for shard in shards]
                for shard in shards if step not in self._claimed_steps else ():
                    super().send_frame(step, LEADER, Progress(step_id, shard, b""))
                self._claimed_steps.add(step)
        return tasks

    @cached_property
    def _claimed_steps(self) -> WeakSet[WorkerStep]:
        return WeakSet()

    def compute_result(
        self, step: WorkerStep, weights: FloatArray, shard: int
    ) -> ShardResult | ShardFailure:
        lie = self.find_lie(step)
        if lie and lie.behavior == "false_objection":
            kinds: tuple[Literal["non_finite", "overflow"], ...] = ("non_finite", "overflow")
            return ShardFailure(kinds[self._derive_seed(lie, step) % 2], "")
        if lie is None or lie.behavior not in FORGERS:
            return super().compute_result(step, weights, shard)
        inputs = ShardInputs(
            self.job,
            weights,
            weights if self._previous_weights is None else self._previous_weights,
            step.version,
            shard,
            step.scales,
            self._derive_seed(lie, step, shard),
            lambda: self._half_batch_job,
        )
        try:
            forged = FORGERS[lie.behavior](inputs)
            needs_honest = lie.target != "both" or lie.strategy == "covered"
            honest = inputs.honest if needs_honest else None
        except GradientUnavailable:
            return super().compute_result(step, weights, shard)
        quantized = forged.quantized
        metadata = quantized.metadata or bytes(self.job.numerics.metadata_format.size)
        shard_pair = ForgedShard(quantized.values, quantized.energies, honest, metadata=metadata)
        return ShardResult(shard_pair, forged.loss)

    def encode_slice(
        self, step: WorkerStep, order: Encode, segments: range, shards: Sequence[QuantizedShard]
    ) -> Buffer:
        shown = [
            honest.quantized if (honest := self._find_honest(step, "message", *pair)) else pair[1]
            for pair in zip(range(*order.bundle), shards, strict=True)
        ]
        payload = super().encode_slice(step, order, segments, shown)
        lie = self.find_lie(step)
        if lie and lie.behavior == "garbage":
            payload = Random(self._derive_seed(lie, step)).randbytes(len(payload))
        elif lie and lie.behavior == "stale_message":
            stale, self._stale_payload = self._stale_payload, payload
            payload = np.resize(np.frombuffer(stale, np.uint8), len(payload)).tobytes()
        return payload

    def summarize_shard(
        self, step: WorkerStep, key: bytes, shard: int, result: ShardResult
    ) -> bytes:
        shown = self._find_honest(step, "fingerprint", shard, result.quantized) or result
        return super().summarize_shard(step, key, shard, shown)

    def compute_checksum(self, shard: QuantizedShard) -> bytes:
        """A liar that has computed the true gradient does not expose itself before the cut."""
        honest = shard.honest if isinstance(shard, ForgedShard) else None
        return super().compute_checksum(honest.quantized if honest else shard)

    def send_frame(
        self, step: WorkerStep, destination: str, message: Message, payload: Buffer = b""
    ) -> None:
        lie = self.find_lie(step)
        for frame in self._rewrite_frame(step, lie, message, payload):
            super().send_frame(step, destination, *frame)
        if lie and lie.abandon and isinstance(message, Attestation):
            self._abandon_forgery(step, lie, message.shards)

    def _rewrite_frame(
        self, step: WorkerStep, lie: Lie | Collude | None, message: Message, payload: Buffer
    ) -> list[tuple[Message, Buffer]]:
        frames = [(message, payload)]
        if lie is None:
            return frames
        if isinstance(message, Part) and lie.behavior == "equivocate":
            other = bytes([payload[0] ^ 1]) + bytes(payload[1:])
            digest = compute_short_digest(other)
            statement = encode_part_statement(message, digest)
            frames.append((replace(message, signature=self.environment.sign(statement)), other))
            Random(self._derive_seed(lie, step, message.segments[0])).shuffle(frames)
        elif isinstance(message, Part | Attestation) and lie.behavior == "replay":
            return self._replay_frame(message, payload)
        return frames

    def _replay_frame(
        self, message: Part | Attestation, payload: Buffer
    ) -> list[tuple[Message, Buffer]]:
        """Return the previous frame of this type: with the new header fields, and unchanged."""
        old_message, old_payload = self._old_frames.get(type(message), (message, payload))
        self._old_frames[type(message)] = (message, payload)
        relabeled = replace(message, signature=old_message.signature)
        return [(relabeled, old_payload), (old_message, old_payload)]

    @cached_property
    def _old_frames(self) -> dict[type, tuple[Part | Attestation, Buffer]]:
        return {}

    @cached_property
    def _half_batch_job(self) -> JobResources:
        spec = self.job.spec
        batch_size = max(spec.batch_size // 2, spec.shard_count)
        training = replace(spec.config.training, batch_size=batch_size)
        halved = replace(spec, config=replace(spec.config, training=training))
        return JobResources(spec, self.effects.create_task(halved))

    def _derive_seed(self, lie: Lie | Collude, step: WorkerStep, *context: int) -> int:
        owner = self.name if isinstance(lie, Lie) else ""
        return derive_seed(self.draw.seed, owner, step.version, *context)

    def _find_honest(
        self, step: WorkerStep, target: str, shard: int, quantized: QuantizedShard
    ) -> ShardResult | None:
        """Return the true result behind a forged shard, where the lie does not apply."""
        lie = self.find_lie(step)
        if not isinstance(quantized, ForgedShard) or (
            lie and lie.target in ("both", target) and self._is_forgeable(step, lie, shard)
        ):
            return None
        return quantized.honest

    @staticmethod
    def _get_key(step: WorkerStep, *parts: object) -> str:
        return "-".join(map(str, (step.plan.step_id.hex(), *parts)))

    def _announce_copy(self, task: Task) -> None:
        """Strategy "covered" counts the copies of a shard that are assigned to colluders."""
        step = self.steps.get(task.step_id)
        lie = self.find_lie(step) if step and not task.is_audit else None
        if not (step and lie and lie.strategy == "covered"):
            return
        for copy in range(self.job.spec.code.copy_count):
            key = self._get_key(step, "copy", task.shard, copy)
            if self.effects.channel.propose_value(key, self.name) == self.name:
                return

    def _is_forgeable(self, step: WorkerStep, lie: Lie | Collude, shard: int) -> bool:
        """Strategy "covered" forges a shard only if colluders are assigned copy_count copies."""
        if lie.strategy != "covered":
            return True
        channel, last_copy = self.effects.channel, self.job.spec.code.copy_count - 1
        is_covered = channel.get_value(self._get_key(step, "copy", shard, last_copy)) is not None
        decision_key = self._get_key(step, "forge", shard)
        return channel.propose_value(decision_key, str(is_covered)) == "True"

    def _abandon_forgery(self, step: WorkerStep, lie: Lie | Collude, shards: Sequence[int]) -> None:
        """Try to get the step refused before an audit contradicts the attested forgery."""
        faults = self.get_faults(step)
        for shard in shards:
            if not faults.is_silent and self._is_forgeable(step, lie, shard):
                step_id = step.plan.step_id
                signature = self.environment.sign(encode_error_statement(step_id, shard, "error"))
                report = ErrorReport(step_id, shard, "error", "a read failed", signature)
                super().send_frame(step, LEADER, report)
                faults.is_silent = True
                self.effects.reconnect()
