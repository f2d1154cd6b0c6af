"""Admits the parts that reach a relay or the leader, and acknowledges them to dispatchers."""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Container
from dataclasses import dataclass, field
from functools import partial

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.compression.layout import Layout
from gradcode.pki.credentials import Identity, verify_signature
from gradcode.protocol.decoder import get_part_size
from gradcode.protocol.environment import Environment
from gradcode.protocol.messages import Part, PartDigest, Receipt, Round
from gradcode.protocol.statements import encode_part_statement
from gradcode.schema.job import JobSpec
from gradcode.transport.frames import get_wire_size

MAX_EARLY_PARTS = 1024  # For each worker; their bytes are bounded by the bit budget.
MAX_EARLY_ROUNDS = 256
MAX_INLINE_BYTES = 256 << 10  # A larger part is hashed off the event loop.
Arrival = tuple[bytes, int, str]


@dataclass
class InboxStep:
    slices: list[range]
    rounds: dict[bytes, Round] = field(default_factory=dict)
    rounds_by_group: defaultdict[int, list[Round]] = field(
        default_factory=lambda: defaultdict(list)
    )
    received: set[Arrival] = field(default_factory=set)


def is_part_signed(signer: Identity, part: PartDigest) -> bool:
    statement = encode_part_statement(part.round_id, part.slice_index, part.digest)
    return verify_signature(signer.public_key, part.signature, statement)


def verify_part(signer: Identity, header: Part, payload: Buffer) -> PartDigest | None:
    digest = compute_short_digest(payload)
    part = PartDigest(signer.name, header.round_id, header.slice_index, digest, header.signature)
    return part if is_part_signed(signer, part) else None


class PartInbox:
    """Passes each worker's first valid part of a round and slice to accept_part."""

    def __init__(
        self,
        environment: Environment,
        spec: JobSpec,
        layout: Layout,
        accept_part: Callable[[Round, PartDigest, Buffer], None],
    ) -> None:
        self._environment = environment
        self._spec, self._layout = spec, layout
        self._accept_part = accept_part
        self.steps: dict[bytes, InboxStep] = {}
        self._unreported: defaultdict[tuple[str, bytes], list[Arrival]] = defaultdict(list)
        # Rounds and parts come from other senders than the plan, so they can overtake it.
        self._early_rounds: deque[Round] = deque(maxlen=MAX_EARLY_ROUNDS)
        self._early_parts: dict[str, deque[tuple[Identity, Part, Buffer]]] = {}
        self._early_bytes: Counter[str] = Counter()

    def open_step(self, step_id: bytes, slice_count: int, live_steps: Container[bytes]) -> None:
        self.steps = {key: step for key, step in self.steps.items() if key in live_steps}
        if step_id not in self.steps:
            self.steps[step_id] = InboxStep(self._layout.split_slices(slice_count))
            for header in [h for h in self._early_rounds if h.step_id == step_id]:
                self.handle_round(header)

    def handle_round(self, header: Round) -> None:
        if (step := self.steps.get(header.step_id)) is None:
            self._early_rounds.append(header)
        elif (previous := step.rounds.get(header.round_id)) is None or header.rejected_workers:
            if previous:
                step.rounds_by_group[header.group].remove(previous)
            step.rounds[header.round_id] = header
            step.rounds_by_group[header.group].append(header)
            for name in [name for name in header.workers if name in self._early_parts]:
                del self._early_bytes[name]
                for frame in self._early_parts.pop(name):
                    is_stale = frame[1].step_id not in self.steps
                    if not is_stale:
                        self.handle_part(*frame)

    def handle_part(self, sender: Identity, header: Part, payload: Buffer) -> None:
        step = self.steps.get(header.step_id)
        round_header = step and step.rounds.get(header.round_id)
        if not (step and round_header):
            self._keep_early_part(sender, header, payload)
            return
        index, arrival = header.slice_index, (header.round_id, header.slice_index, sender.name)
        if (
            not 0 <= index < len(step.slices)
            or sender.name not in round_header.workers
            or arrival in step.received
            or len(payload)
            != get_part_size(self._spec, self._layout, round_header, step.slices[index])
        ):
            return
        step.received.add(arrival)

        def accept_result(part: PartDigest | None) -> None:
            if part is not None and header.step_id in self.steps:
                self._unreported[round_header.dispatcher, header.step_id].append(arrival)
                self._accept_part(round_header, part, payload)

        verify = partial(verify_part, sender, header, payload)
        if len(payload) <= MAX_INLINE_BYTES:
            accept_result(verify())
        else:
            self._environment.submit("coding", verify, accept_result)

    def take_receipts(self) -> list[tuple[str, Receipt]]:
        """Return the parts that arrived since the last call, with the dispatcher of each."""
        unreported, self._unreported = self._unreported, defaultdict(list)
        return [(key[0], Receipt(key[1], tuple(items))) for key, items in unreported.items()]

    def _keep_early_part(self, sender: Identity, header: Part, payload: Buffer) -> None:
        name = sender.name
        parts = self._early_parts.setdefault(name, deque())
        parts.append((sender, header, payload))
        self._early_bytes[name] += get_wire_size(header, len(payload))
        while len(parts) > MAX_EARLY_PARTS or self._early_bytes[name] > self._spec.byte_budget:
            _, header, payload = parts.popleft()
            self._early_bytes[name] -= get_wire_size(header, len(payload))
