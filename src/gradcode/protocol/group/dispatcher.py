"""Runs the state machines of several groups. It has no state that a later plan does not restore.

The leader has one dispatcher of its own. Others run in child processes of every coordinator.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from gradcode.common.hashing import Buffer
from gradcode.compression.layout import Layout
from gradcode.protocol.dispatch_messages import (
    LATE_STEP_COUNT,
    Departure,
    DispatchOrder,
    GroupPlan,
    KeyOrder,
    Reports,
    StepStatements,
)
from gradcode.protocol.environment import Environment
from gradcode.protocol.group.attempt import GroupAttempt
from gradcode.protocol.group.scheduler import TaskScheduler
from gradcode.protocol.group.step import GroupStep
from gradcode.protocol.messages import (
    LEADER,
    Attestation,
    DispatcherInput,
    ErrorReport,
    Receipt,
    Release,
)
from gradcode.protocol.timing import MAX_TICK_SECONDS
from gradcode.schema.job import JobSpec

# Closed steps that still get ticks. Older ones are dormant until a late statement arrives.
CLOSED_STEP_COUNT = 3


@dataclass
class DispatchedStep:
    groups: dict[int, GroupStep] = field(default_factory=dict)
    by_worker: dict[str, GroupStep] = field(default_factory=dict)


class Dispatcher:
    def __init__(
        self, environment: Environment, spec: JobSpec, send_reports: Callable[[Reports], None]
    ) -> None:
        self._environment = environment
        self._spec = spec
        self._layout = Layout(spec.inputs.regions)
        self._send_reports = send_reports
        self.steps: dict[bytes, DispatchedStep] = {}
        self._dormant_steps: dict[bytes, DispatchedStep] = {}
        self._schedulers: dict[int, TaskScheduler] = {}
        self.tick_seconds = MAX_TICK_SECONDS

    def handle_order(self, order: DispatchOrder) -> None:
        now = self._environment.get_time()
        if isinstance(order, GroupPlan):
            self._start_step(order, now)
        elif isinstance(order, Receipt):
            self.handle_message(LEADER, order, b"", 0)
        elif isinstance(order, Departure):
            groups = [g for step in self.steps.values() if (g := step.by_worker.get(order.name))]
            for group in groups:
                group.remove_worker(order.name, now, order.is_excluded)
            self._flush(groups, now)
        elif step := self.steps.get(order.step_id):
            is_broadcast = isinstance(order, KeyOrder | Release)
            groups = [g for n, g in step.groups.items() if is_broadcast or n == order.group]  # type: ignore[union-attr]
            for group in groups:
                group.handle_order(order, now)
            self._flush(groups, now)

    def handle_message(
        self, name: str, message: DispatcherInput, payload: Buffer, wire_size: int
    ) -> None:
        """name is that of a worker, or of the relay that sends a Receipt."""
        if message.step_id in self._dormant_steps:
            self._wake_step(name, message, payload, wire_size)
            return
        step, now = self.steps.get(message.step_id), self._environment.get_time()
        if step is None:
            return
        if isinstance(message, Receipt):
            senders = (step.by_worker.get(sender) for _, _, sender in message.arrivals)
            groups = list(dict.fromkeys(filter(None, senders)))
            for group in groups:
                group.handle_receipt(name, message, now)
            self._flush(groups, now)
        elif own_group := step.by_worker.get(name):
            own_group.handle_worker_message(name, message, payload, wire_size, now)
            self._flush([own_group], now)

    def handle_tick(self) -> None:
        now, groups = self._environment.get_time(), self._list_groups()
        for scheduler in self._schedulers.values():
            scheduler.check_timeouts(now)
        for group in groups:
            group.handle_tick(now)
        self._flush(groups, now)

    def list_statements(self) -> list[StepStatements]:
        statements = (group.list_statements() for group in self._list_groups())
        return [item for item in statements if item.attestations or item.error_reports]

    def _wake_step(
        self, name: str, message: DispatcherInput, payload: Buffer, wire_size: int
    ) -> None:
        """Report a late statement, if it is valid."""
        group = self._dormant_steps[message.step_id].by_worker.get(name)
        if group and isinstance(message, Attestation | ErrorReport):
            now, attempt = self._environment.get_time(), group.attempt
            group.handle_worker_message(name, message, payload, wire_size, now)
            if attempt.report.attestations or attempt.report.error_reports:
                self.steps[message.step_id] = self._dormant_steps.pop(message.step_id)
                self._send_reports(Reports((group.take_report(now),)))

    def _list_groups(self) -> list[GroupStep]:
        return [group for step in self.steps.values() for group in step.groups.values()]

    def _start_step(self, order: GroupPlan, now: float) -> None:
        plan, self.tick_seconds = order.plan, order.latencies.tick_seconds
        groups = self._list_groups()
        closed_ids = [step_id for step_id in self.steps if step_id not in plan.live_steps]
        for step_id in closed_ids:
            for group in self.steps[step_id].groups.values():
                group.close(now)
        for step_id in closed_ids[:-CLOSED_STEP_COUNT]:
            self._dormant_steps[step_id] = self.steps.pop(step_id)
            for group in self._dormant_steps[step_id].groups.values():
                group.attempt.is_report_due |= bool(group.attempt.report.attestations)
        for step_id in list(self._dormant_steps)[: CLOSED_STEP_COUNT - LATE_STEP_COUNT]:
            del self._dormant_steps[step_id]
        step = self.steps[plan.step_id] = DispatchedStep()
        for group_order in order.groups:
            attempt = GroupAttempt(
                self._environment, self._spec, self._layout, plan, group_order, order.latencies, now
            )
            scheduler = self._schedulers.setdefault(attempt.group, TaskScheduler())
            group = step.groups[attempt.group] = GroupStep(attempt, scheduler)
            step.by_worker.update(dict.fromkeys(attempt.members, group))
            group.start(now)
        self._flush([*groups, *step.groups.values()], now)

    def _flush(self, groups: Iterable[GroupStep], now: float) -> None:
        reports = []
        for group in groups:
            self._schedulers[group.attempt.group].send_assignments(now)
            if group.attempt.is_report_due:
                reports.append(group.take_report(now))
        if reports:
            self._send_reports(Reports(tuple(reports)))
