"""Decides whether a worker or a relay is sent a blob, by the current state of the log."""

import asyncio
import time

from gradcode.errors import GradcodeError
from gradcode.jobs.control_entry import read_control_state
from gradcode.nodes.coordinator.revocations import CoordinatorRevocations
from gradcode.pki.credentials import Identity
from gradcode.schema.records import CONTROL_STREAM, REVOCATION_STREAM, ControlState
from gradcode.storage.copier import run_all
from gradcode.storage.replica import Replica
from gradcode.transport.quotas import RateLimit

# Each read is a write to etcd, so nodes cause a burst of at most 100, and then 50 a second.
READ_COST_SECONDS, READ_BURST_SECONDS = 0.02, 2.0


class NodeAuthorizer:
    """All requests that arrive before a linearizable read starts share that read."""

    def __init__(self, replica: Replica, revocations: CoordinatorRevocations) -> None:
        self.started_read_count = 0
        self._finished_read_count = 0
        self._replica, self._revocations = replica, revocations
        self._read_task: asyncio.Task[None] | None = None
        self._rate_limit = RateLimit(READ_BURST_SECONDS)
        self._control: ControlState | None = None  # None if the last read has failed.

    async def is_authorized(self, peer: Identity, read_count: int) -> bool:
        """read_count is the value of started_read_count when the request arrived."""
        while self._finished_read_count <= read_count:
            if self._read_task is None or self._read_task.done():
                self._read_task = asyncio.create_task(self._read_denials())
            await asyncio.shield(self._read_task)
        return self._control is not None and not self._revocations.find_denial(peer, self._control)

    async def _read_denials(self) -> None:
        await asyncio.sleep(self._rate_limit.get_delay(time.monotonic()))
        self._rate_limit.charge(time.monotonic(), READ_COST_SECONDS)
        self.started_read_count += 1
        try:
            head, _ = await run_all(
                map(self._replica.read_head, (CONTROL_STREAM, REVOCATION_STREAM))
            )
            await self._revocations.read_changes()
            self._control = await read_control_state(self._replica, head)
        except (GradcodeError, OSError):
            self._control = None
        self._finished_read_count = self.started_read_count
