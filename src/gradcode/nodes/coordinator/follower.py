"""A follower's part of each step: connections and executors around protocol.owner."""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from functools import partial

from gradcode.common.hashing import Buffer
from gradcode.nodes.coordinator.owner_environment import CoordinatorEnvironment
from gradcode.nodes.coordinator.sessions import Session, Sessions
from gradcode.nodes.coordinator.standby import LoadedJob, Standby
from gradcode.nodes.links import CoordinatorLinks
from gradcode.nodes.runtime import Network
from gradcode.pki.credentials import Credentials
from gradcode.protocol.messages import LEADER, CopyOffer, Message, OwnerOrder, Term, Total
from gradcode.protocol.owner.core import OwnedStep, OwnerCore
from gradcode.storage.replica import Replica

TICK_SECONDS, IDLE_TICK_SECONDS = 0.01, 0.1


class FollowerEnvironment(CoordinatorEnvironment):
    """Implements protocol.environment.OwnerEnvironment."""

    def __init__(
        self, credentials: Credentials, network: Network, replica: Replica, job_id: str
    ) -> None:
        super().__init__(credentials, network, {"check": 2})
        self._write_blob = partial(replica.write_local_blob, stream=job_id)
        self._set_pending_entries = partial(replica.set_pending_entries, job_id)
        self._writes: set[asyncio.Task[str]] = set()

    def set_pending_steps(self, steps: Iterable[OwnedStep]) -> None:
        self._set_pending_entries(step.plan.context.version for step in steps)

    def stage_payload(self, buffers: Sequence[memoryview], is_shared: bool) -> None:
        self._writes.add(task := asyncio.create_task(self._write_blob(list(buffers))))
        task.add_done_callback(self._finish_write)

    def _finish_write(self, task: asyncio.Task[str]) -> None:
        self._writes.remove(task)
        if not task.cancelled():
            task.exception()  # The leader uploads a blob that no follower has written.


class Follower(Network):
    """Handles the sessions of a coordinator that does not lead."""

    def __init__(
        self,
        credentials: Credentials,
        replica: Replica,
        sessions: Sessions,
        peers: CoordinatorLinks,
        standby: Standby,
    ) -> None:
        self._credentials, self._replica = credentials, replica
        self._sessions, self._peers, self._standby = sessions, peers, standby
        self._order_source = LEADER  # The sender of the last order.
        self._core: OwnerCore | None = None
        self._environment: FollowerEnvironment | None = None

    async def run(self) -> None:
        while True:
            if job := self._standby.find_followed_job():
                await self._own_slices(job)
            await asyncio.sleep(IDLE_TICK_SECONDS)

    def find_verified(self, version: int) -> OwnedStep | None:
        if not (self._core and self._environment) or self._environment.failure.done():
            return None
        self._environment.run_event(self._core.keep_saved_parents)  # Its parent may be new.
        return self._core.find_verified(version)

    def drop_version(self, version: int) -> None:
        if self._core:
            self._core.drop_version(version)

    def handle_leader_frame(self, name: str, message: Message, payload: Buffer) -> None:
        if isinstance(message, OwnerOrder):
            self._sessions.record_order(message)
            self._order_source = name
        self._handle_frame(LEADER, message, payload)

    def handle_join(self, session: Session) -> None:
        pass

    def handle_leave(self, session: Session) -> None:
        pass

    def handle_message(self, session: Session, message: Message, payload: Buffer) -> None:
        self._handle_frame(session.name, message, payload)

    def get_blob(self, digest: str) -> Buffer | None:
        return self._core.updates.get_blob(digest) if self._core else None

    def send_frame(self, name: str, message: Message, payload: Buffer) -> None:
        # The replica knows no leader while its own etcd member restarts.
        name = name or self._replica.leader_name or self._order_source
        if name == LEADER or name in self._peers.links:
            self._peers.send_frame(name, message, payload)
        else:
            self._sessions.send_frame(name, message, payload)

    def cancel_frames(self, is_obsolete: Callable[[Message], bool]) -> None:
        self._peers.cancel_frames(is_obsolete)

    def _handle_frame(self, source: str, message: Message, payload: Buffer) -> None:
        if (core := self._core) is None or self._environment is None:
            return
        if isinstance(message, Term):
            self._environment.run_event(partial(core.handle_term, source, message, payload))
        elif isinstance(message, Total | CopyOffer):
            self._environment.run_event(partial(core.handle_total, source, message, payload))
        elif isinstance(message, OwnerOrder):
            self._environment.run_event(partial(core.handle_order, message))
            self._environment.set_pending_steps(core.steps.values())

    async def _own_slices(self, job: LoadedJob) -> None:
        name, numerics = self._credentials.identity.name, job.resources.numerics
        job_id = numerics.spec.job_id
        environment = FollowerEnvironment(self._credentials, self, self._replica, job_id)
        core = OwnerCore(environment, numerics, name, lambda: job.checkpoint, is_follower=True)
        self._core, self._environment = core, environment
        try:
            while self._standby.find_followed_job() is job:
                if environment.failure.done():
                    environment.log_failure("this coordinator's slices start anew")
                    return
                environment.run_event(core.handle_tick)
                environment.set_pending_steps(core.steps.values())
                await asyncio.sleep(TICK_SECONDS if core.steps else IDLE_TICK_SECONDS)
        finally:
            self._core = self._environment = None
            environment.set_pending_steps(())
            environment.close()
