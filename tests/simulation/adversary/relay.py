"""A colluding relay: the real state machine, with its inputs and outputs rewritten."""

from collections import defaultdict
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from gradcode.coding import lift_residues
from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.compression.packing import pack_integers, unpack_integers
from gradcode.pki.credentials import Identity
from gradcode.protocol.messages import (
    LEADER,
    MergedSum,
    Message,
    Part,
    PartDigest,
    Receipt,
    RelayOrder,
    Round,
    SliceSum,
    SumRequest,
    Trace,
    TracedGroup,
    TracedSum,
    TraceReply,
)
from gradcode.protocol.relay.core import Frame, GroupSum, RelayCore
from gradcode.protocol.signed_sums import sign_sum
from gradcode.protocol.statements import encode_trace_statement
from simulation.adversary.attack import MergeTactic
from simulation.adversary.coalition import Coalition, Plot
from simulation.adversary.worker import ColludingWorker
from simulation.nodes import RelayProcess


class ColludingRelay(RelayCore):
    def __init__(
        self, process: RelayProcess, coalition: Coalition, merge_tactic: MergeTactic = ""
    ) -> None:
        super().__init__(process, coalition.simulation.spec)
        self._name, self._coalition = process.name, coalition
        self._victims: defaultdict[bytes, set[str]] = defaultdict(set)  # By round_id.
        self._errors: dict[tuple[bytes, int], np.ndarray] = {}  # By step_id and slice.
        self._merge_tactic = merge_tactic
        if merge_tactic in ("equivocates", "swaps"):
            self._send, process.send = process.send, self._send_frame

    def handle_message(self, message: RelayOrder) -> None:
        if isinstance(message, Round) and self._get_fault(message.step_id) == "false_receipts":
            slices = range(self._coalition.get_plot(message.step_id).plan.slice_count)
            arrivals = tuple((message.round_id, i, n) for i in slices for n in message.workers)
            self.environment.send(message.dispatcher, Receipt(message.step_id, arrivals))
        if not (
            isinstance(message, SumRequest)
            and self._merge_tactic == "ignores_requests"
            and self._coalition.is_withholding
        ):
            super().handle_message(message)

    def handle_part(self, sender: Identity, header: Part, payload: Buffer) -> None:
        fault = self._get_fault(header.step_id)
        is_honest = not isinstance(
            self._coalition.simulation.clients[sender.name].core, ColludingWorker
        )
        is_dropped = fault in ("drop_all", "false_receipts")
        if fault == "drop_honest":
            is_dropped = is_honest and sender.public_key[0] % 2 == 1
        elif fault == "drop_two":
            victims = self._victims[header.round_id]
            if is_honest and len(victims) < 2:
                victims.add(sender.name)
            is_dropped = sender.name in victims
        if not is_dropped:
            super().handle_part(sender, header, payload)

    def create_sum(self, header: SliceSum, total: np.ndarray) -> Frame:
        plot = self._coalition.get_plot(header.step_id)
        error = self._coalition.create_collision(plot, len(total))
        if not error.any() and self._get_target_group(plot) in header.groups:
            error = self._create_error(plot, header.slice_index, error)
        if error.any():
            self._errors[header.step_id, header.slice_index] = error
            self._coalition.simulation.liar_names.add(self._name)
        state = self._steps.get(header.step_id, {}).get(header.slice_index)
        if state and self._get_fault(header.step_id) == "false_parity":
            header = replace(header, suspect_parts=state.sums[header.groups[0]].parts)
        return super().create_sum(header, total + error)

    def create_merged_sum(self, header: MergedSum, total: np.ndarray) -> Frame:
        if self._merge_tactic not in ("forges", "frames"):
            return super().create_merged_sum(header, total)
        coalition, plot = self._coalition, self._coalition.get_plot(header.step_id)
        segments = self._layout.split_slices(plot.plan.slice_count)[header.slice_index]
        error = self._layout.gather_segments(coalition.create_error(plot), segments)
        error = error + coalition.create_collision(plot, len(total))
        if error.any():
            coalition.simulation.liar_names.add(self._name)
        if self._merge_tactic == "frames":
            child = next(name for name in header.inputs if name != self._name)
            forged, _ = sign_sum(header.inputs[child], error, self.environment.sign)
            header = replace(header, inputs=header.inputs | {child: forged})
        return super().create_merged_sum(header, total + error)

    def _send_frame(self, name: str, message: Message, payload: Buffer = b"") -> None:
        """Sign a second sum, for the root or for the leader, of a slice that is merged."""
        is_target = (name == LEADER) == (self._merge_tactic == "swaps")
        if isinstance(message, SliceSum) and len(payload) and is_target:
            state = self.merger._get_state(message)
            if state and state.own_sum:
                values = unpack_integers(payload, self._layout.get_length(state.segments))
                message, payload = sign_sum(message, values + 1, self.environment.sign)
                self._coalition.simulation.liar_names.add(self._name)
        self._send(name, message, payload)

    def _get_fault(self, step_id: bytes) -> str:
        coalition = self._coalition
        return coalition.get_plot(step_id).tactic.relay_fault if coalition.is_withholding else ""

    def _get_target_group(self, plot: Plot) -> int:
        return plot.shard // self.spec.shards_per_group

    def _create_error(self, plot: Plot, slice_index: int, zeros: np.ndarray) -> np.ndarray:
        """Return what makes the sum of the target's group agree with the forged shard."""
        coalition, layout = self._coalition, self._layout
        if plot.tactic.carrier not in ("relay", "both"):
            return zeros
        segments = layout.split_slices(plot.plan.slice_count)[slice_index]
        error = layout.gather_segments(coalition.create_error(plot), segments)
        state = self._steps.get(plot.plan.step_id, {}).get(slice_index)
        if state and plot.tactic.carrier == "both":  # Some of the parts may be forged already.
            group = self._get_target_group(plot)
            error -= lift_residues(state.sums[group].decoded.residues, self.spec.code.prime)
            for shard in self.spec.get_group_shards(group):
                values = coalition.get_plausible_shard(plot, shard).quantized.values
                error += layout.gather_segments(values, segments)
        return error

    def _trace(self, trace: Trace, segments: range, sums: Mapping[int, GroupSum]) -> list[Frame]:
        plot = self._coalition.get_plot(trace.step_id)
        policy, error = plot.tactic.trace, self._errors.get((trace.step_id, trace.slice_index))
        if policy == "withheld" and self._coalition.is_withholding:
            return []
        if error is None or not policy.startswith("blame") or trace.expected.keys() - sums.keys():
            return super()._trace(trace, segments, sums)
        group = self._get_target_group(plot)
        group = group if group in trace.expected else min(trace.expected)
        values = lift_residues(sums[group].decoded.residues, self.spec.code.prime) + error
        parts = sums[group].parts
        if policy == "blame_with_collision":
            values -= self._coalition.create_collision(plot, len(values))
        if policy == "blame_unknown_round":
            parts = (*parts, PartDigest(parts[0].worker, b"unknown", trace.slice_index, b"", b""))
        payload = pack_integers(values)
        groups = (TracedGroup(group, compute_short_digest(payload), parts),)
        signature = self.environment.sign(encode_trace_statement(trace, groups))
        return [
            (TraceReply(trace.step_id, trace.slice_index, groups, signature), b""),
            (TracedSum(trace.step_id, trace.slice_index, group), payload),
        ]
