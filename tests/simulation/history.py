"""What an observer of the network and of storage sees in one simulation."""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pprint import pformat
from typing import TYPE_CHECKING

from blake3 import blake3
from msgspec import Struct

from gradcode.common.hashing import Buffer
from gradcode.protocol.evidence.proofs import AttestedShard, ReportedError
from gradcode.protocol.leader.step import Step
from gradcode.protocol.messages import (
    KEY_PREFIX_SIZE,
    Assign,
    Attestation,
    AttestationRequest,
    Encode,
    Message,
    Part,
    Plan,
    StepContext,
    SumOrder,
    Trace,
)
from gradcode.schema.records import VersionRecord
from gradcode.transport.frames import compute_wire_size, encode_header
from simulation.processes import Process

if TYPE_CHECKING:
    from simulation.cluster import Simulation


@dataclass(frozen=True)
class Commit:
    record: VersionRecord
    payload: bytes
    plan: Plan
    attestations: tuple[AttestedShard, ...]  # Those of the attempt that the leader had accepted.
    errors: tuple[ReportedError, ...]  # Likewise, its error reports.
    # The most workers that had sent the leader equal digests of each shard, under the last key.
    signers: tuple[frozenset[str], ...]


class History:
    def __init__(self, simulation: "Simulation") -> None:
        self._simulation = simulation
        self._trace_hash = blake3()
        self.lines: list[str] | None = None  # Set to a list to get one line per frame.
        self.plans: dict[bytes, Plan] = {}
        self.keys: dict[bytes, bytes] = {}  # By their prefix.
        self.step_ids: dict[bytes, bytes] = {}  # By key prefix.
        self.commits: list[Commit] = []
        self.recomputed_shards: set[tuple[str, bytes, int]] = set()  # With parent_id and scales.
        self._last_keys: dict[bytes, bytes] = {}  # By step_id.
        # By key prefix and shard: the senders of each digest that has reached a leader.
        self.signers: defaultdict[tuple[bytes, int], dict[bytes, set[str]]] = defaultdict(dict)
        self.sent_bytes: Counter[tuple[Process, int]] = Counter()  # By node and version.
        self.relay_budgets: Counter[tuple[Process, int]] = Counter()  # The largest ordered.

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
        plan = self.plans.get(getattr(message, "step_id", b""))
        version = plan.context.version if plan else getattr(message, "version", None)
        if sender.identity.role != "coordinator" and version is not None:
            self.sent_bytes[sender, version] += compute_wire_size(len(header), len(payload))
        if isinstance(message, SumOrder):
            key = receiver, message.version
            self.relay_budgets[key] = max(self.relay_budgets[key], message.byte_budget)
        self.record_order(message)

    def record_order(self, message: Message) -> None:
        match message:
            case Plan():
                self.plans[message.step_id] = message
                self._reach_phase("plan", message.step_id)
            case Encode(is_standing=False) | Part():
                self._reach_phase("encode", message.step_id)
            case AttestationRequest():
                self.keys[message.key[:KEY_PREFIX_SIZE]] = message.key
                self.step_ids[message.key[:KEY_PREFIX_SIZE]] = message.step_id
                self._last_keys[message.step_id] = message.key
                self._reach_phase("vouch", message.step_id)
            case Trace():
                self._reach_phase("trace", message.step_id)
            case Assign() if message.tasks and message.tasks[0].is_audit:
                self._reach_phase("audit", message.tasks[0].step_id)

    def record_receipt(self, leader: Process, sender: Process, message: Message) -> None:
        if isinstance(message, Attestation):
            for shard, digest in zip(message.shards, message.digests, strict=False):
                self.signers[message.key_prefix, shard].setdefault(digest, set()).add(sender.name)

    def record_recomputation(self, context: StepContext, shard: int) -> None:
        self.recomputed_shards.add((context.parent_id, context.scales, shard))

    def create_commit(self, step: Step, record: VersionRecord, payload: bytes) -> Commit:
        attestations = tuple(
            attestation
            for key_round in step.verifier._rounds.values()
            for shard_attestations in key_round.attestations.values()
            for attestation in shard_attestations
        )
        errors = tuple(
            ReportedError(step.attempt.members[name].identity, r.shard, r.kind, r.signature)
            for name, r in step.verifier.error_reports.items()
        )
        prefix = self._last_keys.get(step.step_id, b"")[:KEY_PREFIX_SIZE]
        signers = tuple(
            frozenset(max(self.signers[prefix, shard].values(), key=len, default=()))
            for shard in range(self._simulation.spec.shard_count)
        )
        return Commit(record, payload, step.attempt.plan, attestations, errors, signers)

    def _reach_phase(self, phase: str, step_id: bytes) -> None:
        if step_id in self.plans:
            self._simulation.reach_phase(phase, self.plans[step_id].context.version)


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


def describe_message(message: Struct) -> str:
    """Return the type and the fields of message, with identifiers cut to six digits."""
    fields = []
    for name in message.__struct_fields__:
        value = getattr(message, name)
        if name not in ("signature", "spec", "update", "scales", "nonce", "live_steps"):
            fields.append(f"{name}={_describe_value(value):.160}")
    return f"{type(message).__name__} {' '.join(fields)}"


def _describe_value(value: object) -> str:
    if isinstance(value, Struct):
        return f"({describe_message(value)})"
    if isinstance(value, tuple):
        return f"[{', '.join(map(_describe_value, value))}]"
    return value.hex()[:6] if isinstance(value, bytes) else str(value)
