"""A relay's state machine: decodes its slices of each group, and sends the leader their sum."""

from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from gradcode.coding import lift_residues
from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.compression.layout import Layout
from gradcode.compression.packing import pack_integers
from gradcode.pki.credentials import Identity
from gradcode.protocol.decoder import (
    DecodedSlice,
    Inputs,
    IntegerArray,
    SliceDecoder,
    decode_inputs,
)
from gradcode.protocol.dispatch_messages import MAX_UNSAVED_STEPS
from gradcode.protocol.environment import Environment
from gradcode.protocol.inbox import PartInbox
from gradcode.protocol.messages import (
    LEADER,
    MergedSum,
    Message,
    Part,
    PartDigest,
    RelayOrder,
    RelayPlan,
    Round,
    SliceSum,
    SumRequest,
    Trace,
    TracedGroup,
    TracedSum,
    TraceReply,
    Withdraw,
)
from gradcode.protocol.relay.merger import SignedSum, SumMerger
from gradcode.protocol.signed_sums import sign_sum
from gradcode.protocol.statements import encode_trace_statement
from gradcode.schema.job import JobSpec
from gradcode.verification.fingerprint import compute_fingerprints

Frame = tuple[Message, Buffer]


@dataclass(frozen=True)
class GroupSum:
    """Kept until the step is verified, so that a key can locate a wrong group."""

    decoded: DecodedSlice
    parts: tuple[PartDigest, ...]


@dataclass
class SliceState:
    groups: set[int] = field(default_factory=set)  # Those that the leader awaits.
    decoders: defaultdict[int, SliceDecoder] = field(
        default_factory=lambda: defaultdict(SliceDecoder)
    )
    sums: dict[int, GroupSum] = field(default_factory=dict)


class RelayCore:
    """gradcode.testing overrides create_sum and create_merged_sum."""

    def __init__(self, environment: Environment, spec: JobSpec) -> None:
        self.environment = environment
        self.spec = spec
        self._layout = Layout(spec.inputs.regions)
        self._inbox = PartInbox(environment, spec, self._layout, self._accept_part)
        self.merger = SumMerger(environment, self._layout, self.create_merged_sum)
        self._steps: dict[bytes, defaultdict[int, SliceState]] = {}
        self._version = 0  # Of the latest plan.
        self._trace_replies: list[tuple[int, Message]] = []  # Each until that version is saved.
        self.request_receipts: Callable[[], None] = self.send_receipts  # A node may batch them.

    def handle_message(self, message: RelayOrder) -> None:
        if isinstance(message, RelayPlan):
            self._handle_plan(message)
        elif isinstance(message, Round):
            self._inbox.handle_round(message)
        elif isinstance(message, SumRequest):
            self.merger.handle_request(message)
        elif (slices := self._steps.get(message.step_id)) is None:
            return
        elif isinstance(message, Withdraw):
            for index in message.slices:
                slices[index].groups.discard(message.group)
                self._send_sum_if_complete(message.step_id, index)
        else:
            segments = self._inbox.steps[message.step_id].slices[message.slice_index]
            trace = partial(self._trace, message, segments, dict(slices[message.slice_index].sums))
            self.environment.submit("coding", trace, self._send_trace)

    def handle_part(self, sender: Identity, header: Part, payload: Buffer) -> None:
        self._inbox.handle_part(sender, header, payload)

    def resend_traces(self, previous: "RelayCore | None") -> None:
        """Give a new leader the signed parts that its predecessor may not have stored."""
        if previous and previous.spec.job_id == self.spec.job_id:
            self._trace_replies = previous._trace_replies
            for _, reply in self._trace_replies:
                self.environment.send(LEADER, reply)

    def send_receipts(self) -> None:
        for dispatcher, receipt in self._inbox.take_receipts():
            self.environment.send(dispatcher, receipt)

    def create_sum(self, header: SliceSum, total: IntegerArray) -> SignedSum:
        return sign_sum(header, total, self.environment.sign)

    def create_merged_sum(self, header: MergedSum, total: IntegerArray) -> Frame:
        return sign_sum(header, total, self.environment.sign)

    def _handle_plan(self, plan: RelayPlan) -> None:
        self.merger.handle_plan(plan)
        self._version, saved_version = plan.version, plan.version - MAX_UNSAVED_STEPS
        self._trace_replies = [item for item in self._trace_replies if item[0] > saved_version]
        self._steps = {key: step for key, step in self._steps.items() if key in plan.live_steps}
        slices = self._steps.setdefault(plan.step_id, defaultdict(SliceState))
        self._inbox.open_step(plan.step_id, plan.slice_count, plan.live_steps)
        for index, groups in plan.groups_by_slice.items():
            slices[index].groups.update(groups)
            self._send_sum_if_complete(plan.step_id, index)

    def _accept_part(self, header: Round, part: PartDigest, payload: Buffer) -> None:
        state = self._steps[header.step_id][part.slice_index]
        if header.group not in state.sums:
            state.decoders[header.group].add_part(part, payload)
            self._decode_group(header.step_id, part.slice_index, header.group)
        self.request_receipts()

    def _decode_group(self, step_id: bytes, index: int, group: int) -> None:
        step, state = self._inbox.steps[step_id], self._steps[step_id][index]
        if inputs := state.decoders[group].take_inputs(step.rounds_by_group[group]):
            length = self._layout.get_length(step.slices[index])
            decode = partial(decode_inputs, inputs, length, self.spec.config.coding.max_liars)
            self.environment.submit("coding", decode, partial(self._add_group, index, inputs))

    def _add_group(self, index: int, inputs: Inputs, decoded: DecodedSlice | None) -> None:
        step_id, group = inputs.rounds[0].step_id, inputs.rounds[0].group
        if step_id not in self._steps:
            return
        state = self._steps[step_id][index]
        if decoded is None:
            state.decoders[group].reject_inputs(inputs)
            self._decode_group(step_id, index, group)
            return
        del state.decoders[group]
        state.sums[group] = GroupSum(decoded, tuple(part for part, _ in inputs.parts))
        self._send_sum_if_complete(step_id, index)

    def _send_sum_if_complete(self, step_id: bytes, index: int) -> None:
        state = self._steps[step_id][index]
        if not state.groups or not state.groups <= state.sums.keys():
            return
        groups, state.groups = tuple(sorted(state.groups)), set()
        sums = [state.sums[group] for group in groups]
        suspect_parts = (p for s in sums if s.decoded.has_parity_errors for p in s.parts)
        header = SliceSum(step_id, index, groups, tuple(suspect_parts), b"", b"")
        add_sums = partial(self._add_sums, header, sums)
        self.environment.submit("coding", add_sums, lambda frame: self.merger.send_sum(*frame))

    def _add_sums(self, header: SliceSum, sums: Sequence[GroupSum]) -> SignedSum:
        total = None
        for group_sum in sums:
            total = lift_residues(group_sum.decoded.residues, self.spec.code.prime, add_to=total)
        assert total is not None
        return self.create_sum(header, total)

    def _trace(self, trace: Trace, segments: range, sums: Mapping[int, GroupSum]) -> list[Frame]:
        groups, frames = [], list[Frame]()
        for group, expected in trace.expected.items():
            if group not in sums:  # This relay has restarted.
                return []
            values = lift_residues(sums[group].decoded.residues, self.spec.code.prime)
            fingerprints = compute_fingerprints(trace.key, values, self._layout, segments)
            if not np.array_equal(fingerprints, np.frombuffer(expected, np.uint64)):
                payload = pack_integers(values)
                groups.append(TracedGroup(group, compute_short_digest(payload), sums[group].parts))
                frames.append((TracedSum(trace.step_id, trace.slice_index, group), payload))
        signature = self.environment.sign(encode_trace_statement(trace, tuple(groups)))
        reply = TraceReply(trace.step_id, trace.slice_index, tuple(groups), signature)
        return [(reply, b""), *frames]

    def _send_trace(self, frames: list[Frame]) -> None:
        self._trace_replies.extend((self._version, reply) for reply, _ in frames[:1])
        for frame in frames:
            self.environment.send(LEADER, *frame)
