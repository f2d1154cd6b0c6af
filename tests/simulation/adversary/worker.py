"""A colluding worker. It answers instantly, and signs whatever the coalition's tactic says."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace

import numpy as np

from gradcode.common.hashing import compute_short_digest, derive_seed
from gradcode.protocol.encoding import encode_part
from gradcode.protocol.messages import (
    KEY_PREFIX_SIZE,
    LEADER,
    Assign,
    Attestation,
    AttestationRequest,
    Encode,
    ErrorReport,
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
from gradcode.training.shard import ShardFailure, ShardResult
from gradcode.verification.summary import compute_checksum, summarize_shard
from simulation.adversary.coalition import Coalition, Plot
from simulation.nodes import WorkerProcess


class ColludingWorker:
    """Has the interface of WorkerCore."""

    def __init__(self, process: WorkerProcess, coalition: Coalition) -> None:
        self._process, self._coalition = process, coalition
        self._job = coalition.simulation.job
        self._dispatchers: dict[Plot, str] = {}
        self._requests: dict[Plot, AttestationRequest] = {}
        self._claimed: defaultdict[Plot, set[int]] = defaultdict(set)
        self._attested: defaultdict[bytes, set[int]] = defaultdict(set)  # By key.

    def list_plans_without_weights(self) -> list[Plan]:
        return []

    def handle_weights(self, weights_id, weights) -> None:
        """The coalition has every parent at once."""

    def handle_message(self, message: WorkerOrder) -> None:
        plot = self._coalition.get_plot(message.step_id)
        if isinstance(message, Plan):
            self._dispatchers[plot] = message.dispatcher
            self._process.send(message.dispatcher, Ready(message.step_id, 0))
        elif plot not in self._dispatchers:
            return
        elif isinstance(message, Assign):
            self._attest_shards(plot, self._claim_shards(plot, message.shards))
        elif isinstance(message, Encode):
            if len(self._claim_shards(plot, message.shards)) == len(message.shards):
                self._send_parts(plot, message)
        elif isinstance(message, AttestationRequest):
            self._requests[plot] = message
            # The dispatcher accepts signatures on shards that it has dealt to other members.
            self._attest_shards(plot, self._job.spec.get_group_shards(message.group))
            self._attest_shards(plot, self._claimed[plot])
            self._attest_shards(plot, [plot.shard])

    def _is_claimable(self, plot: Plot, shard: int) -> bool:
        result = self._coalition.compute_shard(plot, shard)
        return plot.tactic.hides_overflow or isinstance(result, ShardResult)

    def _claim_shards(self, plot: Plot, shards: Iterable[int]) -> list[int]:
        """Report progress or an error for each new shard. Return those that it has claimed."""
        kind = plot.tactic.error_report
        if kind in ("error", "unavailable") and not self._coalition.is_withholding:
            kind = ""  # Nobody can disprove these, so they are a way to withhold.
        for shard in shards:
            result = self._coalition.compute_shard(plot, shard)
            true_kind = result.kind if isinstance(result, ShardFailure) else ""
            if kind and derive_seed(self._process.name, plot.plan.step_id) % 3 == 0:
                self._report_error(plot, shard, kind, not true_kind)
            elif not self._is_claimable(plot, shard):
                self._report_error(plot, shard, true_kind, False)
            elif shard not in self._claimed[plot]:
                self._claimed[plot].add(shard)
                progress = Progress(plot.plan.step_id, shard, 1e-9, self._get_checksum(plot, shard))
                self._process.send(self._dispatchers[plot], progress)
        return [shard for shard in shards if shard in self._claimed[plot]]

    def _get_checksum(self, plot: Plot, shard: int) -> bytes:
        """Three of four schedules hide the forgery until after the cut."""
        coalition = self._coalition
        if shard == plot.shard and coalition.simulation.schedule.seed % 4 == 3:
            return compute_checksum(
                coalition.forge_shard(plot, coalition.create_error(plot)).quantized
            )
        return compute_checksum(coalition.get_plausible_shard(plot, shard).quantized)

    def _report_error(self, plot: Plot, shard: int, kind, is_false: bool) -> None:
        fields = (plot.plan.step_id, shard, kind)
        signature = self._sign(encode_error_statement(*fields), is_false and kind != "error")
        self._process.send(self._dispatchers[plot], ErrorReport(*fields, "", signature))

    def _sign(self, statement: bytes, is_false: bool) -> bytes:
        signature = self._process.sign(statement)
        if is_false:
            self._coalition.false_signatures.add(signature)
            self._coalition.simulation.liar_names.add(self._process.name)
        return signature

    def _send_parts(self, plot: Plot, order: Encode) -> None:
        coalition, tactic, layout = self._coalition, plot.tactic, self._job.layout
        routes = order.routes
        if coalition.is_withholding:
            if tactic.withheld_parts == "all" or (order.segments and tactic.repair == "withheld"):
                return
            if tactic.withheld_parts == "most_relays":
                kept_names = (LEADER, min(routes.values()))
                routes = {index: name for index, name in routes.items() if name in kept_names}
            if tactic.withheld_parts == "one_relay":
                victim = max(routes.values()) or None  # Never the leader.
                routes = {index: name for index, name in routes.items() if name != victim}
        error = np.zeros(layout.padded_length, np.int32)
        if tactic.repair == "forged" if order.segments else tactic.carrier in ("parts", "both"):
            collision = coalition.create_collision(plot, len(error))
            # A repair can only add multiples of the first prime.
            collision *= self._job.spec.code.prime if order.segments else 1
            error = collision if collision.any() else coalition.create_error(plot)
        true_shards = [coalition.get_plausible_shard(plot, n).quantized for n in order.shards]
        shards = list(true_shards)
        if error.any() and plot.shard in order.shards:
            shards[order.shards.index(plot.shard)] = coalition.forge_shard(plot, error).quantized
        has_failure = any(isinstance(plot.results[n], ShardFailure) for n in order.shards)
        slices = layout.split_slices(plot.plan.slice_count)
        for index, destination in routes.items():
            arguments = (order.coefficients, order.prime, order.segments or slices[index])
            payload = true_payload = bytes(encode_part(layout, true_shards, *arguments))
            if shards != true_shards:
                payload = bytes(encode_part(layout, shards, *arguments))
            statement = encode_part_statement(order.round_id, index, compute_short_digest(payload))
            signature = self._sign(statement, has_failure or payload != true_payload)
            part = Part(order.step_id, order.round_id, index, signature)
            self._process.send(destination, part, payload)

    def _attest_shards(self, plot: Plot, shards: Iterable[int]) -> None:
        coalition, request = self._coalition, self._requests.get(plot)
        if request is None or (plot.tactic.attestation == "withheld" and coalition.is_withholding):
            return
        key = request.key
        shards = [n for n in sorted({*shards} - self._attested[key]) if self._is_claimable(plot, n)]
        if not shards:
            return
        own_shards = self._job.spec.get_group_shards(request.group)
        summaries = {shard: self._summarize_shard(plot, key, shard) for shard in shards}
        # An attestation of a foreign shard is dropped unless the group has been dealt that shard.
        self._attested[key].update(n for n in shards if n in own_shards or n in self._claimed[plot])
        fields = (tuple(shards), tuple(map(compute_short_digest, summaries.values())))
        signature = self._process.sign(encode_attestation_statement(request.step_id, key, *fields))
        message = Attestation(request.step_id, key[:KEY_PREFIX_SIZE], *fields, signature)
        payload = b"".join(summaries[shard] for shard in shards if shard in own_shards)
        self._process.send(self._dispatchers[plot], message, payload)

    def _summarize_shard(self, plot: Plot, key: bytes, shard: int) -> bytes:
        coalition, policy, layout = self._coalition, plot.tactic.attestation, self._job.layout
        seed = derive_seed(self._process.name)
        summary = true_summary = summarize_shard(
            layout, key, coalition.get_plausible_shard(plot, shard)
        )
        if shard == plot.shard and (
            policy in ("forged", "distinct") or (policy == "split" and seed % 2)
        ):
            forged = coalition.forge_shard(plot, coalition.create_error(plot))
            if policy == "distinct":
                forged = replace(forged, loss=float(seed))
            summary = summarize_shard(layout, key, forged)
        if summary != true_summary or isinstance(plot.results[shard], ShardFailure):
            coalition.false_digests.add((key, shard, compute_short_digest(summary)))
            coalition.simulation.liar_names.add(self._process.name)
        return summary
