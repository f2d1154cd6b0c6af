"""Gathers the integer sum of an attempt from relays and from the leader's own decoding."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Literal

import numpy as np

from gradcode.coding import repair_wraparound
from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import Identity
from gradcode.protocol.decoder import (
    Inputs,
    IntegerArray,
    SignedPart,
    SliceDecoder,
    decode_group_sum,
    decode_inputs,
    get_part_size,
    verify_part,
)
from gradcode.protocol.group.rounds import GroupRounds
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.leader.recompute import Conviction
from gradcode.protocol.leader.relay_sums import (
    RelayTask,
    SignedSum,
    TraceResult,
    decode_traced_parts,
    read_signed_sum,
)
from gradcode.protocol.messages import (
    LEADER,
    Part,
    Receipt,
    RelayPlan,
    SliceSum,
    Trace,
    TracedPart,
    Withdraw,
)
from gradcode.protocol.rounds import CodedRound

Cell = tuple[int, int]  # A group and a slice.
MIN_TRACE_TIMEOUT_SECONDS = 1.0


@dataclass(frozen=True, eq=False)
class Piece:
    """The claimed sum of one slice over some groups."""

    slice_index: int
    groups: tuple[int, ...]
    values: IntegerArray
    source: RelayTask | Literal["decoded", "repaired", "recomputed"]


class Collection:
    def __init__(self, attempt: Attempt, advance: Callable[[], None]) -> None:
        self._attempt = attempt
        self._advance = advance
        self.groups = [GroupRounds(attempt, group) for group in range(attempt.spec.group_count)]
        self.disputed_groups: set[int] = set()  # Only a recomputation can settle these.
        self.convictions: list[Conviction] = []  # Of relays.
        self.is_over_budget = False
        self._pieces: dict[Cell, Piece] = {}
        self._decoders: defaultdict[Cell, SliceDecoder] = defaultdict(SliceDecoder)
        self._repairs: dict[Cell, tuple[Piece, tuple[int, ...]]] = {}
        self._signed_parts: defaultdict[int, list[SignedPart]] = defaultdict(list)
        self._rounds: dict[bytes, CodedRound] = {}
        self._tasks: dict[tuple[str, int], RelayTask] = {}
        self._max_liars = attempt.spec.config.coding.max_liars

    @property
    def is_complete(self) -> bool:
        return len(self._pieces) == len(self.groups) * len(self._attempt.slices)

    @property
    def is_tracing(self) -> bool:
        return any(task.state in ("tracing", "retracing") for task in self._tasks.values())

    def list_pieces(self) -> list[Piece]:
        return list(dict.fromkeys(self._pieces.values()))

    def list_unfinished_groups(self) -> list[GroupRounds]:
        return [
            rounds
            for rounds in self.groups
            if rounds.group not in self.disputed_groups
            and any((rounds.group, index) not in self._pieces for index in rounds.routes)
        ]

    def list_signed_parts(self, group: int) -> list[tuple[SignedPart, CodedRound]]:
        return [(part, self._rounds[part.header.round_id]) for part in self._signed_parts[group]]

    def start(self, now: float) -> None:
        attempt = self._attempt
        orders: defaultdict[str, dict[int, tuple[int, ...]]] = defaultdict(dict)
        for rounds in self.groups:
            for index, name in rounds.routes.items():
                if name != LEADER:
                    relay = attempt.fleet.relays[name]
                    task = self._tasks.setdefault((name, index), RelayTask(relay, index))
                    task.groups.append(rounds.group)
                    task.insufficient_groups.add(rounds.group)
                    orders[name][index] = tuple(task.groups)
        plan = attempt.plan
        for name in attempt.fleet.relays:
            message = RelayPlan(
                plan.step_id, plan.slice_count, orders[name], plan.live_steps, plan.version
            )
            attempt.environment.send(name, message)
        for rounds in self.groups:
            rounds.start(now)

    def hedge(self, now: float) -> None:
        timings = self._attempt.timings
        for task in self._tasks.values():
            if task.state == "collecting":
                timeout = timings.relay.get_timeout(3) + timings.part.get_timeout(1)
            elif task.state == "tracing":
                timeout = max(timings.part.get_timeout(4), MIN_TRACE_TIMEOUT_SECONDS)
            else:
                continue
            is_late = task.waiting_since is not None and now - task.waiting_since > timeout
            if is_late or not task.relay.is_connected:
                self._abandon_task(task, now)
        for group, index in list(self._repairs):
            is_decoding = self._decoders[group, index].is_busy
            if not is_decoding and not self.groups[group].can_finish_repair(index, now):
                del self._repairs[group, index]
                self.disputed_groups.add(group)
        for rounds in self.list_unfinished_groups():
            pending = {
                index: self._decoders[rounds.group, index].failed_counts
                for index in rounds.routes
                if self._lacks_parts(rounds, index)
            }
            for relay_name in rounds.hedge(pending, now):
                for index in pending:
                    suspect = self._tasks.get((relay_name, index))
                    if suspect and suspect.state == "collecting":
                        self._abandon_task(suspect, now)

    def handle_part(self, member: Member, header: Part, payload: Buffer, now: float) -> None:
        coded, index = self._find_round(header.round_id), header.slice_index
        if coded is None or (part := self._verify_part(member.identity, header, payload)) is None:
            return
        rounds = self.groups[coded.header.group]
        is_direct = rounds.routes[index] == LEADER or coded.header.kind in ("terminal", "repair")
        if not is_direct or not rounds.record_arrival(header.round_id, index, member.name, now):
            return
        self._signed_parts[rounds.group].append(part)
        if (rounds.group, index) not in self._pieces:
            self._decoders[rounds.group, index].add_part(part, payload)
            self._decode_cell((rounds.group, index))

    def handle_receipt(self, relay: Member, receipt: Receipt, now: float) -> None:
        cells = set()
        for round_id, index, name in receipt.arrivals:
            coded = self._find_round(round_id)
            if coded is None or coded.header.kind not in ("first", "patch"):
                continue
            rounds = self.groups[coded.header.group]
            if rounds.routes.get(index) == relay.name:
                rounds.record_arrival(round_id, index, name, now)
                cells.add((rounds.group, index))
        for group, index in cells:
            if self.groups[group].is_sufficient(index):
                self._mark_sufficient(self._tasks[relay.name, index], group, now)

    def handle_sum(self, relay: Member, header: SliceSum, payload: Buffer, now: float) -> None:
        task = self._tasks.get((relay.name, header.slice_index))
        if task is None or task.state != "collecting":
            return
        groups = set(header.groups)
        if not groups or len(groups) < len(header.groups) or not groups <= set(task.groups):
            return
        if task.waiting_since is not None:
            self._attempt.timings.relay.add_sample(now - task.waiting_since)
        task.state = "reading"
        length = self._attempt.layout.get_length(self._attempt.slices[task.slice_index])
        read = partial(read_signed_sum, relay.identity, header, payload, length)
        self._attempt.environment.submit("coding", read, partial(self._accept_sum, task))

    def handle_traced_part(
        self, relay: Member, message: TracedPart, payload: Buffer, now: float
    ) -> None:
        header = message.part
        task = self._tasks.get((relay.name, header.slice_index))
        if task is None or task.state != "tracing" or task.signed_sum is None:
            return
        coded = self._find_round(header.round_id)
        sender = coded and coded.members.get(message.worker)
        part = sender and self._verify_part(sender.identity, header, payload)
        key = (header.round_id, message.worker)
        is_relayed = coded and coded.header.kind in ("first", "patch")
        if not (part and is_relayed) or key in task.traced_parts:
            self._abandon_task(task, now)
            return
        task.traced_parts[key], task.waiting_since = (part, payload), now
        if len(task.traced_parts) == task.signed_sum.header.input_count:
            task.state = "retracing"
            parts = list(task.traced_parts.values())
            headers = {round_id: coded.header for round_id, coded in self._rounds.items()}
            decode = partial(decode_traced_parts, task.signed_sum, parts, headers, self._max_liars)
            self._attempt.environment.submit("coding", decode, partial(self._accept_trace, task))

    def reject_piece(
        self, piece: Piece, wrong_segments: tuple[int, ...], may_repair: bool, now: float
    ) -> None:
        """Replace a piece that fails its fingerprints: trace it, repair it or recompute it."""
        for group in piece.groups:
            del self._pieces[group, piece.slice_index]
        if isinstance(piece.source, RelayTask):
            self._start_trace(piece.source, now)
            return
        group, index = piece.groups[0], piece.slice_index
        self._decoders[group, index] = SliceDecoder()
        if (
            may_repair
            and piece.source == "decoded"
            and group not in self.disputed_groups
            and self.groups[group].order_repair(index, wrong_segments, now)
        ):
            self._repairs[group, index] = (piece, wrong_segments)
        else:
            self.disputed_groups.add(group)

    def accept_recomputed_sum(self, group: int, total: IntegerArray) -> None:
        self.disputed_groups.discard(group)
        for index, segments in enumerate(self._attempt.slices):
            values = self._attempt.layout.gather_segments(total, segments)
            self._add_direct_piece(Piece(index, (group,), values, "recomputed"))

    def _find_round(self, round_id: bytes) -> CodedRound | None:
        if round_id not in self._rounds:
            for rounds in self.groups:
                self._rounds.update(rounds.rounds)
        return self._rounds.get(round_id)

    def _verify_part(self, signer: Identity, header: Part, payload: Buffer) -> SignedPart | None:
        attempt = self._attempt
        if not 0 <= header.slice_index < len(attempt.slices):
            return None
        round_header, segments = (
            self._rounds[header.round_id].header,
            attempt.slices[header.slice_index],
        )
        if len(payload) != get_part_size(attempt.spec, attempt.layout, round_header, segments):
            return None
        return verify_part(signer, header, payload)

    def _lacks_parts(self, rounds: GroupRounds, index: int) -> bool:
        cell = (rounds.group, index)
        if cell in self._pieces or cell in self._repairs or self._decoders[cell].is_busy:
            return False
        task = self._tasks.get((rounds.routes[index], index))
        return task is None or (
            task.state == "collecting" and rounds.group in task.insufficient_groups
        )

    def _get_reference(self, cell: Cell) -> IntegerArray | None:
        attempt = self._attempt
        reference = attempt.job.numerics.get_reference(attempt.parent, cell[0], attempt.scales)
        if reference is None:
            return None
        return attempt.layout.gather_segments(reference, attempt.slices[cell[1]])

    def _decode_cell(self, cell: Cell) -> None:
        decoder, repair = self._decoders[cell], self._repairs.get(cell)
        inputs = decoder.take_inputs(
            [
                header
                for header in self.groups[cell[0]].list_headers(is_repair=repair is not None)
                if repair is None or header.segments == repair[1]
            ]
        )
        if inputs is None:
            return

        def accept_result(result: tuple[IntegerArray, bool] | None) -> None:
            if decoder is self._decoders[cell]:
                decoder.reject_inputs(inputs)
                self._accept_group_sum(cell, result, "repaired" if repair else "decoded")
                if cell not in self._pieces:
                    self._decode_cell(cell)
                self._advance()

        decode = partial(self._repair_piece, *repair) if repair else partial(self._decode, cell)
        self._attempt.environment.submit("coding", partial(decode, inputs), accept_result)

    def _decode(self, cell: Cell, inputs: Inputs) -> tuple[IntegerArray, bool] | None:
        length = self._attempt.layout.get_length(self._attempt.slices[cell[1]])
        return decode_group_sum(inputs, length, self._max_liars, self._get_reference(cell))

    def _repair_piece(
        self, piece: Piece, segments: tuple[int, ...], inputs: Inputs
    ) -> tuple[IntegerArray, bool] | None:
        layout, code = self._attempt.layout, self._attempt.spec.code
        decoded = decode_inputs(inputs, layout.get_length(segments), self._max_liars)
        if decoded is None:
            return None
        offsets = layout.offsets - layout.offsets[self._attempt.slices[piece.slice_index].start]
        indexes = np.concatenate([np.arange(offsets[s], offsets[s + 1]) for s in segments])
        reference = self._get_reference((piece.groups[0], piece.slice_index))
        values = piece.values.copy()
        values[indexes] = repair_wraparound(
            values[indexes],
            code.prime,
            decoded.residues,
            code.repair_prime,
            None if reference is None else reference[indexes],
        )
        return values, decoded.has_parity_errors

    def _accept_group_sum(
        self,
        cell: Cell,
        result: tuple[IntegerArray, bool] | None,
        source: Literal["decoded", "repaired"],
    ) -> None:
        if result is None or result[1]:
            self._attempt.event_counts["parity_errors"] += 1
            self.disputed_groups.add(cell[0])
        if result is not None:
            self._add_direct_piece(Piece(cell[1], (cell[0],), result[0], source))

    def _add_direct_piece(self, piece: Piece) -> None:
        group, index = cell = (piece.groups[0], piece.slice_index)
        if cell in self._pieces:
            return
        self._pieces[cell] = piece
        self._decoders.pop(cell, None)
        self._repairs.pop(cell, None)
        task = self._tasks.get((self.groups[group].routes[index], index))
        if task and task.state == "collecting":
            withdrawal = Withdraw(self._attempt.plan.step_id, group, index)
            self._attempt.environment.send(task.relay.name, withdrawal)
            self._mark_sufficient(task, group, self._attempt.environment.get_time())
        if task and task.state in ("collecting", "reading") and not self._list_missing_groups(task):
            task.state = "closed"

    def _list_missing_groups(self, task: RelayTask) -> list[int]:
        return [group for group in task.groups if (group, task.slice_index) not in self._pieces]

    @staticmethod
    def _mark_sufficient(task: RelayTask, group: int, now: float) -> None:
        if group in task.insufficient_groups:
            task.insufficient_groups.remove(group)
            if not task.insufficient_groups:
                task.waiting_since = now

    def _accept_sum(self, task: RelayTask, signed_sum: SignedSum | None) -> None:
        if task.state != "reading":
            return
        now, missing = self._attempt.environment.get_time(), self._list_missing_groups(task)
        task.state, task.signed_sum = "closed", signed_sum
        if signed_sum is None or not set(missing) <= set(signed_sum.header.groups):
            self._abandon_task(task, now)
        elif signed_sum.header.has_parity_errors:
            self._start_trace(task, now)
        else:
            piece = Piece(task.slice_index, signed_sum.header.groups, signed_sum.values, task)
            self._pieces.update({(group, task.slice_index): piece for group in piece.groups})
        self._advance()

    def _start_trace(self, task: RelayTask, now: float) -> None:
        task.state, task.waiting_since = "tracing", now
        self._attempt.event_counts["traces"] += 1
        message = Trace(self._attempt.plan.step_id, task.slice_index)
        self._attempt.environment.send(task.relay.name, message)

    def _accept_trace(self, task: RelayTask, result: TraceResult | None) -> None:
        now, task.state = self._attempt.environment.get_time(), "closed"
        if result is not None and task.signed_sum is not None:
            if result.conviction:
                self.convictions.append(result.conviction)
            has_errors = any(entry is None or entry[1] for entry in result.sums.values())
            if task.signed_sum.header.has_parity_errors and not has_errors:
                self._attempt.fleet.add_strike(task.relay.name, now, 2)
            for part, _ in task.traced_parts.values():
                self._signed_parts[self._rounds[part.header.round_id].header.group].append(part)
            for group, entry in result.sums.items():
                self._accept_group_sum((group, task.slice_index), entry, "decoded")
        self._abandon_task(task, now)
        self._advance()

    def _abandon_task(self, task: RelayTask, now: float) -> None:
        """Stop relying on the relay for this slice; workers resend what is still missing."""
        task.state, task.traced_parts = "closed", {}
        missing = [g for g in self._list_missing_groups(task) if g not in self.disputed_groups]
        if missing:
            self._attempt.event_counts["abandoned_relays"] += 1
            self._attempt.fleet.add_strike(task.relay.name, now)
        for group in missing:
            self.is_over_budget |= not self.groups[group].reroute(task.slice_index, now)
