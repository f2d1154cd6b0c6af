"""A worker's state machine that is slow or falls silent as a fault file says. It does no I/O."""

import json
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from statistics import median
from typing import TypeVar
from weakref import WeakKeyDictionary

from gradcode.common.hashing import Buffer
from gradcode.compression.quantized_shard import SliceStream
from gradcode.protocol.environment import Environment
from gradcode.protocol.messages import (
    Assign,
    Attestation,
    AttestationRequest,
    Bounds,
    Encode,
    Message,
    Part,
    Plan,
    Progress,
    Task,
    WorkerOrder,
)
from gradcode.protocol.worker.core import WorkerCore, WorkerStep
from gradcode.protocol.worker.fetcher import Fetcher
from gradcode.schema.task import FloatArray
from gradcode.testing.effects import GROUPS_KEY, WorkerEffects
from gradcode.testing.faults import FaultFile, NodeFault, Phase, SlowCompute, SlowReply, Stop
from gradcode.testing.victims import VictimDraw
from gradcode.training.shard import JobResources, ShardFailure, ShardResult

FaultType = TypeVar("FaultType", bound=NodeFault)
REPLY_SAMPLE_COUNT = 15


@dataclass
class StepFaults:
    faults: dict[int, NodeFault]  # By position in the fault file.
    is_silent: bool = False
    # By bundle: when its upload started, and how many of its parts are unsent.
    orders: dict[Bounds, tuple[float, int]] = field(default_factory=dict)

    def find_fault(self, fault_type: type[FaultType]) -> FaultType | None:
        return next((f for f in self.faults.values() if isinstance(f, fault_type)), None)


class SlowWorkerCore(WorkerCore):
    def __init__(
        self,
        environment: Environment,
        job: JobResources,
        name: str,
        fetcher: Fetcher,
        faults: FaultFile,
        worker_names: Sequence[str],
        effects: WorkerEffects,
    ) -> None:
        super().__init__(environment, job, name, fetcher)
        self.effects = effects
        self.draw = VictimDraw(faults, "worker", worker_names)
        self.group: int | None = None  # Inferred from the assigned shards.
        self.group_count = job.spec.count_worker_groups(len(worker_names))
        if self.group_count == 1:
            self.group = 0
            self.draw.set_groups(dict.fromkeys(worker_names, 0))
        self._step_faults: WeakKeyDictionary[WorkerStep, StepFaults] = WeakKeyDictionary()
        self._reply_seconds: deque[float] = deque(maxlen=REPLY_SAMPLE_COUNT)
        self._stopped_by: Stop | None = None

    def get_faults(self, step: WorkerStep) -> StepFaults:
        """Return the faults of step. They are fixed when the worker first acts on it."""
        if step not in self._step_faults:
            self._step_faults[step] = StepFaults(self._select_faults(step.version))
        return self._step_faults[step]

    def handle_message(self, message: WorkerOrder) -> None:
        if self._stopped_by:
            if not isinstance(message, Plan) or self._stopped_by.affects_version(
                message.context.version
            ):
                return
            self._stopped_by = None
        if isinstance(message, Assign):
            if self.group is None and message.tasks and not message.tasks[0].is_audit:
                self.group = self.job.spec.find_serving_group(
                    message.tasks[0].shard, self.group_count
                )
        elif step := self.steps.get(message.step_id):
            if isinstance(message, AttestationRequest):
                self.group, self.group_count = message.group, message.group_count
                self._enter_phase(step, "vouch")
            if self.get_faults(step).is_silent:
                return
        super().handle_message(message)

    def compute_shard(
        self, step: WorkerStep, weights: FloatArray, shard: int
    ) -> ShardResult | ShardFailure:
        started_at = self.environment.get_time()
        result = self.compute_result(step, weights, shard)
        if fault := self.get_faults(step).find_fault(SlowCompute):
            self.effects.sleep((fault.factor - 1) * (self.environment.get_time() - started_at))
        return result

    def compute_result(
        self, step: WorkerStep, weights: FloatArray, shard: int
    ) -> ShardResult | ShardFailure:
        return super().compute_shard(step, weights, shard)

    def send_frame(
        self, step: WorkerStep, destination: str, message: Message, payload: Buffer = b""
    ) -> None:
        faults = self.get_faults(step)
        self._enter_phase(step, "plan")
        if isinstance(message, Progress):
            is_audit = Task(message.step_id, message.shard, True) in self.tasks
            self._enter_phase(step, "compute")
            if is_audit:
                self._enter_phase(step, "audit")
        if faults.is_silent or self._stopped_by:
            return
        send = partial(super().send_frame, step, destination, message, payload)
        if isinstance(message, Part):
            self._record_part(faults, message)
            self._enter_phase(step, "part")
        elif isinstance(message, Attestation):  # For a worker that gets no audit.
            self._enter_phase(step, "audit")
        fault = faults.find_fault(SlowReply)
        if fault and isinstance(message, Part | Attestation) and self._reply_seconds:
            self.effects.call_later((fault.factor - 1) * median(self._reply_seconds), send)
        else:
            send()

    def _send_message(self, step: WorkerStep, order: Encode) -> None:
        faults, part_count = self.get_faults(step), sum(map(len, order.routes.values()))
        faults.orders[order.bundle] = (self.environment.get_time(), part_count)
        self._enter_phase(step, "cut")
        if not faults.is_silent:
            super()._send_message(step, order)

    def _create_stream(self, step: WorkerStep, shard: int) -> SliceStream | None:
        """Faults act on a whole shard, so no part may leave before they do."""
        stream = super()._create_stream(step, shard)
        return None if stream and self.get_faults(step).faults else stream

    def _record_part(self, faults: StepFaults, part: Part) -> None:
        if part.bundle in faults.orders:
            ordered_at, unsent_count = faults.orders[part.bundle]
            faults.orders[part.bundle] = (ordered_at, unsent_count - 1)
            if unsent_count == 1 or not self._reply_seconds:
                self._reply_seconds.append(self.environment.get_time() - ordered_at)

    def _enter_phase(self, step: WorkerStep, phase: Phase) -> None:
        faults = self.get_faults(step)
        for fault in faults.faults.values():
            if isinstance(fault, Stop) and fault.phase == phase:
                faults.is_silent = True
                if not fault.repeat:
                    self._stopped_by = fault

    def _select_faults(self, version: int) -> dict[int, NodeFault]:
        draw = self.draw
        selected: dict[int, NodeFault] = {}
        for index, fault in draw.faults.items():
            if not fault.affects_version(version):
                continue
            is_waiting = fault.needs_groups and draw.groups is None
            if is_waiting and (groups := self.effects.channel.get_value(GROUPS_KEY)):
                draw.set_groups(json.loads(groups))
            rank = draw.find_rank(index, version, self.name, self.group)
            stagger_steps = fault.stagger_steps if isinstance(fault, Stop) else 0
            if rank is not None and version > fault.step + rank * stagger_steps:
                selected[index] = fault
        return selected
