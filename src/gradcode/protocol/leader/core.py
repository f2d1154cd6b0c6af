"""The leader's state machine for one job: sessions, the probe, the deadline and the status."""

from dataclasses import dataclass

from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import Identity
from gradcode.protocol.dispatch_messages import DispatcherReport, StepStatements
from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.disputes import Dispute
from gradcode.protocol.leader.events import EventLog
from gradcode.protocol.leader.fleet import Fleet, Member, list_addresses
from gradcode.protocol.leader.pipeline import Pipeline
from gradcode.protocol.leader.stalls import describe_outage
from gradcode.protocol.leader.timings import Timings
from gradcode.protocol.messages import (
    HOSTED_RELAY_SUFFIX,
    Dismissal,
    JobOffer,
    Part,
    Probe,
    Ready,
    Receipt,
    RelayAddress,
    RelayDirectory,
    RelayReply,
    StepMessage,
    TraceReply,
)
from gradcode.schema.job import redact_job_spec
from gradcode.schema.status import NodeStatus
from gradcode.schema.task import FloatArray
from gradcode.training.chain import Checkpoint
from gradcode.training.shard import JobResources

# How long the first step waits for another worker while fewer than expected have joined.
NEW_JOB_QUIET_SECONDS = 10.0
TAKEOVER_QUIET_SECONDS = 0.3
MIN_VERSIONS_FOR_PROJECTION = 5
MAX_DETAIL_LENGTH = 2000
MAX_SHARD_SECONDS = 86_400.0


@dataclass(frozen=True)
class JobStart:
    job: JobResources
    saved: Checkpoint
    probe_scales: FloatArray
    disputes: list[Dispute]  # That earlier leaders left open.
    is_takeover: bool  # The workers already run this job.


class LeaderCore:
    def __init__(
        self,
        environment: LeaderEnvironment,
        term: int,
        control: ControlWriter,
        events: EventLog,
        start: JobStart,
    ) -> None:
        assert control.latest.job is not None
        self._environment = environment
        self._control = control
        self._events = events
        self._offer = JobOffer(term, start.job.spec, start.probe_scales.tobytes())
        # Only workers and their hosted relays read the job's inputs.
        self._redacted_offer = JobOffer(term, redact_job_spec(start.job.spec))
        timings = Timings(start.job.spec.group_count, start.job.layout.parameter_count)
        self.fleet = Fleet(timings, self._add_event)
        self.pipeline = Pipeline(
            environment,
            start.job,
            term,
            control,
            self.fleet,
            events,
            start.saved,
            start.disputes,
        )
        self._quiet_seconds = TAKEOVER_QUIET_SECONDS if start.is_takeover else NEW_JOB_QUIET_SECONDS
        self._is_takeover = start.is_takeover
        self._last_join_at = environment.get_time()
        # Only a name's first join and first probe delay the start; a restart loop must not.
        self._joined_names: set[str] = set()
        self._probed_names: set[str] = set()
        self._incompatibilities: dict[str, str] = {}
        self._has_warned_of_deadline = False

    @property
    def tick_seconds(self) -> float:
        """How often handle_tick should run."""
        return self.fleet.timings.latencies.tick_seconds

    def handle_join(self, identity: Identity, address: RelayAddress | None = None) -> None:
        """Admit a worker, or a relay with its address."""
        if exclusion := self._control.latest.exclusions.get(identity.name):
            dismissal = Dismissal(f"{exclusion.state}: it {exclusion.reason}")
            self._environment.send(identity.name, dismissal)
            return
        self.pipeline.remove_member(identity.name)
        member = self.fleet.add_member(identity, address)
        self._incompatibilities.pop(identity.name, None)
        now = self._environment.get_time()
        if member.name not in self._joined_names:
            self._joined_names.add(member.name)
            self._last_join_at = now
        reads_inputs = address is None or member.name.endswith(HOSTED_RELAY_SUFFIX)
        self._environment.send(member.name, self._offer if reads_inputs else self._redacted_offer)
        if address is None:  # It downloads the job's inputs before it has a group.
            member.directory = list_addresses(
                self.pipeline.planner.select_relays(identity.site, now)
            )
            self._environment.send(member.name, RelayDirectory(member.directory))

    def handle_dispatcher_join(self, name: str, site: str) -> None:
        self.pipeline.dispatchers.add_dispatcher(name, site)
        self._environment.send(name, self._redacted_offer)
        self.pipeline.advance()

    def handle_dispatcher_message(self, name: str, message: DispatcherReport) -> None:
        if isinstance(message, StepStatements):
            self.pipeline.inherited.handle_statements(message)
        elif name in self.pipeline.dispatchers.remote:
            self.pipeline.dispatchers.handle_message(name, message)
            if self.pipeline.dispatchers.reports:
                self.pipeline.advance()

    def handle_leave(self, name: str) -> None:
        if self.fleet.get_member(name):
            self._add_event("gone", f"{name} has disconnected")
        self.pipeline.remove_member(name)
        self.pipeline.dispatchers.remove_dispatcher(name)
        self.pipeline.advance()

    def handle_message(
        self, name: str, message: Probe | StepMessage, payload: Buffer, wire_size: int
    ) -> None:
        member, pipeline = self.fleet.get_member(name), self.pipeline
        if member is None:
            return
        if isinstance(message, Probe):
            self._handle_probe(member, message)
        elif not member.is_compatible:
            return
        elif isinstance(message, RelayReply):
            if member.address and (step := pipeline.get_relayed_step(message.step_id)):
                now = self._environment.get_time()
                step.collection.relays.handle_reply(member, message, payload, now)
            elif member.address and isinstance(message, TraceReply):
                pipeline.inherited.handle_trace(name, message)
        elif isinstance(message, Receipt) != (member.address is not None):
            return
        elif isinstance(message, Part):
            pipeline.inbox.handle_part(member.identity, message, payload)
        else:
            if isinstance(message, Ready) and message.step_id in pipeline.steps_by_id:
                self._record_ready(member, message.step_id)
            pipeline.dispatchers.local.handle_message(name, message, payload, wire_size)
        if pipeline.dispatchers.reports:
            pipeline.advance()

    def handle_tick(self) -> None:
        now, pipeline = self._environment.get_time(), self.pipeline
        if not pipeline.is_started:
            known_count = len(self.fleet.list_compatible_workers())
            if self._is_takeover:  # These will not answer.
                lost = filter(None, map(self.fleet.workers.get, self.fleet.unreachable_since))
                known_count += sum(not member.is_compatible for member in lost)
            is_probing = known_count < len(self.fleet.workers)
            quiet_seconds = self._quiet_seconds * (3 if is_probing else 1)
            pipeline.is_started = (
                known_count >= pipeline.record.expected_worker_count
                or now - self._last_join_at > quiet_seconds
            )
        self._check_deadline()
        pipeline.handle_tick(now)

    def get_steps_per_hour(self) -> float | None:
        records = self.pipeline.recent_records
        seconds = records[-1].metrics.saved_at - records[0].metrics.saved_at if records else 0
        return 3600 * (len(records) - 1) / seconds if seconds > 0 else None

    def project_finish(self) -> float | None:
        """Return the Unix time at which the last version is saved at the recent rate."""
        steps_per_hour, pipeline = self.get_steps_per_hour(), self.pipeline
        if steps_per_hour is None:
            return None
        remaining_count = pipeline.record.target_version - pipeline.saved.state.version
        return self._environment.get_unix_time() + 3600 * remaining_count / steps_per_hour

    def describe_activity(self) -> tuple[str, bool]:
        """Return one sentence, and whether the job is waiting."""
        pipeline = self.pipeline
        version = pipeline.saved.state.version + 1
        if not pipeline.is_started or pipeline.wait_reason:
            for member in self.fleet.workers.values():
                if member.outage and not member.is_compatible:
                    return f"version {version} is waiting: {member.outage} ({member.name})", True
        if not pipeline.is_started:
            joined_count = len(self.fleet.list_compatible_workers())
            expected_count = pipeline.record.expected_worker_count
            return f"waiting for workers: {joined_count} of {expected_count} have joined", True
        reason = pipeline.wait_reason
        if reason:
            return f"version {version} is waiting: {reason}", True
        if pipeline.steps and pipeline.steps[0].phase != "collecting":
            return f"verifying version {version}", False
        return f"computing version {version}{self._describe_awaited_groups()}", False

    def _describe_awaited_groups(self) -> str:
        """A stall can be reported before any dispatcher's timeout has named its cause."""
        for step in self.pipeline.steps[:1]:
            decodable_at, count = step.collection.relays.decodable_at, len(step.attempt.groups)
            if groups := [group for group in range(count) if group not in decodable_at]:
                others = f" and {len(groups) - 1} more" if groups[1:] else ""
                return f": awaiting the messages of group {groups[0]}{others}"
        return ""

    def list_nodes(self) -> list[NodeStatus]:
        now, control, fleet = self._environment.get_time(), self._control.latest, self.fleet
        nodes = []
        for member in (*fleet.workers.values(), *fleet.relays.values()):
            state, detail = fleet.get_state(member, now)
            nodes.append(
                NodeStatus(
                    member.name,
                    "relay" if member.address else "worker",
                    member.identity.site,
                    state,
                    control.groups.get(member.group_key),
                    detail,
                    member.shard_seconds,
                )
            )
        for name, identity in fleet.departed.items():
            node = NodeStatus(
                name,
                "relay" if identity.role == "relay" else "worker",
                identity.site,
                "gone",
                control.groups.get(f"{identity.host}/{name}"),
            )
            if exclusion := control.exclusions.get(name):
                node.state, node.detail = exclusion.state, exclusion.reason
            elif name in self._incompatibilities:
                node.state, node.detail = "incompatible", self._incompatibilities[name]
            nodes.append(node)
        return nodes

    def _add_event(self, kind: str, message: str) -> None:
        self._events.add_event(kind, self.pipeline.saved.state.version + 1, message)

    def _record_ready(self, member: Member, step_id: bytes) -> None:
        """The members of a group are recorded together, when their dispatcher reports them."""
        steps = self.pipeline.steps
        attempt = self.pipeline.steps_by_id[step_id].attempt
        if member.unacknowledged_since is not None and not any(
            group.by_name.get(member.name) is member for group in attempt.groups
        ):
            self.fleet.record_acknowledgement(member)
            if attempt is not steps[-1].attempt:
                self.fleet.await_acknowledgement(member, steps[-1].attempt.started_at)

    def _handle_probe(self, member: Member, probe: Probe) -> None:
        record = self.pipeline.record
        if probe.job_id != record.spec.job_id:
            return
        if member.is_compatible:
            if probe.is_unavailable and record.spec.inputs.dataset_location and not member.address:
                self.fleet.record_store_delay(member, self._environment.get_time())
            return
        if probe.is_unavailable:
            member.outage = describe_outage(probe.error[:MAX_DETAIL_LENGTH])
            return
        if probe.digest != record.probe_digest:
            cause = (
                probe.error or f"it computes different bits for a known gradient: {probe.platform}"
            )
            cause = self._incompatibilities[member.name] = cause[-MAX_DETAIL_LENGTH:]
            version = self.pipeline.saved.state.version
            self._events.add_event("incompatible", version, f"{member.name}: {cause}")
            self._environment.send(member.name, Dismissal(f"incompatible: {cause}"))
            self.fleet.remove_member(member.name)
            return
        self.fleet.admit_worker(member)
        self.pipeline.machines.add_worker(member.name, probe.machine)
        if not self.pipeline.is_started and member.name not in self._probed_names:
            self._probed_names.add(member.name)
            self._last_join_at = self._environment.get_time()
            if 0 < probe.seconds < MAX_SHARD_SECONDS:
                self.fleet.timings.probe.add_sample(probe.seconds)
        self.pipeline.send_live_plans(member)

    def _check_deadline(self) -> None:
        pipeline = self.pipeline
        deadline, version = pipeline.record.deadline, pipeline.saved.state.version
        if deadline is None or version >= pipeline.record.target_version:
            return
        if self._environment.get_unix_time() >= deadline:
            pipeline.end_job("deadline", f"the deadline came at version {version}")
        elif len(pipeline.recent_records) >= MIN_VERSIONS_FOR_PROJECTION:
            excess_seconds = (self.project_finish() or deadline) - deadline
            if excess_seconds > 0 and not self._has_warned_of_deadline:
                self._has_warned_of_deadline = True
                message = f"the projected finish is {excess_seconds:.0f} s after the deadline"
                self._events.add_event("deadline_warning", version, message)
