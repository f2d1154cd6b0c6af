"""One term of a coordinator's leadership: starts and ends jobs, and drives the leader core."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from gradcode.common.cluster_clock import get_cluster_time
from gradcode.common.formatting import truncate_message
from gradcode.common.hashing import Buffer
from gradcode.errors import GradcodeError, InputError
from gradcode.jobs.queue import check_control_size, remove_job
from gradcode.jobs.reader import check_checkpoint, decode_entry
from gradcode.jobs.resume_check import check_saved_step
from gradcode.jobs.retention import describe_shortage, estimate_payload_bytes
from gradcode.nodes.coordinator.cancellation import await_while
from gradcode.nodes.coordinator.denials import UNMERGED, list_aliases
from gradcode.nodes.coordinator.environment import LeadershipEnvironment, TrafficMeter
from gradcode.nodes.coordinator.recorder import TimelineRecorder
from gradcode.nodes.coordinator.revocation_log import RevocationWriter
from gradcode.nodes.coordinator.revocations import has_all_records
from gradcode.nodes.coordinator.sessions import Session, Sessions
from gradcode.nodes.coordinator.standby import LoadedJob, Standby
from gradcode.nodes.probe import (
    DISPLAYED_LENGTH,
    RELEASE_DIGEST,
    allows_early_load,
    check_coordinator,
    check_probe,
    check_release,
)
from gradcode.nodes.runtime import wait_for_tick
from gradcode.pki.credentials import Credentials
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.core import JobStart, LeaderCore
from gradcode.protocol.leader.status import (
    describe_activity,
    get_steps_per_hour,
    list_nodes,
    project_finish,
)
from gradcode.protocol.messages import (
    HOSTED_RELAY_SUFFIX,
    MAX_UNSAVED_STEPS,
    Dismissal,
    FollowerReport,
    JobOffer,
    Message,
    Probe,
    StatusReply,
    StatusRequest,
)
from gradcode.schema.job import JobSpec, raise_signer_count, redact_source_paths
from gradcode.schema.records import (
    ControlState,
    Exclusion,
    JobRecord,
    JobState,
    Readmission,
    VersionRecord,
)
from gradcode.schema.revocations import RevocationRecord
from gradcode.schema.status import ClusterStatus, NodeStatus
from gradcode.storage.entry import get_index
from gradcode.storage.replica import Leadership, LeadershipLost, Replica, Unavailable
from gradcode.storage.space import DiskFull
from gradcode.verification.rule import has_vote

# How long a leader that cannot load the job serves status, stop and submit before it resigns.
LOAD_FAILURE_TERM_SECONDS = 5.0
SPACE_POLL_SECONDS = 0.5
MAX_INCOMPATIBLE_READMISSIONS = 500  # Each submission can add one for every worker.
STOP_MESSAGE = "an operator stopped the job"
DATA_LOSS_MESSAGE = (
    "a recovery with --accept-data-loss may have lost its versions; submit a new job"
)


def _check_not_stopped(request: JobRecord, stored: JobRecord | None) -> None:
    if request.keeps_stop and stored and stored.state == "stopped":
        raise InputError(f"job {stored.spec.job_id} is not resumed: an operator has stopped it")


def _drop_old_readmissions(readmissions: tuple[Readmission, ...]) -> tuple[Readmission, ...]:
    """Those of liars stay, because a warm start would bring their exclusions back."""
    incompatible = [item for item in readmissions if item.exclusion.state == "incompatible"]
    dropped = set(incompatible[:-MAX_INCOMPATIBLE_READMISSIONS])
    return tuple(item for item in readmissions if item not in dropped)


class Leader:
    def __init__(
        self,
        credentials: Credentials,
        replica: Replica,
        leadership: Leadership,
        state: ControlState,
        sessions: Sessions,
        standby: Standby,
        meter: TrafficMeter,
    ) -> None:
        self._name = credentials.identity.name
        self._replica = replica
        self._leadership = leadership
        self._sessions = sessions
        self._standby = standby
        self._meter = meter
        self._environment = LeadershipEnvironment(credentials, sessions, replica, leadership, meter)
        self.control = ControlWriter(self._environment, state)
        self._revocations = sessions.revocations
        self._record_writer = RevocationWriter(replica, leadership, self._revocations.sign_records)
        self.events = TimelineRecorder(replica, leadership, self._get_own_status, sessions.spans)
        self._core: LeaderCore | None = None
        self._final_status: ClusterStatus | None = None  # Of the job that ended last.
        self._load_error: Exception | None = None  # Why the running job has no core.
        self.space_shortage: DiskFull | None = None  # While the best weights wait for space.
        self._validation = FollowerReport(0, 0)
        self._probe_checks: dict[str, str] = {}  # What the workers of the job must report.
        self._probe_blobs: dict[str, Buffer] = {}
        self._loading_spec: JobSpec | None = None  # Of the submission in progress.
        self._early_offer: JobOffer | None = None
        self._job_lock = asyncio.Lock()  # Serializes the start and the end of jobs.

    async def run(self) -> None:
        """Lead until the term ends, which raises LeadershipLost."""
        environment, term = self._environment, self._leadership.term
        self.events.add_event(
            "leader",
            self._get_saved_version(),
            f"{self._name} leads term {term}: {self._leadership.start_reason}",
        )
        environment.start_task(
            self._leadership.lost.wait(), lambda: environment.fail(LeadershipLost("the term ended"))
        )
        environment.start_task(self._take_over(), lambda: None)
        environment.start_task(self.events.run(), lambda: None)
        follower, self._sessions.handler = self._sessions.handler, self
        self._sessions.leader_term = term
        try:
            await environment.failure
        finally:
            self._sessions.handler, self._sessions.leader_term = follower, 0
            self._standby.led_job = None
            environment.close()

    async def submit_job(
        self,
        record: JobRecord,
        operator: str,
        earlier: JobRecord | None = None,
        is_needed: Callable[[], object] = lambda: True,
    ) -> None:
        """earlier is the last record of the same job, if other jobs have run since.

        The submission fails if is_needed becomes false during the load.
        """
        async with self._job_lock, self._withdraw_early_offer():
            if self._core and self._core.pipeline.is_ending:
                await self._await_job_end(self._core)
            state, spec = self.control.latest, record.spec
            previous = state.job
            is_resumed = previous is not None and previous.spec.job_id == spec.job_id
            if previous and previous.state == "running" and not is_resumed:
                raise InputError(f"job {previous.spec.job_id} is running; stop it first")
            self._check_versions_are_valid(spec.job_id)
            if spec.job_id in state.deleted_job_ids:
                raise InputError(f"job {spec.job_id} has been deleted")
            stored = previous if is_resumed else earlier
            _check_not_stopped(record, stored)
            if stored and self._may_have_lost_versions(stored):
                raise InputError(f"job {spec.job_id} cannot be resumed: {DATA_LOSS_MESSAGE}")
            if not stored and self._replica.get_local_head(spec.job_id):
                raise InputError(f"job {spec.job_id} has ended and another job has run since")
            self._check_not_revoked(operator)
            if stored:  # The client's copy may predate the switch.
                spec = replace(spec, first_float32_version=stored.spec.first_float32_version)
                spec = replace(spec, rate_reductions=stored.spec.rate_reductions)
            record = replace(record, spec=(spec := self._switch_to_float32(spec)))
            self._loading_spec = spec
            load = self._standby.get_job(spec, partial(self._offer_job_early, spec))
            job = await await_while(is_needed, load, "the job's load")
            if stored:
                check = self._check_resume(stored, spec, job)
                await await_while(is_needed, check, "the check of the resume")
            if self._core:
                self._core.pipeline.end_job("running", "")  # It restarts with the new record.
                await self._await_job_end(self._core)
            self._check_versions_are_valid(spec.job_id)  # A conflict may have halted it meanwhile.
            if self.control.saved.job != self.control.latest.job:
                await self._update_control()  # The log must record how the previous job ended.
            await self.events.flush_changes()  # These events belong to the previous job.
            if record.state == "queued" and not is_needed():
                raise GradcodeError(f"job {spec.job_id} has left the queue")
            self._check_not_revoked(operator)
            if is_resumed:  # A stop does not wait for _job_lock. No await precedes the update.
                _check_not_stopped(record, self.control.latest.job)
            data_loss_id = self._replica.data_loss_id or 0
            record = replace(record, data_loss_id=data_loss_id, submitted_at=time.time())
            lifted = {readmission.exclusion for readmission in self.control.latest.readmissions}
            inherited = {
                item.name: item for item in record.inherited_exclusions if item not in lifted
            }
            record = replace(record, probe_digest=job.probe_digest, probe_checks=job.probe_checks)
            readmissions = self.control.latest.readmissions + tuple(
                self._create_readmission(item, "submit")
                for item in self.control.latest.exclusions.values()
                if item.state == "incompatible"
            )
            await self._update_control(
                job=replace(record, state="running", message="", keeps_stop=False),
                groups=self.control.latest.groups if is_resumed else {},
                home_groups=self.control.latest.home_groups if is_resumed else {},
                former_groups=self.control.latest.former_groups if is_resumed else {},
                exclusions={**inherited, **self.control.latest.get_liar_exclusions()},
                readmissions=_drop_old_readmissions(readmissions),
                queue=remove_job(self.control.latest.queue, spec.job_id),
            )
            await self._start_job(is_takeover=False)

    def _offer_job_early(self, spec: JobSpec, probe_scales: bytes) -> None:
        """Let the workers load spec while this coordinator does."""
        if spec is self._loading_spec and not self._has_running_job() and allows_early_load(spec):
            self._early_offer = JobOffer(
                self._leadership.term, redact_source_paths(spec), probe_scales
            )
            self._offer_job()

    @asynccontextmanager
    async def _withdraw_early_offer(self) -> AsyncIterator[None]:
        """If the submission inside the block fails, the workers drop what they have loaded."""
        try:
            yield
        finally:
            offer, self._early_offer, self._loading_spec = self._early_offer, None, None
            if offer and self._core is None:
                self._offer_job()

    async def reduce_rate(self, job: JobRecord, spec: JobSpec, validated_version: int) -> None:
        """Restart job with spec. One entry records it and moves the job's version_limit."""
        async with self._job_lock:
            if self._core is None or self.control.latest.job != job:
                return  # If the job still runs, its validation is decided again.
            self._core.pipeline.end_job("running", "")
            await self._await_job_end(self._core)
            if (latest := self.control.latest.job) and latest.state == "running":
                job = replace(latest, spec=spec, validated_version=validated_version)
                await self._update_control(job=job)
                await self._start_job(is_takeover=False)

    def _switch_to_float32(self, spec: JobSpec) -> JobSpec:
        """No core runs a forecaster's job of 0.2.0 or earlier before its record has the switch."""
        return spec.switch_to_float32(get_index(self._replica.get_local_head(spec.job_id)))

    async def _check_resume(self, stored: JobRecord, spec: JobSpec, job: LoadedJob) -> None:
        if spec.first_float32_version == 1 and not self._replica.get_local_head(spec.job_id):
            return  # The stored probe may have int16 products, but no version depends on them.
        check_coordinator(
            self._name, stored, job.probe_digest, job.probe_checks, is_submission=True
        )
        if spec.config.model.factory:
            await check_saved_step(job.resources.numerics, job.resources.task, self._replica)

    async def stop_job(self, state: JobState = "stopped", message: str = STOP_MESSAGE) -> None:
        """End the running job. This does not wait for _job_lock, which a load may hold for long."""
        stopped = self.control.latest.job
        if self._core:
            self._core.pipeline.end_job(state, message)
            await self._await_job_end(self._core)
        job = self.control.latest.job
        if job and stopped and job.state == "running" and job.submitted_at == stopped.submitted_at:
            self._load_error = None
            self.events.add_event(state, self._get_saved_version(), message)
            await self._update_control(job=replace(job, state=state, message=message))
            if self._core is None:
                self._offer_job()

    async def end_expired_job(self) -> None:
        """Enforce the deadline of a job that has no core to do so."""
        job = self.control.latest.job
        if self._core or not (job and job.deadline and self._has_running_job()):
            return
        version = get_index(self._replica.get_local_head(job.spec.job_id))
        if get_cluster_time() >= job.deadline and version < job.target_version:
            await self.stop_job("deadline", f"the deadline came at version {version}")

    async def delete_job(self, job_id: str) -> None:
        """Mark a job as deleted. Each coordinator then frees its space."""
        async with self._job_lock:
            state = self.control.latest
            if (job := state.job) and job.spec.job_id == job_id:
                if job.state == "running" or self._core:
                    raise InputError(f"job {job_id} is running; stop it first")
                job = self._final_status = None
            deleted_job_ids = tuple(dict.fromkeys((*state.deleted_job_ids, job_id)))
            check_control_size(replace(state, job=job, deleted_job_ids=deleted_job_ids))
            await self._update_control(job=job, deleted_job_ids=deleted_job_ids)

    async def add_revocations(
        self, records: Sequence[RevocationRecord], founding_id: str | None = None
    ) -> None:
        """With founding_id, records are all of the authority's that the log then lacked."""
        names = (await self._record_writer.save_records(records)).list_subjects("revoked_name")
        await self._revocations.read_changes()
        changes: dict[str, Any] = {
            "revoked": tuple(dict.fromkeys((*self.control.latest.revoked, *names)))
        }
        if founding_id == self._replica.founding_id:
            changes["revocations_founding_id"] = founding_id
            changes["revocations_data_loss_id"] = self._replica.data_loss_id
        if is_changed := replace(self.control.saved, **changes) != self.control.saved:
            await self._update_control(**changes)
        if is_changed or records:
            self._sessions.enforce_denials()
            await self._revocations.update_file()

    def restore_revocations(
        self, records: Sequence[RevocationRecord], founding_id: str | None = None
    ) -> None:
        """Like add_revocations, in the background."""
        self._environment.start_task(self.add_revocations(records, founding_id), lambda: None)

    async def readmit(self, name: str, operator: str, request_id: str = "") -> None:
        """Lift the exclusion of name. A repeated request_id does not lift a later one."""
        state = self.control.latest
        if request_id and any(item.request_id == request_id for item in state.readmissions):
            return await self._update_control()  # The first call's write may still be pending.
        exclusions, readmissions = dict(state.exclusions), state.readmissions
        aliases = list_aliases(name)
        name = next((alias for alias in aliases if alias in exclusions), name)
        if not set(aliases).isdisjoint(state.revoked):
            raise InputError(f"the credentials of {name} are revoked; enroll it under a new name")
        # Releases up to 0.2.0 excluded a worker and its relay separately.
        lifted = [exclusions.pop(alias) for alias in aliases if alias in exclusions]
        for exclusion in lifted:
            readmissions += (self._create_readmission(exclusion, operator, request_id),)
        if all(readmission.exclusion.name not in aliases for readmission in readmissions):
            raise InputError(f"{name} is not excluded")
        await self._update_control(exclusions=exclusions, readmissions=readmissions)
        if lifted:
            message = f"{operator} lifted the exclusion of {name}"
            self.events.add_event("readmission", self._get_saved_version(), message)
        self._sessions.enforce_denials()

    def get_status(self) -> ClusterStatus:
        """Return the live state. The coordinator adds the saved state from the ledger."""
        return self.events.extend_status(self._get_own_status())

    def _get_own_status(self) -> ClusterStatus:
        state, core = self.control.saved, self._core
        status = ClusterStatus(self._name, self._leadership.term, state.job, 0, "no job is running")
        if core:
            status.activity, status.waiting = describe_activity(core.pipeline, core.fleet)
            status.nodes = list_nodes(core.fleet, self.control.latest, time.monotonic())
            status.steps_per_hour = get_steps_per_hour(core.pipeline)
            status.projected_finish = project_finish(core.pipeline, get_cluster_time())
        else:
            if self._load_error:
                status.activity = self._describe_load_error(self._load_error)
                status.waiting = True
            elif state.job and state.job.state == "running":
                status.activity = "loading the job"
            final = self._final_status or status
            status.steps_per_hour, status.nodes = final.steps_per_hour, self._list_idle_nodes(final)
        if self.space_shortage:
            status.activity, status.waiting = describe_shortage(self.space_shortage), True
        if not has_all_records(self._replica, state):
            status.activity, status.waiting = UNMERGED.reason, True
        if state.job and self._validation.job_id == state.job.spec.job_id:
            status.validation_version = self._validation.validation_version
            status.validation = self._validation.validation or {}
        status.quality_gate = state.job.quality_gate if state.job else None
        status.saved_version = self._get_saved_version()
        status.exclusions = list(state.get_liar_exclusions().values())
        status.coordinators = self._replica.list_coordinators()
        return status

    def handle_join(self, session: Session) -> None:
        job, peer = self.control.latest.job, session.connection.peer
        if peer.role == "coordinator" or session.unchecked_positions:  # It joins after the check.
            return
        if self._core and session.address and (difference := check_release(session.release)):
            message = f"{session.name}: {difference}"
            self.events.add_event("incompatible", self._get_saved_version(), message)
            if not session.name.endswith(HOSTED_RELAY_SUFFIX):  # Its worker is told by its probe.
                session.connection.send(
                    Dismissal(f"incompatible: {difference}", self._leadership.term)
                )
        elif self._core and job and not has_vote(job.spec.config.coding, peer.address_rank):
            message = (
                f"{session.name} stays idle: it is worker {peer.address_rank} of its address, "
                "which would have more votes than coding.max_colluders"
            )
            self.events.add_event("incompatible", self._get_saved_version(), message)
            session.connection.send(JobOffer(self._leadership.term))
        elif self._core:
            self._core.handle_join(peer, session.address)
        elif job is None or job.state != "running":
            offer = self._early_offer if peer.role == "worker" else None
            if not (offer and offer.spec and has_vote(offer.spec.config.coding, peer.address_rank)):
                offer = JobOffer(self._leadership.term)
            session.connection.send(offer)

    def handle_leave(self, session: Session) -> None:
        if self._core:
            self._core.handle_leave(session.name)

    def handle_message(self, session: Session, message: Message, payload: Buffer) -> None:
        if isinstance(message, FollowerReport):
            self._meter.add_bytes(message.received_bytes, message.sent_bytes)
            self._validation = message if message.validation else self._validation
            if message.lost_revocations:
                self.restore_revocations(message.lost_revocations)
        elif isinstance(message, StatusRequest):
            session.connection.send(StatusReply(), msgspec.msgpack.encode(self.get_status()))
        elif self._core and session.connection.peer.role == "coordinator":
            self._core.handle_peer_message(session.name, message, payload)
        elif self._core:
            if isinstance(message, Probe):
                message = check_probe(self._probe_checks, message)
            self._core.handle_message(session.name, message, payload)

    def get_blob(self, digest: str) -> Buffer | None:
        if self._core is None:
            return None
        return self._probe_blobs.get(digest) or self._core.get_blob(digest)

    def _create_readmission(
        self, exclusion: Exclusion, operator: str, request_id: str = ""
    ) -> Readmission:
        version = get_index(self._replica.get_local_head(exclusion.job_id))
        return Readmission(exclusion, operator, time.time(), request_id, version)

    def _get_saved_version(self) -> int:
        job = self.control.saved.job
        head = job and self._replica.get_local_head(job.spec.job_id)
        return head.index if head else 0

    def _list_idle_nodes(self, final: ClusterStatus) -> list[NodeStatus]:
        exclusions = self.control.latest.exclusions
        nodes = {
            n.name: n for n in final.nodes if n.state == "incompatible" or n.name in exclusions
        }
        groups = {node.name: node.group for node in final.nodes}
        for name, session in self._sessions.by_name.items():
            peer = session.connection.peer
            if peer.role in ("worker", "relay") and name not in exclusions:
                node = NodeStatus(name, peer.role, peer.site, "active", groups.get(name))
                if session.release != RELEASE_DIGEST:
                    release = session.release[:DISPLAYED_LENGTH] or "unknown"
                    node.state = "incompatible"
                    node.detail = f"its release is {release}, but the leader's is {RELEASE_DIGEST}"
                nodes[name] = node
        return list(nodes.values())

    async def _update_control(self, **changes: Any) -> None:
        is_saved = asyncio.get_running_loop().create_future()
        self.control.update(partial(is_saved.set_result, None), **changes)
        await asyncio.wait([is_saved, self._environment.failure], return_when="FIRST_COMPLETED")
        if not is_saved.done():
            raise LeadershipLost("the term ended")

    async def _take_over(self) -> None:
        async with self._job_lock:
            job = self.control.latest.job
            if job and job.state == "running" and self._may_have_lost_versions(job):
                job = replace(job, state="failed", message=DATA_LOSS_MESSAGE)
                await self._update_control(job=job)
            if job and job.state == "running":
                if not job.probe_checks:  # Release 0.1.0 submitted it, with a count of its own.
                    spec = self._switch_to_float32(raise_signer_count(job.spec))
                    await self._update_control(job=replace(job, spec=spec))
                await self._start_job(is_takeover=True)
            else:
                self._offer_job()

    def _check_not_revoked(self, operator: str) -> None:
        if operator in self.control.latest.revoked:
            raise InputError(f"the credentials of {operator} are revoked")

    def _check_versions_are_valid(self, job_id: str) -> None:
        job = self.control.latest.job
        if job and job.spec.job_id == job_id and job.invalid_version is not None:
            raise InputError(f"job {job_id} cannot be resumed: {job.message}")

    def _may_have_lost_versions(self, job: JobRecord) -> bool:
        """Continuing such a job would give a second record to a version that readers have seen."""
        return job.data_loss_id != (self._replica.data_loss_id or 0)

    def _has_running_job(self) -> bool:
        job = self.control.latest.job
        return job is not None and job.state == "running"

    def _offer_job(self) -> None:
        for session in list(self._sessions.by_name.values()):
            self.handle_join(session)

    async def _start_job(self, is_takeover: bool) -> None:
        self._load_error = None
        try:
            start = await self._load_start(is_takeover)
        except (LeadershipLost, Unavailable) as error:
            self._environment.fail(error)
            raise
        except Exception as error:
            if not self._has_running_job():
                return
            self._load_error = error
            message = truncate_message(self._describe_load_error(error))
            self.events.add_event("stall", self._get_saved_version(), message)
            if isinstance(error, DiskFull):
                self._environment.start_task(self._start_job_once_it_fits(error), lambda: None)
                return
            self._environment.start_task(self._resign_unless_resolved(error), lambda: None)
            if is_takeover:
                return
            raise
        if start is None or not self._has_running_job():  # It has ended during the load.
            self._set_job(None)
            return
        term, self._final_status = self._leadership.term, None
        self._core = LeaderCore(
            self._environment, self._name, term, self.control, self.events, start
        )
        self._core.set_unreachable_names(self._sessions.unreachable_names)
        self._meter.take_bytes()
        self._offer_job()
        self._environment.start_task(self._run_ticks(self._core), lambda: None)

    def _describe_load_error(self, error: Exception) -> str:
        if isinstance(error, DiskFull):
            return describe_shortage(error)
        return f"{self._name} cannot load the job: {error}"

    async def _check_space(self) -> None:
        """Raise DiskFull unless the next versions of the running job fit on a majority."""
        job = self.control.saved.job
        if job and self._get_saved_version() < job.target_version:
            size = (MAX_UNSAVED_STEPS + 1) * estimate_payload_bytes(job.spec)
            await self._leadership.check_space(int(size))

    async def _start_job_once_it_fits(self, shortage: DiskFull) -> None:
        """A deletion needs _job_lock, so the wait does not hold it."""
        while self._load_error is shortage:
            await asyncio.sleep(SPACE_POLL_SECONDS)
            try:
                await self._check_space()
            except DiskFull as error:
                if self._load_error is shortage:
                    self._load_error = shortage = error
                continue
            async with self._job_lock:
                if self._load_error is shortage:
                    await self._start_job(is_takeover=True)

    async def _resign_unless_resolved(self, load_error: Exception) -> None:
        """End the term so that another coordinator tries, unless a stop or a submit intervenes."""
        await asyncio.sleep(LOAD_FAILURE_TERM_SECONDS)
        async with self._job_lock:
            if self._load_error is load_error:
                raise load_error

    async def _load_start(self, is_takeover: bool) -> JobStart | None:
        if (record := self.control.saved.job) is None or not self._has_running_job():
            return None
        load = self._standby.get_job(record.spec)
        job = await await_while(self._has_running_job, load, "the job's load")
        check_coordinator(self._name, record, job.probe_digest, job.probe_checks)
        self._probe_checks, self._probe_blobs = job.probe_checks, job.probe_blobs
        if not record.probe_checks and self._has_running_job():  # Release 0.1.0 stored none.
            await self._update_control(job=replace(record, probe_checks=job.probe_checks))
        if head := self._replica.get_local_head(record.spec.job_id):
            await self._standby.advance_job(job, head.index)
            await asyncio.to_thread(
                check_checkpoint, job.checkpoint, decode_entry(head, VersionRecord)
            )
        await self._check_space()  # After the load, so that this coordinator writes snapshots.
        notes = await self._leadership.read_notes()
        self._set_job(job)
        return JobStart(job.resources, job.checkpoint, job.probe_scales, notes, is_takeover)

    def _set_job(self, job: LoadedJob | None) -> None:
        self._environment.set_job(job)
        self._standby.led_job = job

    async def _run_ticks(self, core: LeaderCore) -> None:
        while not (core.pipeline.is_ended and self.control.saved is self.control.latest):
            await wait_for_tick(core.tick_seconds)
            core.set_unreachable_names(self._sessions.unreachable_names)
            core.handle_tick()
        self._final_status, self._core = self._get_own_status(), None
        self._set_job(None)
        self._offer_job()

    async def _await_job_end(self, core: LeaderCore) -> None:
        while self._core is core:
            if self._environment.failure.done():
                raise LeadershipLost("the term ended")
            await asyncio.sleep(core.tick_seconds)
