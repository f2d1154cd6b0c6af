"""A coordinator's part of each step: it optimizes the slices that it owns, then all the others.

An owner pushes its slices of the update to relays, and shares their totals with the other
coordinators. So each of them keeps the whole state, and can own any slice of the next step.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from gradcode.common.hashing import Buffer, compute_joint_digest, compute_short_digest
from gradcode.common.spans import record_span
from gradcode.compression.packing import is_packed_vector, unpack_integers
from gradcode.protocol.buffers import BlobCache, EarlyFrames
from gradcode.protocol.environment import Executor, OwnerEnvironment
from gradcode.protocol.manifests import MIN_LARGE_UPDATE_BYTES, count_retained_updates, list_slices
from gradcode.protocol.messages import (
    KEY_PREFIX_SIZE,
    LEADER,
    MAX_UNSAVED_STEPS,
    CopyOffer,
    OwnerOrder,
    OwnerPlan,
    OwnerReport,
    OwnerStatus,
    RouteOrder,
    SliceReport,
    SliceRoute,
    Term,
    TermCheck,
    Total,
    UpdateOffer,
    UpdateSlice,
    Verified,
    WrongTerms,
)
from gradcode.protocol.owner.blobs import split_blob_slices
from gradcode.protocol.owner.copies import CopyDownloads, create_duration_median
from gradcode.training.chain import Checkpoint
from gradcode.training.numerics import Numerics, TrainingState
from gradcode.training.step_builder import AppliedRange, Candidate, StepBuilder
from gradcode.verification.fingerprint import add_fingerprints, compute_fingerprints

EARLY_TERM_BYTES = 16 << 20
STATUS_SECONDS = 0.25
# A follower that is more versions behind downloads no totals. That leaves its link to the missing
# payloads or a snapshot, and bounds the blobs that it stages.
MAX_FOLLOWED_LAG = 32
DIRECT_PUSH_COUNT = 6  # An owner sends its last slices to every site, which saves them a hop.


@dataclass(eq=False)
class OwnedSlice:
    """One epoch of a slice."""

    route: SliceRoute
    terms: list[tuple[Term, str, Buffer]] = field(default_factory=list)  # Of disjoint lanes.
    # The parts of the packed total: from its owner, or from this coordinator's builder.
    total: list[Buffer] | None = None

    @property
    def has_inputs(self) -> bool:
        lane_count = sum(len(term.lanes) for term, _, _ in self.terms)
        return self.total is not None or lane_count == len(self.route.sources)

    def list_inputs(self) -> list[Buffer]:
        if self.total is None:
            return [payload for _, _, payload in self.terms]
        return self.total if len(self.total) == 1 else [b"".join(self.total)]


@dataclass(eq=False)
class OwnedStep:
    plan: OwnerPlan
    segments: list[range]
    copies: CopyDownloads
    blob_slices: list[range]
    staged_blobs: set[range] = field(default_factory=set)  # Of blob_slices, on a follower.
    slices: dict[int, OwnedSlice] = field(default_factory=dict)
    epoch: int = 0
    metadata: bytes | None = None
    builder: StepBuilder | None = None
    started: set[int] = field(default_factory=set)  # The slices that builder has been given.
    applied: set[int] = field(default_factory=set)
    candidate: Candidate | None = None
    verified: Verified | None = None
    new_terms: list[tuple[Term, str]] = field(default_factory=list)  # For the next report.
    new_reports: list[SliceReport] = field(default_factory=list)
    first_term_at: float | None = None
    last_term_at: float = 0.0
    unpublished: set[int] = field(default_factory=set)  # Of the slices of this coordinator.

    @property
    def is_being_built(self) -> bool:
        """Whether the optimizer has been given every slice, so that a candidate will follow."""
        return len(self.started) == len(self.segments)

    def list_held_slices(self) -> set[int]:
        """Return the slices for which nothing more has to arrive."""
        return {index for index, item in self.slices.items() if item.has_inputs}

    def list_total_buffers(self, indexes: range) -> list[memoryview]:
        """Return the buffers of these slices' totals, which are those of a finished candidate."""
        parts = (part for index in indexes for part in self.slices[index].total or ())
        return [part if isinstance(part, memoryview) else memoryview(part) for part in parts]


class OwnerCore:
    def __init__(
        self,
        environment: OwnerEnvironment,
        numerics: Numerics,
        name: str,
        get_saved: Callable[[], Checkpoint],
        is_follower: bool = False,
    ) -> None:
        self._environment, self._numerics, self._name = environment, numerics, name
        self._get_saved, self._is_follower = get_saved, is_follower
        self.steps: dict[bytes, OwnedStep] = {}
        update_size = sum(numerics.chunk_sizes)
        self.updates = BlobCache(count_retained_updates(update_size) * update_size)
        self._has_large_update = update_size >= MIN_LARGE_UPDATE_BYTES
        self._early_terms: EarlyFrames[Term] = EarlyFrames(EARLY_TERM_BYTES)
        self._early_totals: EarlyFrames[Total | CopyOffer] = EarlyFrames(
            4 * numerics.layout.padded_length
        )
        self._copy_durations = create_duration_median()
        self._is_freeing = False
        self._status = (-1, 0.0)  # The last version that was reported, and when.

    def handle_order(self, order: OwnerOrder) -> None:
        if isinstance(order, OwnerPlan):
            if order.rate_reduction_count != len(self._numerics.spec.rate_reductions):
                return  # This coordinator's log is behind, so it would apply an old rate.
            if order.context.version > self._get_saved().state.version + MAX_FOLLOWED_LAG:
                return
            copies = CopyDownloads(self._environment, self._copy_durations)
            segments = list_slices(order.slice_bounds)
            blob_slices = split_blob_slices(self._numerics.layout, segments)
            self.steps[order.step_id] = OwnedStep(order, segments, copies, blob_slices)
            self.keep_steps(order.live_steps)
            self._early_terms.expire_frames()
            self._early_totals.expire_frames()
        elif (step := self.steps.get(order.step_id)) is None:
            return
        elif isinstance(order, RouteOrder):
            self._set_routes(step, order)
        elif isinstance(order, TermCheck):
            self._check_terms(step, order)
        else:
            step.verified = order
            for item in step.slices.values():
                item.terms = []

    def keep_steps(self, live_steps: tuple[bytes, ...]) -> None:
        """Drop all other steps, except the verified ones that this coordinator still needs.

        It adopts those that follow its own version. The leader's save of a recent one waits for
        this coordinator's copy of the payload, even if this coordinator's log is behind.
        """
        own_version = self._get_saved().state.version
        versions = {step_id: step.plan.context.version for step_id, step in self.steps.items()}
        newest_version = max((versions.get(step_id, 0) for step_id in live_steps), default=0)
        for step_id, version in versions.items():
            is_needed = version <= own_version + 2 or version > newest_version - MAX_UNSAVED_STEPS
            is_kept = step_id in live_steps or (self.steps[step_id].verified and is_needed)
            if version <= own_version or not is_kept:
                del self.steps[step_id]
        steps = self.steps
        self._environment.cancel_frames(lambda m: isinstance(m, Total) and m.step_id not in steps)

    def handle_term(self, source: str, header: Term, payload: Buffer) -> None:
        step = self.steps.get(header.step_id)
        item = step and step.slices.get(header.slice_index)
        if step and item and header.epoch < item.route.epoch:
            return
        if not (step and item and self._is_expected(item.route, source, header)):
            self._early_terms.add_frame(source, header, payload)
            return
        if item.route.owner != self._name:
            self._check_copy(step, header.slice_index, source, payload)
            return
        lanes = [lane for term, _, _ in item.terms for lane in term.lanes] + list(header.lanes)
        if item.total is not None or len(set(lanes)) < len(lanes):
            return
        if is_packed_vector(payload, self._numerics.layout, step.segments[header.slice_index]):
            item.terms.append((header, source, payload))
            step.new_terms.append((header, source))
            step.last_term_at = self._environment.get_time()
            step.first_term_at = step.first_term_at or step.last_term_at
            self._start_slice(step, header.slice_index)

    def handle_total(self, source: str, header: Total | CopyOffer, payload: Buffer) -> None:
        step = self.steps.get(header.step_id)
        item = step and step.slices.get(header.slice_index)
        if not (step and item) or header.epoch > item.route.epoch:
            self._early_totals.add_frame(source, header, payload)
        elif header.epoch < item.route.epoch:
            return
        elif isinstance(header, CopyOffer):
            if item.total is None:
                step.copies.add_offer(item.route.owner, header)
                step.copies.send_requests(bool(step.unpublished))
        elif item.route.owner == self._name:  # The peer requests the total.
            if item.total is not None:
                self._environment.send(source, header, *item.list_inputs())
        elif len(payload):
            self._accept_total(step, header.slice_index, payload)

    def handle_tick(self) -> None:
        self.keep_saved_parents()
        self._free_obsolete_steps()
        for step in self.steps.values():
            self._send_report(step)
            step.copies.send_requests(bool(step.unpublished))
        self._send_status()

    def _send_status(self) -> None:
        states = [step.candidate.state for step in self.steps.values() if step.candidate]
        version = max(state.version for state in [self._get_saved().state, *states])
        now = self._environment.get_time()
        if version != self._status[0] or now > self._status[1] + STATUS_SECONDS:
            self._status = (version, now)
            self._environment.send(LEADER, OwnerStatus(self._numerics.spec.job_id, version))

    def keep_saved_parents(self) -> None:
        """Drop the steps that are saved, and start those whose parent has become available."""
        version = self._get_saved().state.version
        self.steps = {k: s for k, s in self.steps.items() if s.plan.context.version > version}
        for step in self.steps.values():
            if step.builder is None and self._find_parent(step):
                self._start_slices(step)

    def find_verified(self, version: int) -> OwnedStep | None:
        """Return the step that is the saved version once it has a candidate."""
        for step in self.steps.values():
            is_current = step.verified and step.verified.epoch == step.epoch
            if is_current and step.plan.context.version == version:
                return step
        return None

    def drop_version(self, version: int) -> None:
        """Release the steps of a saved version that this coordinator builds from its payload."""
        for step_id, step in list(self.steps.items()):
            if step.plan.context.version == version:
                step.builder = step.candidate = None
                del self.steps[step_id]

    def _free_obsolete_steps(self) -> None:
        """Shared moments would otherwise retain an old version's weights until the next step."""
        moments = self._get_saved().state.moments
        if not self._is_freeing and moments.has_obsolete_steps():
            self._is_freeing = True
            self._environment.submit("check", moments.apply_obsolete_steps, self._finish_freeing)

    def _finish_freeing(self, _: None) -> None:
        self._is_freeing = False

    def _is_expected(self, route: SliceRoute, source: str, header: Term) -> bool:
        return (
            route.epoch == header.epoch
            and (route.owner == self._name or len(header.lanes) == len(route.sources))
            # A reopened slice is never merged, so the relay of its wrong term can be traced.
            and (len(header.lanes) == 1 or (bool(header.lanes) and route.epoch == 0))
            and source in route.sources.get(header.lanes[0], ())
            and all(lane in route.sources for lane in header.lanes)
        )

    def _check_copy(self, step: OwnedStep, index: int, relay: str, copy: Buffer) -> None:
        if (expected_digest := step.copies.record_arrival(index, relay)) is None:
            return
        item = step.slices[index]

        def accept_copy(digest: bytes) -> None:
            if step.slices[index] is not item:
                return
            if digest == expected_digest:
                self._accept_total(step, index, copy)
            else:
                step.copies.request_from_owner(index)

        step.copies.send_requests(bool(step.unpublished))
        self._environment.submit("optimizer", partial(_compute_total_digest, [copy]), accept_copy)

    def _accept_total(self, step: OwnedStep, index: int, total: Buffer) -> None:
        step.copies.remove_slice(index)
        if step.slices[index].total is None:
            step.slices[index].total = [total]
            self._start_slice(step, index)
            self._stage_received_blob(step, index)

    def _stage_received_blob(self, step: OwnedStep, index: int) -> None:
        """Write the blob of slice index once its totals are held, with or without a parent.

        So no save waits for a follower's optimizer, and one that is behind catches up from its own
        disk. The leader instead stages its candidate's buffers, which its save recognizes.
        """
        (blob,) = (blob for blob in step.blob_slices if index in blob)
        if not self._is_follower or blob in step.staged_blobs:
            return
        if all(step.slices[other].total is not None for other in blob):
            step.staged_blobs.add(blob)
            self._environment.stage_payload(step.list_total_buffers(blob), True)

    def _set_routes(self, step: OwnedStep, order: RouteOrder) -> None:
        step.epoch, step.metadata = order.epoch, order.metadata
        for index, route in enumerate(order.routes):
            item = step.slices.get(index)
            if item and item.route.epoch == route.epoch:
                item.route = route
                continue
            step.slices[index] = OwnedSlice(route)
            step.copies.remove_slice(index)
            step.staged_blobs = {blob for blob in step.staged_blobs if index not in blob}
            (step.unpublished.add if route.owner == self._name else step.unpublished.discard)(index)
            if index in step.started:
                step.builder, step.candidate, step.started, step.applied = None, None, set(), set()
        self._early_terms.replay_frames(self.steps, self.handle_term)
        self._early_totals.replay_frames(self.steps, self.handle_total)
        self._start_slices(step)

    def _find_parent(self, step: OwnedStep) -> TrainingState | None:
        """Return the state on which step can be built now."""
        saved, plan = self._get_saved(), step.plan
        if not self._may_allocate_weights(plan.context.version):
            return None
        if saved.state.version == plan.context.version - 1:
            return saved.state if saved.weights_id == plan.context.parent_id else None
        parent = self.steps.get(plan.parent[0]) if plan.parent else None
        if parent and parent.candidate and plan.parent == (parent.plan.step_id, parent.epoch):
            is_parent = parent.candidate.weights_id == plan.context.parent_id
            return parent.candidate.state if is_parent else None
        return None

    def _may_allocate_weights(self, version: int) -> bool:
        """Return whether version may have a vector of weights now.

        Without a spare one, it waits for _free_obsolete_steps and for all saves but its parent's.
        It takes one more rather than wait for a validation, a snapshot or a joining worker.
        """
        if (spare_count := self._numerics.optimizer.count_spare_weight_vectors()) > 0:
            return True
        saved = self._get_saved().state
        max_version = saved.version + (2 if spare_count == 0 else 1)
        return version <= max_version and not saved.moments.has_obsolete_steps()

    def _start_slices(self, step: OwnedStep) -> None:
        for index in sorted(step.slices, key=lambda i: step.slices[i].route.owner != self._name):
            self._start_slice(step, index)

    def _start_slice(self, step: OwnedStep, index: int) -> None:
        item, context = step.slices[index], step.plan.context
        if index in step.started or not item.has_inputs:
            return
        if step.builder is None:
            if step.metadata is None or (parent := self._find_parent(step)) is None:
                return
            scales = np.frombuffer(context.scales, np.float32)
            step.builder = StepBuilder(
                self._numerics, parent, context.parent_id, scales, step.metadata
            )
            self._start_slices(step)  # Others may have had their inputs before the parent.
            return
        builder, segments, inputs = step.builder, step.segments[index], item.list_inputs()
        step.started.add(index)
        is_stored_form = item.total is not None  # A relay's term may be packed differently.

        def apply_slice() -> tuple[AppliedRange, bytes] | None:
            if step.builder is not builder:
                return None
            builder.apply_range(segments, inputs, is_stored_form)
            return None if self._numerics.needs_whole_total else _read_slice(builder, segments)

        executor: Executor = "optimizer" if item.route.owner == self._name else "deferred_optimizer"
        finish = partial(self._finish_slice, step, builder, index)
        self._environment.submit(executor, apply_slice, finish)

    def _finish_slice(
        self,
        step: OwnedStep,
        builder: StepBuilder,
        index: int,
        result: tuple[AppliedRange, bytes] | None,
    ) -> None:
        if step.builder is not builder or step.plan.step_id not in self.steps:
            return
        step.applied.add(index)
        if result:
            self._publish_slice(step, index, *result)
        if len(step.applied) < len(step.segments):
            return
        if result is None:  # Clipping by the global norm has deferred every slice.
            for other, segments in enumerate(step.segments):
                self._publish_slice(step, other, *_read_slice(builder, segments))
        step.candidate = builder.finish(self._list_group_sums(step))
        if not step.plan.peers:
            self._environment.stage_payload(step.candidate.list_total_buffers(), False)
        elif not self._is_follower:
            for blob in step.blob_slices:
                self._environment.stage_payload(step.list_total_buffers(blob), True)
        self._send_status()  # It precedes this coordinator's reports of the next step.
        self.keep_saved_parents()

    def _publish_slice(
        self, step: OwnedStep, index: int, applied: AppliedRange, digest: bytes
    ) -> None:
        item, plan = step.slices[index], step.plan
        self.updates.add_blob(digest.hex(), applied.update)
        item.total = applied.total_parts  # The leader stages the buffers of its candidate.
        route = item.route
        if index not in step.unpublished:
            return
        step.unpublished.remove(index)
        self._push_slice(step, index, applied.update, digest)
        if plan.peers:
            self._share_total(step, index)
            self._stage_received_blob(step, index)
        sums = applied.square_sums.tobytes()
        step.new_reports.append(
            SliceReport(index, route.epoch, digest, applied.chunk_digests, sums)
        )
        if not step.unpublished:
            now, version = self._environment.get_time(), plan.context.version
            record_span("collect", version, step.first_term_at or now, step.last_term_at)
            record_span("optimize", version, step.last_term_at, now)
            self._send_report(step)
            step.copies.send_requests(has_unfinished_slices=False)

    def _push_slice(self, step: OwnedStep, index: int, update: Buffer, digest: bytes) -> None:
        """Send a slice of the update to its relays, or only to a root that has merged them."""
        plan, item, version = step.plan, step.slices[index], step.plan.context.version
        sites = {
            names[-1]: plan.sites_by_lane.get(lane, ())
            for lane, names in item.route.sources.items()
        }
        relays = [name for names in item.route.sources.values() for name in names]
        is_merged = len(item.terms) == 1 and len(relays) == len(sites) > 1
        is_early = self._has_large_update and len(step.unpublished) >= DIRECT_PUSH_COUNT
        if is_merged and is_early and plan.has_copies:
            root = item.terms[0][1]
            children = tuple(name for name in sites if name != root and sites[name])
            self._environment.send(root, UpdateSlice(version, sites[root], children), update)
            for name in children:
                self._environment.send(name, UpdateOffer(version, sites[name], digest.hex()))
            return
        for lane, names in item.route.sources.items():
            if lane_sites := plan.sites_by_lane.get(lane):
                self._environment.send(names[-1], UpdateSlice(version, lane_sites), update)

    def _share_total(self, step: OwnedStep, index: int) -> None:
        """Name the relay that has a slice's whole total to the peers, or else send it to them."""
        plan, route = step.plan, step.slices[index].route
        terms = step.slices[index].terms
        if len(terms) != 1 or terms[0][1] == LEADER or not plan.has_copies:
            (total,) = step.slices[index].list_inputs()
            for peer in plan.peers:
                self._environment.send(peer, Total(plan.step_id, index, route.epoch), total)
            return
        (_, relay, term), parts = terms[0], step.slices[index].total or []

        def send_offers(digest: bytes) -> None:
            offer = CopyOffer(plan.step_id, index, route.epoch, relay, digest, len(term))
            for peer in plan.peers:
                self._environment.send(peer, offer)

        # A term that packs the same values differently must not reach the peers' blobs.
        self._environment.submit("optimizer", partial(_compute_total_digest, parts), send_offers)

    def _send_report(self, step: OwnedStep) -> None:
        if step.new_terms or step.new_reports:
            report = OwnerReport(step.plan.step_id, tuple(step.new_terms), tuple(step.new_reports))
            step.new_terms, step.new_reports = [], []
            self._environment.send(LEADER, report)

    def _list_group_sums(self, step: OwnedStep) -> list[np.ndarray] | None:
        """With DIANA references, each group is one lane."""
        spec, layout = self._numerics.spec, self._numerics.layout
        if spec.config.compression.reference != "diana":
            return None
        parts: list[list[Buffer]] = [[] for _ in range(spec.group_count)]
        for index in range(len(step.segments)):
            for term, _, payload in step.slices[index].terms:
                parts[term.lanes[0] % spec.group_count].append(payload)
        return [unpack_integers(b"".join(buffers), layout.padded_length) for buffers in parts]

    def _check_terms(self, step: OwnedStep, check: TermCheck) -> None:
        layout = self._numerics.layout
        terms = [entry for index in check.expected for entry in step.slices[index].terms]

        def is_wrong(term: Term, payload: Buffer) -> bool:
            segments, rows = step.segments[term.slice_index], check.expected[term.slice_index]
            values = unpack_integers(payload, layout.get_length(segments))
            expected = np.array([np.frombuffer(rows[lane], np.uint64) for lane in term.lanes])
            actual = compute_fingerprints(check.key, values, layout, segments)
            return bool((actual != add_fingerprints(expected)).any())

        def find_wrong_terms() -> WrongTerms:
            wrong = [(term, source) for term, source, payload in terms if is_wrong(term, payload)]
            return WrongTerms(check.step_id, check.key[:KEY_PREFIX_SIZE], tuple(wrong))

        self._environment.submit("check", find_wrong_terms, partial(self._environment.send, LEADER))


def _compute_total_digest(parts: list[Buffer]) -> bytes:
    return bytes.fromhex(compute_joint_digest(parts))


def _read_slice(builder: StepBuilder, segments: range) -> tuple[AppliedRange, bytes]:
    applied = builder.read_range(segments)
    return applied, compute_short_digest(applied.update)
