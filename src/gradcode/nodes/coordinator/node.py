"""The coordinator process: a replica, a standby, and the leader whenever it wins a term."""

import asyncio
import logging
from collections import Counter
from collections.abc import Awaitable
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.common.parallel import get_core_count, set_thread_count
from gradcode.errors import GradcodeError, InputError
from gradcode.jobs.catalog import JobIndex, read_ledger
from gradcode.jobs.control_entry import Denials, get_denials, read_control_state, replace_denials
from gradcode.jobs.queue import check_job_name
from gradcode.jobs.reader import decode_entry
from gradcode.monitoring.server import serve_status_page
from gradcode.nodes.coordinator.api import serve_api
from gradcode.nodes.coordinator.control_log import ControlLog
from gradcode.nodes.coordinator.environment import TrafficMeter
from gradcode.nodes.coordinator.follower import Follower
from gradcode.nodes.coordinator.jobs import JobManager
from gradcode.nodes.coordinator.leader import Leader
from gradcode.nodes.coordinator.position import follow_position
from gradcode.nodes.coordinator.retention import Retention
from gradcode.nodes.coordinator.revocations import CoordinatorRevocations
from gradcode.nodes.coordinator.sessions import LIMITS_BY_ROLE, Sessions
from gradcode.nodes.coordinator.standby import Standby
from gradcode.nodes.links import CoordinatorLinks
from gradcode.pki.authority import check_revocable
from gradcode.pki.credentials import CA_FILE, Credentials, read_cluster_config
from gradcode.pki.revocation_file import RevocationFile
from gradcode.protocol.channels import CoordinatorInput
from gradcode.protocol.messages import (
    HOSTED_RELAY_SUFFIX,
    PROTOCOL_VERSION,
    FollowerReport,
    Hello,
    Message,
    StatusReply,
    StatusRequest,
)
from gradcode.schema.ledger import Ledger
from gradcode.schema.records import CONTROL_STREAM, REVOCATION_STREAM, ControlState, JobRecord
from gradcode.schema.revocations import (
    RECORDS_PER_MESSAGE,
    ClusterRevocations,
    RevocationRecord,
    convert_legacy_records,
)
from gradcode.schema.status import ClusterStatus, redact_status
from gradcode.schema.trace import ClusterTrace
from gradcode.storage.entry import get_index
from gradcode.storage.health import Workload
from gradcode.storage.replica import Leadership, LeadershipLost, Replica, Unavailable
from gradcode.transport.connection import listen

logger = logging.getLogger(__name__)
Result = TypeVar("Result")
MAX_DEFAULT_THREADS = 16
REPORT_SECONDS = 0.2
STATUS_TIMEOUT_SECONDS = 2.0
MAX_SILENT_SECONDS = 2.5  # Of a node that counts as reached.
MAX_RETRANSMISSION_COUNT = 1  # Likewise. Its heartbeats may arrive while no order reaches it.
# After a failure of its own, a coordinator lets the others win the next term.
FAILURE_BACKOFF_SECONDS = 3.0


class NotLeader(GradcodeError):
    """This coordinator does not lead."""


def _is_same_job(status: ClusterStatus, ledger: Ledger) -> bool:
    """Another job can start between the two reads. After a deletion, the leader has none."""
    if status.job is None:
        return ledger.job is None or ledger.job.state != "running"
    return ledger.job is not None and status.job.spec.job_id == ledger.job.spec.job_id


def _apply_ledger(status: ClusterStatus, ledger: Ledger) -> ClusterStatus:
    """A leader's own view can be ahead of what is saved, or behind what a reader has seen."""
    status.job, status.saved_version = ledger.job, ledger.saved_version
    status.exclusions = list(ledger.exclusions)
    status.loss = ledger.head.metrics.loss if ledger.head else None
    status.bits_per_parameter = ledger.head.metrics.bits_mean if ledger.head else None
    status.quality_gate = ledger.job.quality_gate if ledger.job else None
    if ledger.validation and ledger.validation.version >= (status.validation_version or 0):
        status.validation_version = ledger.validation.version
        status.validation = ledger.validation.metrics
    return redact_status(status)


class Coordinator:
    def __init__(
        self,
        credentials: Credentials,
        data_directory: Path,
        *,
        bootstrap: bool = False,
        listen_host: str = "0.0.0.0",
        status_host: str = "127.0.0.1",
        etcd_path: str | None = None,
        thread_count: int | None = None,
        device: str = "cpu",
        failure_timeout: float | None = 10.0,
        accept_data_loss: bool = False,
        authority_file: Path | None = None,
    ) -> None:
        """failure_timeout only drops silent sessions. No hedge depends on it.

        authority_file has the revocation records of an authority on this machine. A leader merges
        them itself, and so never waits for the authority's client.
        """
        self._authority_file = authority_file
        self.credentials, self.data_directory = credentials, data_directory
        self.listen_host, self.status_host = listen_host, status_host
        self.replica = Replica(
            credentials,
            data_directory,
            bootstrap=bootstrap,
            etcd_path=etcd_path,
            listen_host=listen_host,
            accept_data_loss=accept_data_loss,
        )
        self._thread_count = thread_count or min(get_core_count(), MAX_DEFAULT_THREADS)
        self.revocations = CoordinatorRevocations(credentials, self.replica)
        self._sessions = Sessions(
            credentials, self.replica, lambda: self.control, failure_timeout, self.revocations
        )
        self.standby = Standby(self.replica, lambda: self.control, device)
        self._sessions.is_uploaded_input = self.standby.is_uploaded_input
        self.retention = Retention(self.replica, data_directory, self.standby.get_loaded_version)
        self.job_index = JobIndex(self.replica)  # Of saved entries only.
        self._meter = TrafficMeter(self.replica)
        self._leader: Leader | None = None
        self._jobs: JobManager | None = None  # Set together with _leader.
        self._local_control: tuple[int, ControlState | None] = (0, None)
        self._status_replies: list[asyncio.Future[Buffer]] = []

    @property
    def is_leader(self) -> bool:
        return self._leader is not None

    @property
    def control(self) -> ControlState | None:
        """The latest saved control state. On a follower it may briefly lack the large fields."""
        if self._leader:
            return self._leader.control.saved
        head = self.replica.get_local_head(CONTROL_STREAM)
        index, state = self._local_control
        if head and head.index != index:
            index, state = head.index, decode_entry(head, ControlState)
            if state.denials_digest:  # The earlier ones apply until _follow_control has the blob.
                earlier = self._local_control[1]
                state = replace_denials(state, get_denials(earlier) if earlier else Denials())
        self._local_control = index, state
        return state

    async def read_status(self) -> ClusterStatus:
        """Return the status if this coordinator leads. Its saved state is linearizable."""
        while True:
            self._get_leader()
            ledger = await read_ledger(self.job_index)
            if ledger.job and ledger.job.state != "running":  # `train` stops the cluster next.
                await asyncio.shield(self._get_leader().events.flush_changes())
            if self.replica.leader_name != self.credentials.identity.name:  # As of that read.
                raise NotLeader(f"{self.credentials.identity.name} is no longer the leader")
            if _is_same_job(status := self._get_leader().get_status(), ledger):
                return _apply_ledger(status, ledger)

    async def fetch_status(self) -> ClusterStatus:
        """Return the leader's status from any coordinator."""
        if self._leader:
            return await self.read_status()
        link = self._peers.links.get(self.replica.leader_name or "")
        if link is None:
            raise NotLeader(f"no leader is known. {self.replica.state}")
        reply: asyncio.Future[Buffer] = asyncio.get_running_loop().create_future()
        self._status_replies.append(reply)
        link.send(StatusRequest())
        try:
            data = await asyncio.wait_for(reply, STATUS_TIMEOUT_SECONDS)
        except TimeoutError:
            raise NotLeader(f"the leader {link.name} does not answer") from None
        finally:
            self._status_replies.remove(reply)
        status = msgspec.msgpack.decode(data, type=ClusterStatus)
        ledger = await read_ledger(self.job_index)
        return (
            _apply_ledger(status, ledger)
            if _is_same_job(status, ledger)
            else await self.fetch_status()
        )

    async def collect_trace(self, step_count: int) -> ClusterTrace:
        self._get_leader()
        return await self._sessions.spans.collect_recent_steps(step_count)

    async def register_upload(self, job_id: str) -> None:
        await asyncio.shield(self._get_jobs().register_upload(job_id))

    async def cancel_upload(self, job_id: str) -> None:
        await asyncio.shield(self._get_jobs().cancel_upload(job_id))

    async def check_space(self, job: JobRecord, upload_bytes: int) -> None:
        self._get_leader()  # A follower's usage may differ from that which decides the submission.
        await self.retention.check_job_fits(job, upload_bytes)

    async def submit_job(self, record: JobRecord, is_queued: bool = False) -> str | None:
        """Return the job's id, or None if the client must ask again for the outcome."""
        check_job_name(record.name)
        jobs = self._get_jobs()
        return await self._run_write((jobs.enqueue_job if is_queued else jobs.submit_job)(record))

    async def find_submitted_job(self, submission_id: str) -> str | None:
        return await self._get_jobs().find_submitted_job(submission_id)

    async def delete_job(self, job_id: str) -> None:
        leader = self._get_leader()
        if not self.control or job_id not in self.control.deleted_job_ids:
            if (await read_ledger(self.job_index, job_id)).get_job().state == "queued":
                raise InputError(f"job {job_id} is queued; cancel it with `stop --job {job_id}`")
            await self._run_write(leader.delete_job(job_id))

    async def stop_job(self, job_id: str, submission_id: str, operator: str) -> None:
        await self._run_write(self._get_jobs().stop_job(job_id, submission_id, operator))

    async def revoke(self, name: str) -> None:
        check_revocable(self.credentials.cluster, name)
        leader = self._get_leader()
        records = self.revocations.sign_records([RevocationRecord("revoked_name", name)])
        await asyncio.shield(leader.add_revocations(records))

    async def add_revocations(
        self, records: list[RevocationRecord], founding_id: str | None
    ) -> None:
        leader = self._get_leader()
        await asyncio.to_thread(self.revocations.verifier.check_records, records)
        await asyncio.shield(leader.add_revocations(records, founding_id))

    async def read_revocations(self) -> ClusterRevocations:
        """Return the log's records, and the replacements in this coordinator's files."""
        directory, founding_id = self.credentials.directory, self.replica.founding_id
        await self.replica.read_head(REVOCATION_STREAM)
        await self.revocations.read_changes()
        records, ca_file = tuple(self.revocations.log.records), (directory / CA_FILE).read_bytes()
        return ClusterRevocations(records, ca_file, read_cluster_config(directory), founding_id)

    async def readmit(self, name: str, operator: str, request_id: str) -> None:
        await self._run_write(self._get_leader().readmit(name, operator, request_id))

    async def _run_write(self, write: Awaitable[Result]) -> Result:
        """A refusal counts only if the term has lasted: a deposed leader's state is stale."""
        leader = self._get_leader()
        try:
            return await asyncio.shield(write)
        except InputError:
            await self.replica.read_head(CONTROL_STREAM)
            name = self.credentials.identity.name
            if self._leader is not leader or self.replica.leader_name != name:
                raise NotLeader(f"{name} is no longer the leader") from None
            raise

    async def run(self) -> None:
        set_thread_count(self._thread_count)
        credentials = self.credentials
        port = credentials.cluster.get_coordinator(credentials.identity.name).node_port
        await self.replica.start()
        self._peers = CoordinatorLinks(
            credentials, Hello(PROTOCOL_VERSION), self._handle_peer_frame, (Message,)
        )
        self._follower = Follower(
            credentials, self.replica, self._sessions, self._peers, self.standby
        )
        self._sessions.handler = self._follower
        self.standby.find_verified = self._follower.find_verified
        self.standby.drop_version = self._follower.drop_version
        try:
            limits = LIMITS_BY_ROLE["worker"]
            listener = await listen(
                credentials,
                self.listen_host,
                port,
                CoordinatorInput,
                self._sessions,
                limits,
                self._sessions.access,
            )
            async with serve_api(self), serve_status_page(self), asyncio.TaskGroup() as tasks:
                tasks.create_task(self._sessions.run()).add_done_callback(
                    lambda _: listener.close()
                )
                tasks.create_task(self._sessions.check_positions())
                tasks.create_task(self.standby.run(self._is_validator))
                tasks.create_task(self._send_reports())
                tasks.create_task(self._follow_revocations())
                tasks.create_task(self._follow_control())
                tasks.create_task(follow_position(self.replica, lambda: self.control))
                tasks.create_task(self.retention.run())
                tasks.create_task(self._campaign())
                tasks.create_task(self._follower.run())
        finally:
            self._peers.close()
            await self.replica.stop()

    def _get_leader(self) -> Leader:
        if self._leader is None:
            raise NotLeader(f"{self.credentials.identity.name} is not the leader")
        return self._leader

    def _get_jobs(self) -> JobManager:
        self._get_leader()
        assert self._jobs is not None
        return self._jobs

    def _is_validator(self) -> bool:
        """One follower validates, so that validation never slows a step."""
        leader_name, own_name = self.replica.leader_name, self.credentials.identity.name
        peers = [name for name, link in self._peers.links.items() if link.is_connected]
        return min({own_name, *peers} - {leader_name}, default=None) == own_name

    def _handle_peer_frame(self, name: str, message: Message, payload: Buffer) -> None:
        self._follower.handle_leader_frame(name, message, payload)
        for reply in self._status_replies if isinstance(message, StatusReply) else ():
            if not reply.done():
                reply.set_result(payload)

    def _measure_workload(self) -> Workload | None:
        job = self.control.job if self.control else None
        if job is None or job.state != "running":
            return None
        counts = Counter(
            session.connection.peer.role
            for name, session in self._sessions.by_name.items()
            if session.silent_seconds <= MAX_SILENT_SECONDS
            and session.connection.read_retransmission_count() <= MAX_RETRANSMISSION_COUNT
            and not name.endswith(HOSTED_RELAY_SUFFIX)
        )
        spec = job.spec
        min_worker_count = spec.min_group_size * spec.count_worker_groups(counts["worker"])
        return Workload(
            counts["worker"] + counts["relay"],
            self.standby.is_prepared(job),
            colluder_count=spec.config.coding.max_colluders,
            required_count=min_worker_count + counts["relay"],
        )

    async def _follow_revocations(self) -> None:
        while True:
            try:
                await self.revocations.read_changes()
            except (GradcodeError, OSError) as error:
                logger.warning("cannot read the revocation records: %s", error)
            await self.revocations.update_file()
            await asyncio.sleep(REPORT_SECONDS)

    async def _follow_control(self) -> None:
        while True:
            index = get_index(head := self.replica.get_local_head(CONTROL_STREAM))
            try:
                if head:
                    self._local_control = index, await read_control_state(self.replica, head)
                self._sessions.admit_waiting_nodes()  # The entry may record the authority's merge.
                await self.replica.wait_for_entry(CONTROL_STREAM, index + 1)
            except (GradcodeError, OSError):
                await asyncio.sleep(REPORT_SECONDS)

    async def _send_reports(self) -> None:
        while True:
            await asyncio.sleep(REPORT_SECONDS)
            self.replica.set_workload(self._measure_workload())
            self.replica.set_warning(self.standby.describe_load_failure())
            link = self._peers.links.get(self.replica.leader_name or "")
            if link and not self._leader:
                validation, self.standby.validation = self.standby.validation, None
                report = FollowerReport(*self._meter.take_bytes(), *(validation or ()))
                lost_records = tuple(self.revocations.unlogged_records[:RECORDS_PER_MESSAGE])
                link.send(replace(report, lost_revocations=lost_records))

    async def _campaign(self) -> None:
        while True:
            leadership = await self.replica.campaign()
            backoff_seconds = 0.0
            try:
                await self._lead(leadership)
            except (LeadershipLost, Unavailable) as error:
                logger.warning("term %d has ended: %s", leadership.term, error)
            except Exception:
                logger.exception("resigning term %d after a failure", leadership.term)
                backoff_seconds = FAILURE_BACKOFF_SECONDS
            finally:
                self._leader, self._jobs, self.standby.is_following = None, None, True
            await leadership.resign()
            await asyncio.sleep(backoff_seconds)

    async def _list_local_records(self, state: ControlState) -> list[RevocationRecord]:
        """Return the records of this machine that the log lacks."""
        await (revocations := self.revocations).read_changes()
        # Releases up to 0.3.0 stored revoked names only in the control entry.
        names = revocations.records.select_missing(convert_legacy_records(state.revoked, {}))
        records = revocations.unlogged_records + revocations.sign_records(names)
        if self._authority_file:
            file = RevocationFile(self._authority_file, revocations.verifier)
            records += await asyncio.to_thread(file.read_records)
        return records

    async def _lead(self, leadership: Leadership) -> None:
        state = await ControlLog(self.replica, leadership).read_state()
        records = await self._list_local_records(state)
        self._sessions.enforce_denials()  # Some sessions may precede the replica's recovery.
        self.standby.is_following = False
        self._leader = Leader(
            self.credentials,
            self.replica,
            leadership,
            state,
            self._sessions,
            self.standby,
            self._meter,
        )
        self._leader.restore_revocations(
            records, self.replica.founding_id if self._authority_file else None
        )
        self._jobs = JobManager(
            self._leader, leadership, self.replica, self.standby, self.retention, self.job_index
        )
        try:
            async with asyncio.TaskGroup() as tasks:  # Each ends only by an exception.
                tasks.create_task(self._leader.run())
                tasks.create_task(self._jobs.run())
                tasks.create_task(self._jobs.enforce_deadlines())
        except ExceptionGroup as group:
            error = group.exceptions[0]
        raise error
