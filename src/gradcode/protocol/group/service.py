"""A dispatcher in a process of its own: it also tracks which nodes are connected to it."""

from collections.abc import Iterable
from functools import partial

from gradcode.common.hashing import Buffer
from gradcode.protocol.dispatch_messages import (
    MAX_UNSAVED_STEPS,
    Departure,
    DispatcherStatus,
    DispatchOrder,
    GroupPlan,
    Ping,
    StepStatements,
)
from gradcode.protocol.environment import Environment
from gradcode.protocol.group.dispatcher import Dispatcher
from gradcode.protocol.messages import LEADER, DispatcherInput, JobOffer
from gradcode.protocol.timing import MAX_TICK_SECONDS


class DispatcherService:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._dispatcher: Dispatcher | None = None
        self._attached: dict[str, None] = {}
        self._silent_names: frozenset[str] = frozenset()
        self._is_changed = False
        self._job_id: str | None = None
        self._statements: list[StepStatements] = []  # Those of earlier terms.
        self._first_version: int | None = None  # That this leader has planned here.

    @property
    def tick_seconds(self) -> float:
        return self._dispatcher.tick_seconds if self._dispatcher else MAX_TICK_SECONDS

    def handle_leader_message(self, message: JobOffer | Ping | DispatchOrder) -> None:
        if isinstance(message, JobOffer):
            send_reports = partial(self._environment.send, LEADER)
            spec, self._is_changed = message.spec, True
            self._send_status(None)
            self._resend_statements(spec.job_id if spec else None)
            self._dispatcher = Dispatcher(self._environment, spec, send_reports) if spec else None
        elif isinstance(message, Ping):
            self._send_status(message.pinged_at)
        elif self._dispatcher:
            self._dispatcher.handle_order(message)
            if isinstance(message, GroupPlan):
                self._expire_statements(message.plan.version)
                names = (member.name for group in message.groups for member in group.members)
                self._remove_workers([name for name in names if name not in self._attached])

    def handle_attach(self, name: str) -> None:
        self.handle_detach(name)
        self._attached[name], self._is_changed = None, True

    def handle_detach(self, name: str) -> None:
        if name in self._attached:
            del self._attached[name]
            self._is_changed = True
            self._remove_workers([name])

    def set_silent_names(self, names: frozenset[str]) -> None:
        """Report these nodes as not attached, although their connections are open."""
        self._is_changed |= names != self._silent_names
        self._silent_names = names

    def handle_message(
        self, name: str, message: DispatcherInput, payload: Buffer, wire_size: int
    ) -> None:
        if self._dispatcher:
            self._dispatcher.handle_message(name, message, payload, wire_size)

    def handle_tick(self) -> None:
        if self._dispatcher:
            self._dispatcher.handle_tick()

    def _resend_statements(self, job_id: str | None) -> None:
        """The previous leader may have crashed before it stored a dispute."""
        if self._dispatcher and job_id == self._job_id:
            self._statements += self._dispatcher.list_statements()
        else:
            self._statements = []
        self._job_id, self._first_version = job_id, None
        for statements in self._statements:
            self._environment.send(LEADER, statements)

    def _expire_statements(self, version: int) -> None:
        """The leader has stored their disputes before it saves a version that it planned here."""
        self._first_version = self._first_version or version
        if version >= self._first_version + MAX_UNSAVED_STEPS:
            self._statements = []

    def _remove_workers(self, names: Iterable[str]) -> None:
        for name in names:
            if self._dispatcher:
                self._dispatcher.handle_order(Departure(name))

    def _send_status(self, pinged_at: float | None) -> None:
        names = (name for name in self._attached if name not in self._silent_names)
        attached = tuple(names) if self._is_changed else None
        self._is_changed = False
        self._environment.send(LEADER, DispatcherStatus(pinged_at, attached))
