"""A relay's state machine: adds slices of the messages, and pushes slices of the update.

Nothing that a relay says is evidence against it, so it signs nothing. A doubtful relay only loses
its duty. The leader runs the same code for the sites that have no relay.
"""

import weakref
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from gradcode.common.hashing import Buffer
from gradcode.common.spans import record_span
from gradcode.compression.layout import Layout
from gradcode.compression.packing import add_packed_vectors, is_packed_vector
from gradcode.protocol.buffers import EarlyFrames
from gradcode.protocol.environment import Environment
from gradcode.protocol.messages import (
    LEADER,
    MAX_UNSAVED_STEPS,
    Accusation,
    Backlog,
    BacklogRequest,
    Blob,
    Bounds,
    CopyRequest,
    Message,
    Part,
    RelayOrder,
    Roster,
    SumOrder,
    Term,
    Trace,
    UpdateSlice,
    Usage,
)
from gradcode.protocol.parts import IntegerArray, ReceivedPart, is_part_well_formed
from gradcode.protocol.relay.budget import RelayBudget
from gradcode.protocol.relay.forwarding import ForwardedSlices
from gradcode.protocol.relay.sums import Adder, Evidence, SliceSum
from gradcode.schema.job import JobSpec
from gradcode.transport.frames import get_wire_size

EARLY_QUOTA_BYTES = 8 << 20
MAX_BUNDLES_PER_SENDER = 3  # In one slice. No bit budget allows an honest worker more.
MAX_ACCUSATION_COUNT = 16  # In one message.


@dataclass
class RelayStep:
    version: int
    sums: dict[tuple[int, Bounds], SliceSum] = field(default_factory=dict)  # By lane and segments.
    lanes: dict[Bounds, int] = field(default_factory=dict)  # By bundle.
    part_counts: dict[tuple[str, Bounds], int] = field(default_factory=dict)
    accused_bundles: set[Bounds] = field(default_factory=set)


class RelayCore:
    """gradcode.testing overrides the four methods from send_blob to send_frame."""

    def __init__(
        self,
        environment: Environment,
        spec: JobSpec,
        list_workers: Callable[[tuple[str, ...]], Iterable[str]],
        get_reference: Callable[[bytes, Bounds, range], IntegerArray | None] = lambda *_: None,
    ) -> None:
        """list_workers returns the connected workers of some sites.

        get_reference returns the DIANA reference of a step's bundle, which only the leader has.
        """
        self._get_reference = get_reference
        self.environment, self.spec, self._list_workers = environment, spec, list_workers
        self.layout = Layout(spec.inputs.regions)
        self.public_keys: dict[str, bytes] = {}
        self.steps: dict[bytes, RelayStep] = {}
        self.budget = RelayBudget()
        self._pushed_version = self._planned_version = 0
        self._deferred_pushes: list[tuple[UpdateSlice, Buffer]] = []  # Until the next plan.
        core = weakref.proxy(self)  # A reference cycle would retain the parts of an ended job.
        self.forwarded_slices = ForwardedSlices(
            lambda name, message: core.send_frame(name, message),
            lambda header, payload: core.push_update(header, payload),
        )
        # By step_id and slice. A follower may request a term after the step has been verified.
        self._sent_terms: dict[bytes, dict[int, tuple[Term, Buffer]]] = {}
        self._early: EarlyFrames[Part | Term] = EarlyFrames(EARLY_QUOTA_BYTES)

    def handle_order(self, order: RelayOrder) -> None:
        if isinstance(order, Roster):
            keys = self.public_keys | order.public_keys  # Executor tasks may use the old one.
            self.public_keys = {name: key for name, key in keys.items() if key}
            for name in keys.keys() - self.public_keys.keys():
                self._early.remove_sender(name)
        elif isinstance(order, SumOrder):
            self._handle_sum_order(order)
        elif step := self.steps.get(order.step_id):
            sums = [item for (lane, _), item in step.sums.items() if lane == order.lane]
            if isinstance(order, BacklogRequest):
                self._send_backlog(order, sums)
            else:
                self._trace_sums(order, sums)

    def handle_frame(self, sender: str, header: Part | Term, payload: Buffer) -> None:
        step = self.steps.get(header.step_id)
        if isinstance(header, Part):
            is_known = step is not None and self._add_part(step, sender, header, payload)
        else:
            is_known = step is not None and self._add_child_term(step, sender, header, payload)
        if not is_known:
            self._early.add_frame(sender, header, payload)

    def push_update(self, header: UpdateSlice, payload: Buffer) -> None:
        if header.version > self._pushed_version:  # This bounds the queue of a stalled worker.
            self._pushed_version = version = header.version
            self.environment.cancel_frames(
                lambda queued: isinstance(queued, UpdateSlice) and queued.version < version - 1
            )
        forwarded = UpdateSlice(header.version)
        names = (*header.children, *self._list_workers(header.sites))
        size = len(names) * get_wire_size(forwarded, len(payload))
        budget = self.budget.select_budget(header)
        if header.version == self._planned_version and not budget.has_early_push_room(size):
            self._deferred_pushes.append((header, payload))
            return
        for name in names:
            self.send_frame(name, forwarded, payload)

    def send_copy(self, coordinator: str, request: CopyRequest) -> None:
        frame = self._sent_terms.get(request.step_id, {}).get(request.slice_index)
        if frame and frame[0].epoch == request.epoch:
            self.send_frame(coordinator, *frame)

    def send_blob(self, worker: str, header: Blob, data: Buffer, is_joining: bool) -> None:
        """Answer a request, unless that would take the bytes that the orders need."""
        if is_joining:
            self.environment.send(worker, header, data)
            return
        for reply, payload in ((header, data), (Blob(header.digest, found=False), b"")):
            size = get_wire_size(reply, len(payload))
            if self.budget.latest.has_reply_room(size):
                self.budget.latest.reply_bytes += size
                self.send_frame(worker, reply, payload)
                return

    def finish_sum(self, packed: Buffer, length: int) -> Buffer:
        return packed

    def merge_sums(self, terms: list[Buffer], length: int) -> Buffer:
        return add_packed_vectors(terms, length)

    def send_frame(self, destination: str, message: Message, payload: Buffer = b"") -> None:
        """Send a frame unless it would exceed the relay's budget for its version."""
        size, budget = get_wire_size(message, len(payload)), self.budget.select_budget(message)
        if budget.has_room(size, len(payload) > 0):
            budget.sent_bytes += size
            self.budget.unreported_bytes += size
            self.environment.send(destination, message, payload)

    def _handle_sum_order(self, order: SumOrder) -> None:
        self.budget.handle_order(order)
        if order.step_id not in self.steps:
            usage = Usage(
                self.budget.unreported_bytes, order.step_id, self.budget.latest.sent_bytes
            )
            self.budget.unreported_bytes = 0
            self.send_frame(LEADER, usage)
            self._early.expire_frames()
            self.forwarded_slices.handle_plan(order.version)
            recent_terms = list(self._sent_terms.items())[-MAX_UNSAVED_STEPS + 1 :]
            self._sent_terms = dict([*recent_terms, (order.step_id, {})])
            self._push_deferred_slices(order.version)
        if ended := self.steps.keys() - order.live_steps:
            self.environment.cancel_frames(lambda m: isinstance(m, Term) and m.step_id in ended)
        self.steps = {key: step for key, step in self.steps.items() if key not in ended}
        step = self.steps.setdefault(order.step_id, RelayStep(order.version))
        step.lanes.update(dict.fromkeys(order.bundles, order.lane))
        for task in order.tasks:
            item = step.sums.get((order.lane, task.segments))
            if item and item.task.epoch != task.epoch:
                self._discard_epoch(order, task.slice_index)
            inputs = (order.bundles, order.banned_senders)
            if item and (item.order.bundles, item.order.banned_senders) == inputs:
                if item.task.epoch != task.epoch:
                    item.child_terms = {}
                item.task = task
                continue
            reference = partial(self._get_reference, order.step_id)
            segments = range(*task.segments)
            adder = Adder(self.spec, self.layout, segments, order.bundles, reference)
            new_item = step.sums[order.lane, task.segments] = SliceSum(order, task, adder)
            for part in item.parts.values() if item else ():
                self._accept_part(new_item, part)
        roots = (item.task.root for other in self.steps.values() for item in other.sums.values())
        self.environment.connect_relays([root for root in roots if root])
        self._early.replay_frames(self.steps, self.handle_frame)
        for task in order.tasks:
            self._advance_sum(step, step.sums[order.lane, task.segments])

    def _push_deferred_slices(self, planned_version: int) -> None:
        pushes, self._deferred_pushes = self._deferred_pushes, []
        self._planned_version = planned_version
        for header, payload in pushes:
            if header.version == planned_version - 1:
                self.push_update(header, payload)

    def _discard_epoch(self, order: SumOrder, slice_index: int) -> None:
        """Drop the deferred pushes, and the queued terms that a new epoch of the slice replaces."""
        self.budget.select_budget(order).has_reopened_slices = True
        self._deferred_pushes, key = [], (order.step_id, slice_index)
        self.environment.cancel_frames(
            lambda m: isinstance(m, Term) and (m.step_id, m.slice_index) == key
        )

    def _add_part(self, step: RelayStep, sender: str, header: Part, payload: Buffer) -> bool:
        """Return False if no order explains the part yet."""
        item = step.sums.get((step.lanes.get(header.bundle, -1), header.segments))
        if item is None:
            return False
        count = step.part_counts.get((sender, header.segments), 0)
        is_valid = is_part_well_formed(self.spec, self.layout, header, len(payload))
        if (
            is_valid
            and count < MAX_BUNDLES_PER_SENDER
            and (sender, header.bundle) not in item.parts
        ):
            step.part_counts[sender, header.segments] = count + 1
            self._accept_part(item, ReceivedPart(sender, header, payload))
            self._advance_sum(step, item)
        return True

    def _accept_part(self, item: SliceSum, part: ReceivedPart) -> None:
        bundle = part.header.bundle
        if part.sender not in item.order.banned_senders and bundle in item.adder.valid_parts:
            item.parts[part.sender, bundle] = part
            item.new_parts.append(part)
            item.first_part_at = item.first_part_at or self.environment.get_time()

    def _add_child_term(self, step: RelayStep, sender: str, header: Term, payload: Buffer) -> bool:
        for item in step.sums.values():
            task = item.task
            if (task.slice_index, task.epoch) == (header.slice_index, header.epoch):
                for lane, child in task.children.items():
                    if (child, (lane,)) == (sender, header.lanes):
                        if is_packed_vector(payload, self.layout, range(*task.segments)):
                            item.child_terms.setdefault(lane, payload)
                            self._advance_sum(step, item)
                        return True
        return False

    def _advance_sum(self, step: RelayStep, item: SliceSum) -> None:
        """The sum comes first, and the parity of the spare parts only after it has left."""
        self._send_sum(item)
        adder, keys = item.adder, self.public_keys
        if item.is_busy or not (item.new_parts or (item.packed and adder.has_spare_parts)):
            return
        item.is_busy, parts, item.new_parts = True, item.new_parts, []
        is_complete, started_at = item.packed is not None, self.environment.get_time()

        def add_parts() -> Buffer | None:
            packed = adder.add_parts(parts, keys)
            return packed and self.finish_sum(packed, adder.length)

        def check_parity() -> list[Evidence]:
            adder.add_parts(parts, keys)
            return adder.check_parity(keys)

        def accuse_senders(conflicts: list[Evidence]) -> None:
            if entries := self._select_accusations(step.accused_bundles, conflicts):
                self.send_frame(LEADER, Accusation(item.order.step_id, entries))

        def finish_adding(packed: Buffer | None) -> None:
            item.is_busy, item.packed = False, packed
            accuse_senders(adder.list_conflicts())
            if packed:
                record_span("receive", step.version, item.first_part_at or started_at, started_at)
                record_span("add", step.version, started_at, self.environment.get_time())
            if step.sums[item.order.lane, item.task.segments] is item:
                self._advance_sum(step, item)

        def finish_checking(conflicts: list[Evidence]) -> None:
            item.is_busy = False
            accuse_senders(conflicts)
            self._advance_sum(step, item)

        if is_complete:
            self.environment.submit("coding", check_parity, finish_checking)
        else:
            self.environment.submit("coding", add_parts, finish_adding)

    def _send_sum(self, item: SliceSum) -> None:
        task, order = item.task, item.order
        if item.packed is None or item.sent_task == task:
            return
        if not item.child_terms.keys() >= task.children.keys():
            return
        item.sent_task = task
        header = Term(order.step_id, task.slice_index, task.epoch, (order.lane, *task.children))

        def send(term: Buffer) -> None:
            self.send_frame(task.root.name if task.root else task.owner, header, term)
            self._sent_terms.get(order.step_id, {})[task.slice_index] = header, term

        if task.children:
            terms = [item.packed, *item.child_terms.values()]
            merge = partial(self.merge_sums, terms, item.adder.length)
            self.environment.submit("coding", merge, send)
        else:
            send(item.packed)

    def _send_backlog(self, request: BacklogRequest, sums: list[SliceSum]) -> None:
        senders: dict[int, dict[str, int]] = {}
        for item in sums:
            queued: dict[Bounds, list[ReceivedPart]] = {}
            for part in item.new_parts:
                queued.setdefault(part.header.bundle, []).append(part)
            for bundle, valid in item.adder.valid_parts.items():
                parts = [*valid, *queued.get(bundle, ())]
                is_short = len(parts) < self.spec.code.stripe_count or bundle not in queued
                if is_short and bundle not in item.adder.used_parts:
                    senders[bundle[0]] = {part.sender: part.header.point for part in parts}
        self.send_frame(LEADER, Backlog(request.step_id, request.lane, senders))

    def _trace_sums(self, trace: Trace, sums: list[SliceSum]) -> None:
        def trace_bundles() -> list[Evidence]:
            return [
                evidence
                for item in sums
                if (expected := trace.expected.get(item.task.slice_index))
                for evidence in item.adder.trace_bundles(trace.key, expected)
            ]

        def send_reply(wrong: list[Evidence]) -> None:
            entries = self._select_accusations(set(), wrong)
            self.send_frame(LEADER, Accusation(trace.step_id, entries, trace.lane))

        self.environment.submit("coding", trace_bundles, send_reply)

    @staticmethod
    def _select_accusations(accused: set[Bounds], entries: list[Evidence]) -> tuple[Evidence, ...]:
        """Return one entry for each bundle that is not in accused, and add the bundle to it."""
        by_bundle = {e[0].header.bundle: e for e in entries if e[0].header.bundle not in accused}
        accused.update(by_bundle)
        return tuple(by_bundle.values())[:MAX_ACCUSATION_COUNT]
