"""Records the frames of an unmodified worker and its relay, by wrapping their transport."""

from collections import Counter, OrderedDict
from collections.abc import Callable, Sequence
from copy import copy
from pathlib import Path
from typing import Any

from gradcode.common.hashing import Buffer
from gradcode.nodes import factory
from gradcode.nodes.links import Link
from gradcode.nodes.relay import hosted
from gradcode.nodes.relay.node import Relay
from gradcode.pki.credentials import Credentials
from gradcode.protocol import messages
from gradcode.protocol.messages import Attestation, JobOffer, Message, Plan
from gradcode.protocol.relay.blobs import SHORT_LENGTH
from gradcode.protocol.worker.core import WorkerCore
from gradcode.schema.job import JobSpec
from gradcode.testing.faults import FaultFile
from gradcode.testing.faulty_worker import FaultyWorkerCore, ForgedShard
from gradcode.testing.history.rows import (
    PARENT_PREFIX_SIZE,
    SUFFIX,
    HistoryWriter,
    Lying,
    Planned,
    RelayTraffic,
    Row,
    StepTraffic,
    Truncated,
)
from gradcode.training.shard import ShardResult
from gradcode.transport.connection import Connection, get_wire_size

DEFAULT_MAX_BYTES = 120 << 10  # 480 workers stay within 64 MiB.
REMEMBERED_STEP_COUNT = 64
# Every other frame without a step_id is charged to the latest plan. A Blob that a worker sends is a
# piece of a snapshot for a joining worker.
SESSION_MESSAGES = (
    messages.Hello,
    messages.Heartbeat,
    messages.Probe,
    JobOffer,
    messages.Blob,
    messages.JoiningUsage,
)


class RecordedStep:
    def __init__(self, job_id: str, index: int, planned: Planned) -> None:
        self.job_id, self.index, self.planned = job_id, index, planned
        self.unwritten: StepTraffic | None = StepTraffic()
        self.total_sent_bytes = 0
        self.is_live = True
        self.own_shards = range(0)  # Those of the worker's group.
        self.forged_shards: set[int] = set()

    def get_traffic(self) -> StepTraffic:
        self.unwritten = self.unwritten or StepTraffic()
        return self.unwritten


class FrameRecorder:
    """Sums a worker's frames by step, and writes a step once a plan has dropped it."""

    def __init__(self, writer: HistoryWriter, max_bytes: int) -> None:
        self.is_enabled = True
        self._writer = writer
        self._max_bytes = max_bytes
        self._steps: OrderedDict[bytes, RecordedStep] = OrderedDict()
        self._job_id = ""
        self._specs: dict[str, JobSpec] = {}
        self._plan_count = self._peak_bytes = 0
        self._is_truncated = self._is_lying = False

    def record_received(self, message: Message, wire_size: int) -> None:
        if isinstance(message, JobOffer):
            self._drop_steps((), [])
            if message.spec:
                self._specs[message.spec.job_id] = message.spec
        elif isinstance(message, Plan):
            self._add_plan(message)
        if step := self._find_step(message):
            step.get_traffic().received_frames += 1
            step.get_traffic().received_bytes += wire_size
            spec = self._specs.get(step.job_id)
            if isinstance(message, messages.AttestationRequest) and spec:
                step.own_shards = spec.get_served_shards(message.group, message.group_count)

    def record_sent(self, message: Message, payload: Buffer) -> None:
        if (step := self._find_step(message)) is None:
            return
        traffic, wire_size = step.get_traffic(), get_wire_size(message, memoryview(payload).nbytes)
        traffic.sent_frames += 1
        traffic.sent_bytes += wire_size
        step.total_sent_bytes += wire_size
        if isinstance(message, Attestation):
            for shard in message.shards:
                is_own = shard in step.own_shards
                (traffic.vouched_shards if is_own else traffic.audited_shards).append(shard)
            traffic.is_forged |= not step.forged_shards.isdisjoint(message.shards)
        if not step.is_live:
            self._write_rows(self._take_rows(step))

    def record_summary(self, step_id: bytes, shard: int, result: ShardResult) -> None:
        if (step := self._steps.get(step_id)) and isinstance(result.quantized, ForgedShard):
            step.forged_shards.add(shard)

    def record_lie(self) -> None:
        if not self._is_lying:
            self._is_lying = True
            self._writer.write_rows([Lying()])

    def close(self) -> None:
        self._drop_steps((), [])
        self._writer.close()

    def _find_step(self, message: Message) -> RecordedStep | None:
        if isinstance(message, SESSION_MESSAGES):
            return None
        return self._steps.get(getattr(message, "step_id", next(reversed(self._steps), b"")))

    def _add_plan(self, plan: Plan) -> None:
        if step := self._steps.get(plan.step_id):  # Sent again after a reconnect.
            step.is_live = True
            return
        if self._writer.size > self._max_bytes and not self._is_truncated:
            self._drop_steps((), [Truncated()])
            self._is_truncated = True
        self._job_id = plan.context.job_id  # The latest offer may be from a former leader.
        planned = Planned(
            plan.context.version, bytes.fromhex(plan.context.parent_id)[:PARENT_PREFIX_SIZE]
        )
        self._steps[plan.step_id] = RecordedStep(self._job_id, self._plan_count, planned)
        self._plan_count += 1
        self._drop_steps(plan.live_steps, [] if self._is_truncated else [planned])
        if len(self._steps) > REMEMBERED_STEP_COUNT:
            self._steps.popitem(last=False)

    def _drop_steps(self, live_steps: Sequence[bytes], rows: list[Row]) -> None:
        for step_id, step in self._steps.items():
            if step_id not in live_steps:
                step.is_live = False
                rows += self._take_rows(step)
        self._write_rows(rows)

    def _take_rows(self, step: RecordedStep) -> list[Row]:
        traffic, step.unwritten = step.unwritten, None
        is_peak = step.total_sent_bytes > self._peak_bytes
        self._peak_bytes = max(self._peak_bytes, step.total_sent_bytes)
        if traffic is None or (self._is_truncated and not is_peak):
            return []
        if self._is_truncated:
            return [step.planned, StepTraffic(sent_bytes=step.total_sent_bytes)]
        traffic.step_offset = self._plan_count - 1 - step.index
        return [traffic]

    def _write_rows(self, rows: list[Row]) -> None:
        if rows:
            self._writer.write_rows(rows, self._job_id)


class RelayRecorder:
    """Writes each version in which a worker's relay used more of its budget than before."""

    def __init__(self, writer: HistoryWriter) -> None:
        self.is_enabled = True
        self._writer = writer
        self._versions: dict[bytes, int] = {}  # By step_id.
        self._traffic: dict[int, RelayTraffic] = {}  # By version.
        self._latest_version = 0
        self._job_id: str | None = None
        self._peak_share = 0.0
        self._requested_slices: Counter[str] = Counter()  # Of updates, by digest.

    def record_request(self, message: Message) -> None:
        """Snapshots and inputs, which have full digests, are the traffic of joining."""
        if isinstance(message, messages.BlobRequest) and not message.snapshot_id:
            self._requested_slices.update(d for d in message.digests if len(d) == SHORT_LENGTH)

    def record_received(self, message: Message, wire_size: int) -> None:
        if isinstance(message, JobOffer):
            job_id = message.spec.job_id if message.spec else None
            if job_id != self._job_id:  # A resume has new budgets.
                self._job_id, self._versions, self._traffic = job_id, {}, {}
        if not isinstance(message, messages.SumOrder):
            return
        version = message.version
        if message.step_id not in self._versions:
            for traffic in self._traffic.values():
                if (share := traffic.sent_bytes / max(traffic.byte_budget, 1)) > self._peak_share:
                    self._peak_share = share
                    self._writer.write_rows([copy(traffic)])
            first_version = version - messages.MAX_UNSAVED_STEPS
            self._traffic = {n: item for n, item in self._traffic.items() if n >= first_version}
            self._versions = {key: n for key, n in self._versions.items() if n >= first_version}
            self._versions[message.step_id] = self._latest_version = version
        traffic = self._traffic.setdefault(version, RelayTraffic(version, 0, 0))
        traffic.byte_budget = max(traffic.byte_budget, message.byte_budget)

    def record_sent(self, message: Message, payload: Buffer) -> None:
        if isinstance(message, messages.Blob) and message.digest in self._requested_slices:
            self._requested_slices -= Counter([message.digest])
            version = self._latest_version
        elif isinstance(message, messages.Term):
            version = self._versions.get(message.step_id, self._latest_version)
        elif isinstance(message, messages.UpdateSlice):
            version = message.version
        else:
            return
        if traffic := self._traffic.get(version) or self._traffic.get(self._latest_version):
            traffic.sent_bytes += get_wire_size(message, memoryview(payload).nbytes)


def wrap_function(owner: object, name: str, observe: Callable[..., None]) -> None:
    """Call observe with the arguments of each call of owner.name, before the call."""
    function = getattr(owner, name)

    def call_function(*arguments: Any, **options: Any) -> Any:
        observe(*arguments, **options)
        return function(*arguments, **options)

    setattr(owner, name, call_function)


def _wrap_transport(recorder: FrameRecorder | RelayRecorder) -> None:
    def observe_send(
        _: Connection, message: Message, payload: Buffer = b"", tag: Any = None
    ) -> None:
        if recorder.is_enabled:
            recorder.record_sent(message, payload)

    def observe_frame(_: Link, __: Connection, message: Message, ___: Buffer, size: int) -> None:
        if recorder.is_enabled:
            recorder.record_received(message, size)

    wrap_function(Connection, "send", observe_send)
    wrap_function(Link, "handle_frame", observe_frame)


def _wrap_worker(recorder: FrameRecorder) -> None:
    find_lie = FaultyWorkerCore.find_lie

    def observe_lie(core: FaultyWorkerCore, step: Any) -> None:
        if find_lie(core, step):
            recorder.record_lie()

    def observe_summary(_: WorkerCore, step: Any, __: bytes, shard: int, result: Any) -> None:
        recorder.record_summary(step.plan.step_id, shard, result)

    _wrap_transport(recorder)
    wrap_function(FaultyWorkerCore, "find_lie", observe_lie)
    wrap_function(WorkerCore, "summarize_shard", observe_summary)


def _record_hosted_relay(output_directory: Path, worker_recorder: FrameRecorder) -> None:
    run_relay = hosted._run_relay

    def run_recorded_relay(
        credentials: Credentials, create_relay: Callable[[], Relay], supervisor_pid: int
    ) -> None:
        worker_recorder.is_enabled = False  # This is a fork of the worker's process.
        name = credentials.identity.name + ".relay"
        _wrap_transport(recorder := RelayRecorder(HistoryWriter(output_directory, "relay", name)))
        wrap_function(Relay, "handle_frame", lambda *frame: recorder.record_request(frame[2]))
        run_relay(credentials, create_relay, supervisor_pid)

    hosted._run_relay = run_recorded_relay


def record_nodes(output_directory: Path, max_bytes: int = DEFAULT_MAX_BYTES) -> None:
    """Make each worker or relay that this process, or a fork of it, runs write a history file.

    max_bytes limits the files of one worker together, over its restarts.
    """
    run_role = factory.run_role

    def run_recorded_role(
        role: str,
        credentials_directory: Path,
        options: dict[str, Any],
        faults: FaultFile | None = None,
        fleet_names: Sequence[str] = (),
    ) -> None:
        if role == "coordinator":
            return run_role(role, credentials_directory, options)
        name = Credentials.load(credentials_directory).identity.name
        paths = output_directory.glob(f"{role}.{name}.*{SUFFIX}")
        remaining_bytes = max_bytes - sum(path.stat().st_size for path in paths)
        writer = HistoryWriter(output_directory, "worker" if role == "worker" else "relay", name)
        recorder = FrameRecorder(writer, remaining_bytes)
        if role == "worker":
            _wrap_worker(recorder)
            _record_hosted_relay(output_directory, recorder)
        try:
            run_role(role, credentials_directory, options, faults, fleet_names)
        finally:
            recorder.close()

    factory.run_role = run_recorded_role
