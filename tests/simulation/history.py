"""What an observer of the network and of storage sees in one simulation."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pprint import pformat
from typing import TYPE_CHECKING

from blake3 import blake3

from gradcode.common.hashing import Buffer
from gradcode.protocol.messages import (
    KEY_PREFIX_SIZE,
    Assign,
    AttestationRequest,
    Encode,
    Message,
    Plan,
    Trace,
)
from gradcode.schema.records import VersionRecord
from gradcode.transport.frames import compute_wire_size, encode_header
from gradcode.verification.check import SignedAttestation
from simulation.processes import Process

if TYPE_CHECKING:
    from simulation.cluster import Simulation


@dataclass(frozen=True)
class Commit:
    record: VersionRecord
    payload: bytes
    plan: Plan
    attestations: tuple[SignedAttestation, ...]  # Those of the attempt that the leader had by then.
    excluded_names: frozenset[str]  # Durable by then.


class History:
    def __init__(self, simulation: "Simulation") -> None:
        self._simulation = simulation
        self._trace_hash = blake3()
        self.lines: list[str] | None = None  # Set to a list to get one line per frame.
        self.plans: dict[bytes, Plan] = {}
        self.keys: dict[bytes, bytes] = {}  # By their prefix.
        self.traces: dict[tuple[bytes, int], Trace] = {}  # The latest, by step_id and slice.
        self.commits: list[Commit] = []
        self.attestations: list[SignedAttestation] = []  # That reached a leader.
        self.sent_bytes: Counter[tuple[Process, bytes]] = Counter()  # By worker and step_id.

    @property
    def trace_digest(self) -> str:
        """The digest of the time, the endpoints and the header of every frame."""
        return self._trace_hash.hexdigest()

    def record_send(
        self, sender: Process, receiver: Process, message: Message, payload: Buffer
    ) -> None:
        simulation, header = self._simulation, encode_header(message)
        prefix = f"{simulation.clock.now:.6f} {sender.name} > {receiver.name}"
        self._trace_hash.update(prefix.encode() + header)
        if self.lines is not None:
            self.lines.append(f"{prefix} {describe_message(message)}")
        if sender.identity.role == "worker":
            if step_id := getattr(message, "step_id", None):
                self.sent_bytes[sender, step_id] += compute_wire_size(len(header), len(payload))
        elif isinstance(message, Plan):
            self.plans[message.step_id] = message
            simulation.reach_phase("plan", message.version)
        elif isinstance(message, Encode):
            simulation.reach_phase("encode", self.plans[message.step_id].version)
        elif isinstance(message, AttestationRequest):
            self.keys[message.key[:KEY_PREFIX_SIZE]] = message.key
            simulation.reach_phase("vouch", self.plans[message.step_id].version)
        elif isinstance(message, Trace):
            self.traces[message.step_id, message.slice_index] = message
        elif isinstance(message, Assign) and message.critical_count < len(message.shards):
            simulation.reach_phase("audit", self.plans[message.step_id].version)

    def observe_reports(self, pipeline) -> None:
        """The leader's own dispatcher sends no frames, so reports are observed where they end."""
        handle_report = pipeline._handle_report

        def record_report(attempt, verifier, report, now):
            self.attestations += report.attestations
            handle_report(attempt, verifier, report, now)

        pipeline._handle_report = record_report

    def record_commit(self, record: VersionRecord, payload: bytes) -> Commit:
        plan = self._simulation.leader.core.pipeline.steps[0].attempt.plan
        attestations = tuple(a for a in self.attestations if a.step_id == plan.step_id)
        excluded_names = frozenset(self._simulation.storage.control.exclusions)
        return Commit(record, payload, plan, attestations, excluded_names)


def print_trace(simulation: "Simulation", describe_run: Callable[[], object]) -> None:
    """Run simulation. Even after an exception, print describe_run() and every frame and event."""
    lines = simulation.history.lines = []
    try:
        simulation.run_until()
    finally:
        for leader in simulation.leaders:
            lines += [f"{e.time:.6f} {e.kind}: {e.message}" for e in leader.events.recent]
        lines.sort(key=lambda line: float(line.split()[0]))
        print(pformat(describe_run()), *lines, sep="\n")


def describe_message(message: Message) -> str:
    """Return the type and the fields of message, with identifiers cut to six digits."""
    fields = []
    for name in message.__struct_fields__:
        value = getattr(message, name)
        if name not in ("signature", "spec", "update", "coefficients", "live_steps"):
            text = value.hex()[:6] if isinstance(value, bytes) else f"{value!s:.80}"
            fields.append(f"{name}={text}")
    return f"{type(message).__name__} {' '.join(fields)}"
