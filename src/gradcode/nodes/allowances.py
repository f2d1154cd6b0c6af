"""Limits what a worker or a relay sends by the job's steps. No socket and no clock.

A fixed rate that admits the fastest job is far too high for a slow one (journal/design/quotas.md).
Costs are in units of one small frame.
"""

import logging
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from gradcode.protocol.buffers import MAX_EARLY_STEP_COUNT
from gradcode.protocol.manifests import SNAPSHOT_PIECE_SIZE
from gradcode.protocol.messages import (
    Blob,
    BlobRequest,
    Message,
    OwnerPlan,
    Plan,
    RouteOrder,
    SumOrder,
)
from gradcode.schema.job import JobSpec
from gradcode.transport.quotas import HEADER_BYTES_PER_FRAME

logger = logging.getLogger(__name__)
PAYLOAD_BYTES_PER_UNIT = 32 << 10
# For the frames that belong to no known step, and for those beyond a step's limit.
BURST_UNITS, UNITS_PER_SECOND, UNITS_PER_STEP = 1000.0, 20.0, 8.0
MAX_PAUSE_SECONDS = 8.0  # Below the failure timeout, so that a pause closes no connection.
# A name counts as paused for this much longer, so a flood leaves no gap between two pauses.
PAUSE_MARGIN_SECONDS = 2.0
# A relay forwards the requests of all its clients, whose allowances must not exhaust its own.
FORWARDED_REQUEST_FACTOR = 1 / 16
MAX_STEP_COUNT = 128
MAX_STEP_ID_SIZE = 64
IDLE_SECONDS = BURST_UNITS / UNITS_PER_SECOND + MAX_PAUSE_SECONDS


@dataclass
class Allowance:
    updated_at: float
    step_count: int  # Allowances.step_count at updated_at.
    units: float = BURST_UNITS
    was_exceeded: bool = False
    requested_blob_count: int = 0  # The listener has asked for these, so they are free.
    early_costs: dict[bytes, float] = field(default_factory=dict)  # By unknown step_id.


@dataclass
class StepAllowance:
    """An upper bound of what an honest node sends to one receiver for a step."""

    spec: JobSpec
    slice_count: int  # 0 at a relay, which does not know the slices of its peers.
    costs: Counter[str] = field(default_factory=Counter)  # By name.
    # By relay: the slices that it was ordered to add.
    slices: defaultdict[str, set[int]] = field(default_factory=lambda: defaultdict(set))

    def __post_init__(self) -> None:
        self._report_units = 128 + 8 * self.spec.shard_count
        self._part_units = 2 * self.spec.byte_budget / PAYLOAD_BYTES_PER_UNIT
        # Several lanes and epochs of every slice.
        self._term_units = 16 * self.spec.budgeted_parameter_count / PAYLOAD_BYTES_PER_UNIT

    def cover_cost(self, name: str, role: str, cost: float) -> int:
        """Return how much of cost is within the limit of name."""
        share = len(self.slices.get(name, ())) / self.slice_count if self.slice_count else 1
        units = self._part_units if role == "worker" else share * self._term_units
        covered = int(min(cost, self._report_units + units - self.costs[name]))
        self.costs[name] += covered
        return covered


def compute_cost(role: str, message: Message, payload_size: int, wire_size: int) -> float:
    overhead_size = wire_size - payload_size
    cost = 1 + overhead_size // HEADER_BYTES_PER_FRAME + payload_size // PAYLOAD_BYTES_PER_UNIT
    if isinstance(message, BlobRequest):
        is_forwarded = role == "relay" and not payload_size
        return max(cost, len(message.digests)) * (FORWARDED_REQUEST_FACTOR if is_forwarded else 1)
    return cost


class Allowances:
    """The allowances of one listener's peers. Reconnecting does not reset them."""

    def __init__(self) -> None:
        self.step_count = 0
        self._steps: dict[bytes, StepAllowance] = {}
        self._allowances: dict[str, Allowance] = {}
        self._paused_until: dict[str, float] = {}  # By name, with PAUSE_MARGIN_SECONDS.

    def add_step(self, step_id: bytes, spec: JobSpec, slice_count: int = 0) -> None:
        """Call it only with a step_id that the leader has issued."""
        if step_id not in self._steps:
            self.step_count += 1
            self._steps[step_id] = StepAllowance(spec, slice_count)
            if len(self._steps) > MAX_STEP_COUNT:
                del self._steps[next(iter(self._steps))]

    def record_order(self, order: Message, receiver: str, spec: JobSpec) -> None:
        """Call it at a coordinator, with each frame that the leader sends from or to it."""
        if isinstance(order, Plan | OwnerPlan):
            self.add_step(order.step_id, spec, len(order.slice_bounds) - 1)
        elif isinstance(order, SumOrder) and (step := self._steps.get(order.step_id)):
            step.slices[receiver].update(task.slice_index for task in order.tasks)
        elif isinstance(order, RouteOrder) and (step := self._steps.get(order.step_id)):
            for index, route in enumerate(order.routes):
                for names in route.sources.values():
                    step.slices[names[-1]].add(index)

    def charge_frame(
        self, name: str, role: str, message: Message, payload_size: int, wire_size: int, now: float
    ) -> float:
        """Return the seconds for which name must not be read, or 0."""
        allowance = self._refill_allowance(name, role, now)
        is_piece = isinstance(message, Blob) and payload_size <= SNAPSHOT_PIECE_SIZE
        if is_piece and allowance.requested_blob_count:
            allowance.requested_blob_count -= 1
            return 0.0
        cost, early = compute_cost(role, message, payload_size, wire_size), allowance.early_costs
        if (step_id := getattr(message, "step_id", None)) in self._steps:
            cost -= self._steps[step_id].cover_cost(name, role, cost)
        elif step_id and len(step_id) <= MAX_STEP_ID_SIZE:  # It may have overtaken its order.
            early[step_id] = early.get(step_id, 0.0) + cost
            if len(early) > MAX_EARLY_STEP_COUNT:
                del early[next(iter(early))]
        allowance.units = max(allowance.units - cost, -MAX_PAUSE_SECONDS * UNITS_PER_SECOND)
        if allowance.units >= 0:
            return 0.0
        if not allowance.was_exceeded:
            allowance.was_exceeded = True
            logger.warning("pausing %s: its %s exceeds its allowance", name, type(message).__name__)
        seconds = -allowance.units / UNITS_PER_SECOND
        self._paused_until[name] = now + seconds + PAUSE_MARGIN_SECONDS
        return seconds

    def list_paused_names(self, now: float) -> list[str]:
        return [name for name, ends_at in self._paused_until.items() if now < ends_at]

    def record_sent_frame(self, name: str, role: str, message: Message, now: float) -> None:
        """Refund the request of a blob that was found, and let name answer a request for free."""
        if isinstance(message, BlobRequest):
            self._refill_allowance(name, role, now).requested_blob_count += len(message.digests)
        elif isinstance(message, Blob) and message.found:
            # More than a worker has paid would fund its misses, for which its relay is charged.
            self._refill_allowance(name, role, now).units += 1

    def remove_idle_names(self, now: float) -> None:
        items = self._allowances.items()
        self._allowances = {k: item for k, item in items if now < item.updated_at + IDLE_SECONDS}
        self._paused_until = {k: self._paused_until[k] for k in self.list_paused_names(now)}

    def _refill_allowance(self, name: str, role: str, now: float) -> Allowance:
        if (allowance := self._allowances.get(name)) is None:
            allowance = self._allowances[name] = Allowance(now, self.step_count)
        units = allowance.units + (now - allowance.updated_at) * UNITS_PER_SECOND
        if new_step_count := self.step_count - allowance.step_count:
            units += new_step_count * UNITS_PER_STEP
            for step_id in [key for key in allowance.early_costs if key in self._steps]:
                cost = allowance.early_costs.pop(step_id)
                units += self._steps[step_id].cover_cost(name, role, cost)
        allowance.units = min(units, BURST_UNITS)
        allowance.updated_at, allowance.step_count = now, self.step_count
        return allowance
