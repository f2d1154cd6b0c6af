"""A relay's part in coding.routing = "merged": it sends sums to roots, and adds them as a root."""

from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from gradcode.common.hashing import Buffer
from gradcode.compression.layout import Layout
from gradcode.compression.packing import add_packed_integers
from gradcode.pki.credentials import Identity
from gradcode.protocol.decoder import IntegerArray
from gradcode.protocol.environment import Environment
from gradcode.protocol.messages import (
    LEADER,
    MergedSum,
    MergeFailure,
    MergeOrder,
    Message,
    RelayPlan,
    SliceSum,
    SumRequest,
)
from gradcode.protocol.signed_sums import is_sum_valid

# For the inputs that overtake the root's plan, from all senders together.
MAX_EARLY_INPUTS, MAX_EARLY_BYTES = 256, 64 << 20

SignedSum = tuple[SliceSum, Buffer]


@dataclass
class MergeState:
    order: MergeOrder
    segments: range
    own_sum: SignedSum | None = None  # Kept until the step is verified.
    is_requested: bool = False
    # At the root only. It reads one frame of each child, and frees the inputs when it adds them.
    unread_children: set[str] = field(default_factory=set)
    inputs: dict[str, SignedSum] = field(default_factory=dict)


class SumMerger:
    def __init__(
        self,
        environment: Environment,
        layout: Layout,
        create_merged_sum: Callable[[MergedSum, IntegerArray], tuple[Message, Buffer]],
    ) -> None:
        self._environment, self._layout = environment, layout
        self._create_merged_sum = create_merged_sum
        self._steps: dict[bytes, dict[int, MergeState]] = {}
        self._early_inputs: deque[tuple[Identity, SliceSum, Buffer]] = deque()
        self.is_root_down: Callable[[str], bool] = lambda _: False  # A node knows its links.

    def handle_plan(self, plan: RelayPlan) -> None:
        self._steps = {key: step for key, step in self._steps.items() if key in plan.live_steps}
        if plan.step_id in self._steps:
            return
        slices = self._layout.split_slices(plan.slice_count) if plan.merges else []
        self._steps[plan.step_id] = {
            index: MergeState(order, slices[index], unread_children=set(order.children))
            for index, order in plan.merges.items()
        }
        early_inputs, self._early_inputs = self._early_inputs, deque()
        for sender, header, payload in early_inputs:
            if header.step_id == plan.step_id:
                self.handle_input(sender, header, payload)

    def send_sum(self, header: SliceSum, payload: Buffer) -> None:
        """Send this relay's own sum to the root of its slice or, without one, to the leader."""
        state = self._get_state(header)
        if (
            state is None
            or state.is_requested
            or header.suspect_parts
            or self.is_root_down(state.order.root.name)
        ):
            self._environment.send(LEADER, header, payload)
            return
        state.own_sum = (header, payload)
        self._environment.send(LEADER, header)
        if state.order.children:
            self._add_input(state, state.order.root.name, header, payload)
        else:
            self._environment.send(state.order.root.name, header, payload)

    def handle_request(self, request: SumRequest) -> None:
        state = self._get_state(request)
        if state is None or state.is_requested:
            return
        missing_children = tuple(name for name in state.order.children if name not in state.inputs)
        if state.inputs and missing_children:
            failure = MergeFailure(request.step_id, request.slice_index, missing_children)
            self._environment.send(LEADER, failure)
        state.is_requested, state.unread_children, state.inputs = True, set(), {}
        if state.own_sum:
            self._environment.send(LEADER, *state.own_sum)

    def handle_input(self, sender: Identity, header: SliceSum, payload: Buffer) -> None:
        if header.step_id not in self._steps:
            self._keep_early_input(sender, header, payload)
            return
        state = self._get_state(header)
        if state is None or sender.name not in state.unread_children or header.suspect_parts:
            return
        state.unread_children.remove(sender.name)

        def accept_result(is_valid: bool) -> None:
            if is_valid and not state.is_requested:
                self._add_input(state, sender.name, header, payload)

        verify = partial(is_sum_valid, sender, header, payload, self._layout, state.segments)
        self._environment.submit("coding", verify, accept_result)

    def _get_state(self, message: SliceSum | SumRequest) -> MergeState | None:
        return self._steps.get(message.step_id, {}).get(message.slice_index)

    def _keep_early_input(self, sender: Identity, header: SliceSum, payload: Buffer) -> None:
        inputs = self._early_inputs
        inputs.append((sender, header, payload))
        while len(inputs) > MAX_EARLY_INPUTS or sum(len(i[2]) for i in inputs) > MAX_EARLY_BYTES:
            inputs.popleft()

    def _add_input(self, state: MergeState, name: str, header: SliceSum, payload: Buffer) -> None:
        state.inputs[name] = (header, payload)
        if len(state.inputs) <= len(state.order.children):
            return
        inputs, state.inputs = state.inputs, {}
        headers = {name: signed_sum[0] for name, signed_sum in inputs.items()}
        merged = MergedSum(header.step_id, header.slice_index, headers, b"", b"")
        payloads = [signed_sum[1] for signed_sum in inputs.values()]

        def send_frame(frame: tuple[Message, Buffer]) -> None:
            if not state.is_requested:
                self._environment.send(LEADER, *frame)

        merge = partial(self._merge_inputs, merged, payloads, state.segments)
        self._environment.submit("coding", merge, send_frame)

    def _merge_inputs(
        self, header: MergedSum, payloads: Sequence[Buffer], segments: range
    ) -> tuple[Message, Buffer]:
        total = add_packed_integers(payloads, self._layout.get_length(segments))
        return self._create_merged_sum(header, total)
