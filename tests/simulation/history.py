"""What an observer of the network and of storage sees in one simulation."""

from collections import Counter
from dataclasses import dataclass
from typing import TYPE_CHECKING

from blake3 import blake3

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.protocol.messages import (
    Encode,
    FingerprintRequest,
    Message,
    Plan,
    Vouch,
    encode_vouch_statement,
)
from gradcode.schema.records import VersionRecord
from gradcode.transport.frames import compute_wire_size, encode_header
from gradcode.verification.check import SUMMARY_BYTES_PER_SEGMENT
from simulation.processes import Process

if TYPE_CHECKING:
    from simulation.cluster import Simulation


@dataclass(frozen=True)
class ReceivedVouch:
    signer: str
    message: Vouch
    summaries: tuple[bytes, ...]
    is_audit: bool


@dataclass(frozen=True)
class Commit:
    record: VersionRecord
    payload: bytes
    plan: Plan
    vouches: tuple[ReceivedVouch, ...]  # Those of the attempt that the leader had by then.
    excluded_names: frozenset[str]  # Durable by then.


class History:
    def __init__(self, simulation: "Simulation") -> None:
        self._simulation = simulation
        self._trace_hash = blake3()
        self.lines: list[str] | None = None  # Set to a list to get one line per frame.
        self.plans: dict[bytes, Plan] = {}
        self.commits: list[Commit] = []
        self.vouches: list[ReceivedVouch] = []
        self.sent_bytes: Counter[tuple[Process, bytes]] = Counter()  # By worker and step_id.
        self.requests: dict[tuple[str, bytes, bytes, tuple[int, ...]], FingerprintRequest] = {}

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
        elif isinstance(message, FingerprintRequest):
            self.requests[receiver.name, message.step_id, message.key, message.shards] = message
            version = self.plans[message.step_id].version
            simulation.reach_phase("audit" if message.is_audit else "vouch", version)

    def record_delivery(self, sender: Process, message: Message, payload: Buffer) -> None:
        """Keep the first validly signed answer to a fingerprint request."""
        if not isinstance(message, Vouch):
            return
        fields = (message.step_id, message.key, message.shards)
        size = SUMMARY_BYTES_PER_SEGMENT * self._simulation.job.layout.segment_count
        summaries = tuple(bytes(payload[i : i + size]) for i in range(0, len(payload), size))
        statement = encode_vouch_statement(*fields, tuple(map(compute_short_digest, summaries)))
        request = self.requests.get((sender.name, *fields))
        is_complete = len(payload) == size * len(message.shards)
        if request and is_complete and message.signature == sender.sign(statement):
            del self.requests[(sender.name, *fields)]
            self.vouches.append(ReceivedVouch(sender.name, message, summaries, request.is_audit))

    def record_commit(self, record: VersionRecord, payload: bytes) -> Commit:
        plan = self._simulation.leader.core.pipeline.steps[0].attempt.plan
        vouches = tuple(vouch for vouch in self.vouches if vouch.message.step_id == plan.step_id)
        excluded_names = frozenset(self._simulation.storage.control.exclusions)
        return Commit(record, payload, plan, vouches, excluded_names)


def describe_message(message: Message) -> str:
    """Return the type and the fields of message, with identifiers cut to six digits."""
    fields = []
    for name in message.__struct_fields__:
        value = getattr(message, name)
        if name not in ("signature", "spec", "update", "coefficients", "live_steps"):
            text = value.hex()[:6] if isinstance(value, bytes) else f"{value!s:.80}"
            fields.append(f"{name}={text}")
    return f"{type(message).__name__} {' '.join(fields)}"
