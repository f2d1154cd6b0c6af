"""A colluding worker. It signs whatever the coalition's tactic says, and has no bit budget."""

import dataclasses
from collections.abc import Sequence

from blake3 import blake3
from msgspec.structs import replace

from gradcode.common.hashing import Buffer, compute_short_digest, derive_seed
from gradcode.protocol.messages import (
    LEADER,
    Attestation,
    AttestationRequest,
    Encode,
    ErrorReport,
    Message,
    Part,
    Progress,
    WorkerOrder,
)
from gradcode.protocol.parts import encode_part
from gradcode.protocol.statements import encode_part_statement
from gradcode.protocol.worker.core import WorkerCore, WorkerStep
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import ShardFailure, ShardResult
from gradcode.verification.summary import compute_checksum, summarize_shard
from simulation.adversary.coalition import Coalition, Plot
from simulation.nodes import WorkerProcess
from simulation.processes import HashKey

COMPUTE_FACTOR = 0.01


def corrupt_worker(process: WorkerProcess, core: WorkerCore, coalition: Coalition) -> None:
    """Change the type of core in place, since its running tasks call back into it."""
    core.__class__, core.coalition, core.false_payloads = ColludingWorker, coalition, set()
    process.compute_factor = COMPUTE_FACTOR


class ColludingWorker(WorkerCore):
    coalition: Coalition
    false_payloads: set[bytes]  # Short digests of parts that a recomputation would contradict.

    def handle_message(self, message: WorkerOrder) -> None:
        step = self.steps.get(message.step_id) if isinstance(message, AttestationRequest) else None
        if step and step.parent_id in self.coalition.simulation.weights:
            plot = self._get_plot(step)  # The leader counts signatures that it has not asked for.
            own_shards = self.job.spec.get_served_shards(message.group, message.group_count)
            for shard in (*own_shards, plot.shard):
                if isinstance(result := self._claim_shard(plot, shard), ShardResult):
                    step.results[shard] = result
                    step.reported.add(shard)
        super().handle_message(message)

    def compute_shard(self, step: WorkerStep, weights, shard: int) -> ShardResult | ShardFailure:
        plot = self._get_plot(step)
        kind = plot.tactic.error_report
        if kind in ("error", "unavailable") and not self.coalition.is_withholding:
            kind = ""  # Nobody can disprove these, so they are a way to withhold.
        if kind == "unavailable" or (kind and derive_seed(self.name, step.plan.step_id) % 3 == 0):
            return ShardFailure(kind, "HTTP status 503")
        return self._claim_shard(plot, shard)

    def encode_slice(
        self, step: WorkerStep, order: Encode, segments: range, shards: Sequence[QuantizedShard]
    ) -> Buffer:
        coalition, plot, bundle = self.coalition, self._get_plot(step), range(*order.bundle)
        part = true_part = super().encode_slice(step, order, segments, shards)
        if plot.tactic.carrier in ("parts", "both") and plot.shard in bundle:
            error = coalition.create_collision(plot, self.job.layout.padded_length)
            forged = coalition.forge_shard(
                plot, error if error.any() else coalition.create_error(plot)
            )
            shown = [
                forged.quantized if n == plot.shard else shards[n - bundle.start] for n in bundle
            ]
            part = encode_part(self.job.spec, self.job.layout, shown, order.point, segments)
        results = [coalition.compute_shard(plot, n) for n in bundle]
        failures = [result for result in results if isinstance(result, ShardFailure)]
        if failures or bytes(part) != bytes(true_part):
            self._record_lie()
            has_overflow = any(set(item.overflow_segments) & set(segments) for item in failures)
            if has_overflow or not failures:
                self.false_payloads.add(compute_short_digest(part))
        return part

    def summarize_shard(self, step: WorkerStep, key: bytes, shard: int, result) -> bytes:
        coalition, plot, seed = self.coalition, self._get_plot(step), derive_seed(self.name)
        policy, layout = plot.tactic.attestation, self.job.layout
        summary = true_summary = summarize_shard(layout, key, result)
        is_forged = policy in ("forged", "distinct") or (policy == "split" and seed % 2)
        if shard == plot.shard and is_forged:
            forged = coalition.forge_shard(plot, coalition.create_error(plot))
            if policy == "distinct":
                forged = dataclasses.replace(forged, loss=float(seed))
            summary = summarize_shard(layout, key, forged)
        if summary != true_summary or isinstance(
            coalition.compute_shard(plot, shard), ShardFailure
        ):
            coalition.false_digests.add((key, shard, compute_short_digest(summary)))
            self._record_lie()
        return summary

    def send_frame(
        self, step: WorkerStep, destination: str, message: Message, payload: Buffer = b""
    ) -> None:
        coalition, plot = self.coalition, self._get_plot(step)
        tactic = plot.tactic
        match message:
            case Progress() if message.shard == plot.shard and tactic.shows_forged_checksum:
                forged = coalition.forge_shard(plot, coalition.create_error(plot))
                message = replace(message, checksum=compute_checksum(forged.quantized))
            case ErrorReport() if message.kind in ("overflow", "non_finite"):
                if isinstance(coalition.compute_shard(plot, message.shard), ShardResult):
                    coalition.false_signatures.add(message.signature)
                    self._record_lie()
            case Attestation() if tactic.attestation == "withheld" and coalition.is_withholding:
                return
            case Part() if self._is_part_withheld(plot, destination):
                if not tactic.invalid_part:
                    return
                message, payload = self._create_invalid_part(step, message, payload)
            case Part() if tactic.signs_parts_with_second_key and coalition.is_withholding:
                statement = encode_part_statement(message, compute_short_digest(payload))
                second_key = HashKey(blake3(self.environment.identity.public_key).digest())
                message = replace(message, signature=second_key.sign(statement))
            case Part() if compute_short_digest(payload) in self.false_payloads:
                coalition.false_signatures.add(message.signature)
        self.environment.send(destination, message, payload)

    def _get_plot(self, step: WorkerStep) -> Plot:
        return self.coalition.get_plot(step.plan.step_id)

    def _record_lie(self) -> None:
        self.coalition.simulation.liar_names.add(self.name)

    def _claim_shard(self, plot: Plot, shard: int) -> ShardResult | ShardFailure:
        if plot.tactic.hides_overflow:
            return self.coalition.get_plausible_shard(plot, shard)
        return self.coalition.compute_shard(plot, shard)

    def _create_invalid_part(
        self, step: WorkerStep, header: Part, payload: Buffer
    ) -> tuple[Part, Buffer]:
        spec, layout, segments = self.job.spec, self.job.layout, range(*header.segments)
        match self._get_plot(step).tactic.invalid_part:
            case "signature":
                return replace(header, signature=bytes(len(header.signature))), payload
            case "size":
                payload = bytes(4 * layout.get_length(segments))
            case "header":
                header = replace(header, wide_segments=(segments.stop,))
            case "unequal_size":
                payload = bytes(payload) + bytes(1 + header.point)
                self._record_lie()
            case "undecodable":
                payload = b"\xff" * len(payload)
                self._record_lie()
            case "point":
                shards = [step.results[shard].quantized for shard in range(*header.bundle)]
                point = spec.code.stripe_count + spec.config.coding.spare_senders - 1
                payload = encode_part(spec, layout, shards, point, segments)
                header = replace(header, point=point)
        statement = encode_part_statement(header, compute_short_digest(payload))
        return replace(header, signature=self.environment.sign(statement)), payload

    def _is_part_withheld(self, plot: Plot, destination: str) -> bool:
        policy = plot.tactic.withheld_parts if self.coalition.is_withholding else ""
        if policy == "most_relays":
            return destination not in (LEADER, *self._fetcher.relays[:1])
        return policy == "all" or (
            policy == "one_relay" and destination in self._fetcher.relays[1:2]
        )
