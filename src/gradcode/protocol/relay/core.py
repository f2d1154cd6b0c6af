"""A relay's state machine: decodes its slices of each group, and sends the leader their sum."""

from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.compression.layout import Layout
from gradcode.compression.packing import pack_integers
from gradcode.pki.credentials import Identity
from gradcode.protocol.decoder import (
    Inputs,
    IntegerArray,
    SignedPart,
    SliceDecoder,
    compute_input_digest,
    decode_group_sum,
    get_part_size,
    verify_part,
)
from gradcode.protocol.environment import Environment
from gradcode.protocol.messages import (
    LEADER,
    Part,
    Receipt,
    RelayPlan,
    Round,
    SliceSum,
    Trace,
    TracedPart,
    Withdraw,
    encode_sum_statement,
)
from gradcode.schema.job import JobSpec
from gradcode.transport.frames import get_wire_size

MAX_EARLY_PARTS = 256  # For each worker; their bytes are bounded by the bit budget.


@dataclass
class SliceState:
    decoders: dict[int, SliceDecoder]  # Of the groups that are still missing.
    length: int
    groups: list[int] = field(default_factory=list)
    total: IntegerArray | None = None
    parts: list[tuple[SignedPart, Buffer]] = field(default_factory=list)  # Kept for a trace.
    has_parity_errors: bool = False


@dataclass
class RelayStep:
    step_id: bytes
    segments: list[range]
    slices: dict[int, SliceState]
    rounds: defaultdict[int, list[Round]] = field(default_factory=lambda: defaultdict(list))
    rounds_by_id: dict[bytes, Round] = field(default_factory=dict)
    received: set[tuple[bytes, int, str]] = field(default_factory=set)
    unreported: list[tuple[bytes, int, str]] = field(default_factory=list)


class RelayCore:
    """gradcode.testing overrides create_sum."""

    def __init__(self, environment: Environment, spec: JobSpec) -> None:
        self.environment = environment
        self.spec = spec
        self._layout = Layout(spec.inputs.regions)
        self._steps: dict[bytes, RelayStep] = {}
        # Parts that overtook the leader's description of their round.
        self._early_parts: defaultdict[Identity, deque[tuple[Part, Buffer]]] = defaultdict(deque)
        self._early_bytes: Counter[Identity] = Counter()

    def handle_message(self, message: RelayPlan | Round | Withdraw | Trace) -> None:
        if isinstance(message, RelayPlan):
            self._handle_plan(message)
        elif (step := self._steps.get(message.step_id)) is None:
            return
        elif isinstance(message, Round):
            self._handle_round(step, message)
        elif (state := step.slices.get(message.slice_index)) is None:
            return
        elif isinstance(message, Withdraw):
            state.decoders.pop(message.group, None)
            self._send_sum_if_complete(step, message.slice_index)
        else:
            for part, payload in state.parts:
                traced = TracedPart(step.step_id, part.signer.name, part.header)
                self.environment.send(LEADER, traced, payload)

    def handle_part(self, sender: Identity, header: Part, payload: Buffer) -> None:
        step = self._steps.get(header.step_id)
        round_header = step and step.rounds_by_id.get(header.round_id)
        if not (step and round_header):
            self._keep_early_part(sender, header, payload)
            return
        index, arrival = header.slice_index, (header.round_id, header.slice_index, sender.name)
        if (
            index not in step.slices
            or sender.name not in round_header.workers
            or arrival in step.received
            or len(payload)
            != get_part_size(self.spec, self._layout, round_header, step.segments[index])
            or (part := verify_part(sender, header, payload)) is None
        ):
            return
        step.received.add(arrival)
        step.unreported.append(arrival)
        if decoder := step.slices[index].decoders.get(round_header.group):
            decoder.add_part(part, payload)
            self._decode_group(step, index, round_header.group)

    def send_receipts(self) -> None:
        """Report the parts that arrived since the last call."""
        for step in self._steps.values():
            if step.unreported:
                self.environment.send(LEADER, Receipt(step.step_id, tuple(step.unreported)))
                step.unreported = []

    def create_sum(self, header: SliceSum, total: IntegerArray) -> tuple[SliceSum, Buffer]:
        payload = pack_integers(total)
        statement = encode_sum_statement(header, compute_short_digest(payload))
        return replace(header, signature=self.environment.sign(statement)), payload

    def _handle_plan(self, plan: RelayPlan) -> None:
        self.send_receipts()
        self._steps = {key: step for key, step in self._steps.items() if key in plan.live_steps}
        segments = self._layout.split_slices(plan.slice_count)
        slices = {
            index: SliceState(
                {group: SliceDecoder() for group in groups},
                self._layout.get_length(segments[index]),
            )
            for index, groups in plan.groups_by_slice.items()
        }
        self._steps[plan.step_id] = RelayStep(plan.step_id, segments, slices)

    def _handle_round(self, step: RelayStep, header: Round) -> None:
        if header.round_id in step.rounds_by_id:
            return
        step.rounds_by_id[header.round_id] = header
        step.rounds[header.group].append(header)
        for sender in [s for s in self._early_parts if s.name in header.workers]:
            del self._early_bytes[sender]
            for part, payload in self._early_parts.pop(sender):
                self.handle_part(sender, part, payload)

    def _keep_early_part(self, sender: Identity, header: Part, payload: Buffer) -> None:
        parts = self._early_parts[sender]
        parts.append((header, payload))
        self._early_bytes[sender] += get_wire_size(header, len(payload))
        while len(parts) > MAX_EARLY_PARTS or self._early_bytes[sender] > self.spec.byte_budget:
            header, payload = parts.popleft()
            self._early_bytes[sender] -= get_wire_size(header, len(payload))

    def _decode_group(self, step: RelayStep, index: int, group: int) -> None:
        state = step.slices[index]
        inputs = state.decoders[group].take_inputs(step.rounds[group])
        if inputs is None:
            return
        if all(decoder.is_busy for decoder in state.decoders.values()):
            self.send_receipts()  # The leader times the relay from its last input.
        decode = partial(decode_group_sum, inputs, state.length, self.spec.config.coding.max_liars)
        self.environment.submit("coding", decode, partial(self._add_group, step, index, inputs))

    def _add_group(
        self, step: RelayStep, index: int, inputs: Inputs, result: tuple[IntegerArray, bool] | None
    ) -> None:
        state, group = step.slices[index], inputs.rounds[0].group
        if group not in state.decoders:
            return
        if result is None:
            state.decoders[group].reject_inputs(inputs)
            self._decode_group(step, index, group)
            return
        del state.decoders[group]
        if state.total is None:
            state.total = result[0]
        else:
            state.total += result[0]
        state.groups.append(group)
        state.parts += inputs.parts
        state.has_parity_errors |= result[1]
        self._send_sum_if_complete(step, index)

    def _send_sum_if_complete(self, step: RelayStep, index: int) -> None:
        state = step.slices[index]
        if state.decoders or state.total is None:
            return
        header = SliceSum(
            step.step_id,
            index,
            tuple(sorted(state.groups)),
            len(state.parts),
            compute_input_digest(part for part, _ in state.parts),
            state.has_parity_errors,
            b"",
        )
        create, state.total = partial(self.create_sum, header, state.total), None
        self.environment.submit("coding", create, lambda sum_: self.environment.send(LEADER, *sum_))
