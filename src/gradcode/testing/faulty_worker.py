"""A worker's state machine that also lies as a fault file says. It does no I/O."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property, partial
from random import Random
from typing import Literal

import numpy as np
from msgspec.structs import replace

from gradcode.common.hashing import Buffer, compute_short_digest, derive_seed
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
)
from gradcode.protocol.worker.core import WorkerStep
from gradcode.schema.task import FloatArray
from gradcode.testing.faults import Collude, Lie
from gradcode.testing.liars import FORGERS, GradientUnavailable, ShardInputs
from gradcode.testing.slow_worker import SlowWorkerCore
from gradcode.testing.victims import draw_uniform
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import JobResources, ShardFailure, ShardResult

# How long after its vouch a colluder waits to learn that an accomplice is the auditor.
AUDITOR_WAIT_SECONDS = 0.02


@dataclass(frozen=True, eq=False)
class ForgedShard(QuantizedShard):
    honest: QuantizedShard | None  # None if the liar never shows the true gradient.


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

    def handle_weights(self, weights_id: str, weights: FloatArray) -> None:
        if any(getattr(f, "behavior", "") == "stale_gradient" for f in self.draw.faults.values()):
            self._previous_weights = next(reversed(self.weights.values()), None)
        super().handle_weights(weights_id, weights)

    def handle_message(self, message: Plan | Assign | Encode | FingerprintRequest) -> None:
        step = self.steps.get(message.step_id)
        if step and isinstance(message, FingerprintRequest) and message.is_audit:
            lie = self.find_lie(step)
            for shard in message.shards if lie and lie.abandon else ():
                self.effects.channel.propose_value(self._get_key(step, "auditor", shard), "1")
        super().handle_message(message)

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
            step.plan.version,
            shard,
            step.scales,
            self._derive_seed(lie, step, shard),
            lambda: self._half_batch_job,
        )
        try:
            forged = FORGERS[lie.behavior](inputs)
            needs_honest = lie.target != "both" or lie.strategy == "covered"
            honest = inputs.honest.quantized if needs_honest else None
        except GradientUnavailable:
            return super().compute_result(step, weights, shard)
        shard_pair = ForgedShard(forged.quantized.values, forged.quantized.energies, honest)
        return ShardResult(shard_pair, forged.loss)

    def encode_slice(
        self, step: WorkerStep, order: Encode, slice_index: int, shards: Sequence[QuantizedShard]
    ) -> Buffer:
        shown = self._select_shards(step, "message", order.shards, shards)
        payload = super().encode_slice(step, order, slice_index, shown)
        if (lie := self.find_lie(step)) is None:
            return payload
        if lie.behavior == "garbage":
            return Random(self._derive_seed(lie, step)).randbytes(len(payload))
        if lie.behavior == "stale_message":
            stale, self._stale_payload = self._stale_payload, payload
            return np.resize(np.frombuffer(stale, np.uint8), len(payload)).tobytes()
        return payload

    def summarize_shards(
        self, step: WorkerStep, request: FingerprintRequest, shards: Sequence[QuantizedShard]
    ) -> list[bytes]:
        shown = self._select_shards(step, "fingerprint", request.shards, shards)
        return super().summarize_shards(step, request, shown)

    def send_frame(
        self, step: WorkerStep, destination: str, message: Message, payload: Buffer = b""
    ) -> None:
        lie = self.find_lie(step)
        for frame in self._rewrite_frame(step, lie, message, payload):
            super().send_frame(step, destination, *frame)
        if lie and lie.abandon and isinstance(message, Vouch):
            abandon = partial(self._abandon_forgery, step, message.shards)
            self.effects.call_later(AUDITOR_WAIT_SECONDS, abandon)

    def _rewrite_frame(
        self, step: WorkerStep, lie: Lie | Collude | None, message: Message, payload: Buffer
    ) -> list[tuple[Message, Buffer]]:
        frames = [(message, payload)]
        if lie is None:
            return frames
        step_id = step.plan.step_id
        if isinstance(message, Ready) and lie.strategy == "answer_first" and self.group is not None:
            # The leader ignores the claims on shards that this worker does not hold.
            shards = self.job.spec.get_group_shards(self.group)
            frames += [(Progress(step_id, shard, 0.0, float("nan")), b"") for shard in shards]
        elif isinstance(message, Progress) and lie.strategy == "covered":
            self._announce_copy(step, message.shard)
        elif isinstance(message, Part) and lie.behavior == "equivocate":
            other = bytes([payload[0] ^ 1]) + bytes(payload[1:])
            digest = compute_short_digest(other)
            statement = encode_part_statement(message.round_id, message.slice_index, digest)
            frames.append((replace(message, signature=self.environment.sign(statement)), other))
            Random(self._derive_seed(lie, step, message.slice_index)).shuffle(frames)
        elif isinstance(message, Part | Vouch) and lie.behavior == "replay":
            return self._replay_frame(message, payload)
        return frames

    def _replay_frame(self, message: Part | Vouch, payload: Buffer) -> list[tuple[Message, Buffer]]:
        """Return the previous frame of this type: with the new header fields, and unchanged."""
        old_message, old_payload = self._old_frames.get(type(message), (message, payload))
        self._old_frames[type(message)] = (message, payload)
        relabeled = replace(message, signature=old_message.signature)
        return [(relabeled, old_payload), (old_message, old_payload)]

    @cached_property
    def _old_frames(self) -> dict[type, tuple[Part | Vouch, Buffer]]:
        return {}

    @cached_property
    def _half_batch_job(self) -> JobResources:
        spec = self.job.spec
        batch_size = max(spec.config.training.batch_size // 2, spec.shard_count)
        training = replace(spec.config.training, batch_size=batch_size)
        halved = replace(spec, config=replace(spec.config, training=training))
        return JobResources(spec, self.effects.create_task(halved))

    def _derive_seed(self, lie: Lie | Collude, step: WorkerStep, *context: int) -> int:
        owner = self.name if isinstance(lie, Lie) else ""
        return derive_seed(self.draw.seed, owner, step.plan.version, *context)

    def _select_shards(
        self,
        step: WorkerStep,
        target: str,
        numbers: Sequence[int],
        shards: Sequence[QuantizedShard],
    ) -> list[QuantizedShard]:
        """Replace each forged shard by the honest one where the lie does not apply."""
        lie, shown = self.find_lie(step), list(shards)
        for index, (number, shard) in enumerate(zip(numbers, shards, strict=True)):
            if isinstance(shard, ForgedShard) and shard.honest is not None:
                is_target = lie is not None and lie.target in ("both", target)
                if not (lie and is_target and self._is_forgeable(step, lie, number)):
                    shown[index] = shard.honest
        return shown

    @staticmethod
    def _get_key(step: WorkerStep, *parts: object) -> str:
        return "-".join(map(str, (step.plan.step_id.hex(), *parts)))

    def _announce_copy(self, step: WorkerStep, shard: int) -> None:
        for copy in range(self.job.spec.code.copy_count):
            key = self._get_key(step, "copy", shard, copy)
            if self.effects.channel.propose_value(key, self.name) == self.name:
                return

    def _is_forgeable(self, step: WorkerStep, lie: Lie | Collude, shard: int) -> bool:
        """Strategy "covered" forges a shard only if colluders computed all its copies."""
        if lie.strategy != "covered":
            return True
        channel, last_copy = self.effects.channel, self.job.spec.code.copy_count - 1
        is_covered = channel.get_value(self._get_key(step, "copy", shard, last_copy)) is not None
        decision_key = self._get_key(step, "forge", shard)
        return channel.propose_value(decision_key, str(is_covered)) == "True"

    def _abandon_forgery(self, step: WorkerStep, shards: Sequence[int]) -> None:
        """Try to get the step refused if an honest worker audits one of the forged shards."""
        lie, faults, channel = self.find_lie(step), self.get_faults(step), self.effects.channel
        for shard in shards:
            is_safe = channel.get_value(self._get_key(step, "auditor", shard)) is not None
            if lie and not (is_safe or faults.is_silent) and self._is_forgeable(step, lie, shard):
                step_id = step.plan.step_id
                signature = self.environment.sign(
                    encode_objection_statement(step_id, shard, "error")
                )
                objection = Objection(step_id, shard, "error", "a read failed", signature)
                super().send_frame(step, LEADER, objection)
                faults.is_silent = True
                self.effects.reconnect()
