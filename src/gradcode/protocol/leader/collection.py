"""Gathers the integer sum of an attempt from relays and from the leader's own decoding."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from gradcode.coding import lift_residues, repair_wraparound
from gradcode.common.hashing import Buffer
from gradcode.protocol.decoder import Inputs, IntegerArray, SliceDecoder, decode_inputs
from gradcode.protocol.dispatch_messages import GroupReport, RepairOrder
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.partial_sums import PartialSums
from gradcode.protocol.leader.relay_sums import Merge, PartialSum, RelayTask
from gradcode.protocol.leader.relay_tasks import RelayTasks
from gradcode.protocol.messages import PartDigest, Round
from gradcode.training.numerics import TrainingState
from gradcode.verification.summary import Claims

Cell = tuple[int, int]  # A group and a slice.
Decoded = tuple[IntegerArray, bool] | None  # With whether the parity located an error.


class Collection:
    def __init__(
        self, attempt: Attempt, parent: TrainingState, advance: Callable[[], None]
    ) -> None:
        self._attempt = attempt
        self._parent = parent if parent.references else None
        self._advance = advance
        self.sums = PartialSums(attempt)
        self.relays = RelayTasks(attempt, self.sums, advance)
        self._decoders: defaultdict[Cell, SliceDecoder] = defaultdict(SliceDecoder)
        self._repairs: dict[Cell, tuple[PartialSum, tuple[int, ...]]] = {}
        self._recomputed: dict[int, Sequence[Buffer]] = {}  # By group and slice.
        self._max_liars = attempt.spec.config.coding.max_liars

    @property
    def is_complete(self) -> bool:
        return not self.sums.incomplete_slices

    def handle_report(self, report: GroupReport, now: float) -> None:
        group = report.group
        for coded in report.rounds:
            self.sums.evidence[group].rounds[coded.header.round_id] = coded
        if report.is_decodable:
            self.relays.decodable_at[group] = now
        if report.suspect_relays:
            self.relays.handle_suspects(group, report.suspect_relays, now)
        for index in report.failed_repairs:
            if self._repairs.pop((group, index), None):
                self.sums.disputed_groups.add(group)

    def handle_part(self, header: Round, part: PartDigest, payload: Buffer) -> None:
        group, index = cell = (header.group, part.slice_index)
        self.sums.evidence[group].parts.append(part)
        if group in self.sums.missing[index]:
            self._decoders[cell].add_part(part, payload)
            self._decode_cell(cell)

    def reject_sum(
        self,
        rejected: PartialSum,
        wrong_segments: tuple[int, ...],
        claims: Claims,
        may_repair: bool,
        now: float,
    ) -> None:
        """Replace a sum that fails its fingerprints: trace it, repair it or recompute it."""
        self.sums.remove_sum(rejected)
        if isinstance(rejected.source, Merge):
            self.relays.merges.reject_sum(rejected.source)
            return
        if isinstance(rejected.source, RelayTask):
            self.relays.start_trace(rejected, claims, now)
            return
        group, index = cell = (rejected.groups[0], rejected.slice_index)
        self._decoders[cell] = SliceDecoder()
        sums = self.sums
        if may_repair and group not in sums.disputed_groups | sums.withdrawn_groups:
            sums.suspect_groups[group] = True
            self._repairs[cell] = (rejected, wrong_segments)
            order = RepairOrder(self._attempt.plan.step_id, group, index, wrong_segments)
            self._attempt.send_to_group(group, order)
        else:
            self.sums.disputed_groups.add(group)

    def withdraw_group(self, group: int) -> None:
        """Stop waiting for the workers of a group that the leader recomputes."""
        self.sums.withdrawn_groups.add(group)
        self.relays.withdraw_group(group, self.sums.list_missing_slices(group))

    def accept_recomputed_sums(self, group: int, packed_sums: Sequence[Buffer]) -> None:
        self._recomputed[group] = packed_sums
        if not self.relays.is_tracing:
            self.add_recomputed_sums()

    def add_recomputed_sums(self) -> None:
        for group, packed_sums in self._recomputed.items():
            if slices := self.sums.list_missing_slices(group):
                self._add_own_sums(
                    [PartialSum(i, (group,), packed_sums[i], "recomputed") for i in slices]
                )

    def free_sums(self) -> None:
        self.sums.by_slice, self._recomputed = [[] for _ in self.sums.by_slice], {}

    def _get_reference(self, cell: Cell) -> IntegerArray | None:
        attempt = self._attempt
        if self._parent is None:
            return None
        reference = attempt.job.numerics.get_reference(self._parent, cell[0], attempt.scales)
        assert reference is not None
        return attempt.layout.gather_segments(reference, attempt.slices[cell[1]])

    def _decode_cell(self, cell: Cell) -> None:
        decoder, repair = self._decoders[cell], self._repairs.get(cell)
        segments = repair[1] if repair else ()
        headers = (coded.header for coded in self.sums.evidence[cell[0]].rounds.values())
        inputs = decoder.take_inputs([header for header in headers if header.segments == segments])
        if inputs is None:
            return

        def accept_result(result: Decoded) -> None:
            group, index = cell
            if decoder is not self._decoders.get(cell) or group not in self.sums.missing[index]:
                return
            if result is None or result[1]:
                self._attempt.event_counts["parity_errors"] += 1
                self.sums.disputed_groups.add(group)
            if result is None:
                decoder.reject_inputs(inputs)
                self._decode_cell(cell)
            else:
                source = "repaired" if repair else "decoded"
                self._add_own_sums([PartialSum(index, (group,), result[0], source)])  # type: ignore[arg-type]
            self._advance()

        decode = partial(self._repair_sum, *repair) if repair else partial(self._decode, cell)
        self._attempt.environment.submit("coding", partial(decode, inputs), accept_result)

    def _decode(self, cell: Cell, inputs: Inputs) -> Decoded:
        length = self._attempt.layout.get_length(self._attempt.slices[cell[1]])
        if (decoded := decode_inputs(inputs, length, self._max_liars)) is None:
            return None
        values = lift_residues(decoded.residues, inputs.rounds[0].prime, self._get_reference(cell))
        return values, decoded.has_parity_errors

    def _repair_sum(
        self, wrapped: PartialSum, segments: tuple[int, ...], inputs: Inputs
    ) -> Decoded:
        layout, code = self._attempt.layout, self._attempt.spec.code
        decoded = decode_inputs(inputs, layout.get_length(segments), self._max_liars)
        if decoded is None:
            return None
        slice_segments = self._attempt.slices[wrapped.slice_index]
        offsets = layout.offsets - layout.offsets[slice_segments.start]
        indexes = np.concatenate([np.arange(offsets[s], offsets[s + 1]) for s in segments])
        reference = self._get_reference((wrapped.groups[0], wrapped.slice_index))
        values = wrapped.unpack_values(layout.get_length(slice_segments)).copy()
        values[indexes] = repair_wraparound(
            values[indexes],
            code.prime,
            decoded.residues,
            code.repair_prime,
            None if reference is None else reference[indexes],
        )
        return values, decoded.has_parity_errors

    def _add_own_sums(self, partial_sums: list[PartialSum]) -> None:
        """Add sums of one group."""
        (group,) = partial_sums[0].groups
        for partial_sum in partial_sums:
            self.sums.add_sum(partial_sum)
            self._decoders.pop((group, partial_sum.slice_index), None)
            self._repairs.pop((group, partial_sum.slice_index), None)
        self.relays.withdraw_group(group, [partial_sum.slice_index for partial_sum in partial_sums])
