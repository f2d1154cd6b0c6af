"""Decodes one slice of one group from whichever rounds suffice first.

Relays and the leader run the same code.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from gradcode.coding import decode_messages, decode_shard_messages, get_message_size, pack_residues
from gradcode.common.hashing import Buffer
from gradcode.compression.layout import Layout
from gradcode.protocol.messages import PartDigest, Round
from gradcode.schema.job import JobSpec

STRIPE_BLOCK_LENGTH = 256
IntegerArray = NDArray[np.int32]


@dataclass(frozen=True)
class Inputs:
    """The parts from which one slice is decoded. rounds is from find_sufficient_rounds."""

    rounds: tuple[Round, ...]
    parts: tuple[tuple[PartDigest, Buffer], ...]


@dataclass(frozen=True)
class DecodedSlice:
    residues: NDArray[np.uint16]
    has_parity_errors: bool


def get_part_size(spec: JobSpec, layout: Layout, header: Round, segments: Sequence[int]) -> int:
    stripe_count = header.stripe_count * (spec.code.stripe_count if header.kind == "patch" else 1)
    length = layout.get_length(header.segments or segments)
    return get_message_size(length, stripe_count, header.prime)


def find_sufficient_rounds(
    rounds: Collection[Round],
    senders: Mapping[bytes, Collection[str]],
    failed_counts: Mapping[bytes, int],
) -> tuple[Round, ...] | None:
    """Return every shard's round, or a base round and the patches that it needs, or None.

    failed_counts holds, for each round, the number of messages that proved nothing.
    """
    shard_rounds = tuple(
        header
        for header in rounds
        if header.kind == "shard" and len(senders.get(header.round_id, ())) >= header.dimension
    )
    if shard_rounds and len(shard_rounds) == shard_rounds[0].shard_count:
        return shard_rounds
    for base in rounds:
        if base.kind in ("shard", "patch"):
            continue
        present = senders.get(base.round_id, ())
        required_count = max(
            base.dimension + base.parity_count, failed_counts.get(base.round_id, 0) + 1
        )
        if len(present) >= required_count:
            return (base,)
        patches = {
            patch.patched_worker: patch
            for patch in rounds
            if patch.kind == "patch"
            and base.kind == "first"
            and patch.patched_worker not in present
            and len(senders.get(patch.round_id, ())) >= patch.dimension
        }
        if len(present) + len(patches) >= required_count:
            return (base, *list(patches.values())[: required_count - len(present)])
    return None


class SliceDecoder:
    def __init__(self) -> None:
        self._parts: dict[bytes, dict[str, tuple[PartDigest, Buffer]]] = {}
        self.failed_counts: dict[bytes, int] = {}
        self.is_busy = False  # Inputs were taken, and have not been rejected.

    def add_part(self, part: PartDigest, payload: Buffer) -> None:
        self._parts.setdefault(part.round_id, {})[part.worker] = (part, payload)

    def take_inputs(self, rounds: Collection[Round]) -> Inputs | None:
        if self.is_busy:
            return None
        for header in rounds:
            for name in header.rejected_workers:
                self._parts.get(header.round_id, {}).pop(name, None)
        selected = find_sufficient_rounds(rounds, self._parts, self.failed_counts)
        if selected is None:
            return None
        self.is_busy = True
        parts = []
        for header in selected:
            entries = list(self._parts.get(header.round_id, {}).values())
            parts += entries[: header.dimension] if header.kind == "shard" else entries
        return Inputs(selected, tuple(parts))

    def reject_inputs(self, inputs: Inputs) -> None:
        """Wait for one more message after inputs proved nothing."""
        base_id = inputs.rounds[0].round_id
        message_count = sum(part.round_id == base_id for part, _ in inputs.parts)
        self.failed_counts[base_id] = message_count + len(inputs.rounds) - 1
        self.is_busy = False


def decode_inputs(inputs: Inputs, length: int, max_liars: int) -> DecodedSlice | None:
    """Return the residues of a slice of length values, or None if the parts prove nothing."""
    messages: dict[bytes, dict[int, Buffer]] = {header.round_id: {} for header in inputs.rounds}
    headers = {header.round_id: header for header in inputs.rounds}
    for part, payload in inputs.parts:
        index = headers[part.round_id].workers.index(part.worker)
        messages[part.round_id][index] = payload

    def decode_round(header: Round, decoded_length: int) -> DecodedSlice | None:
        decoded = decode_messages(
            messages[header.round_id],
            len(header.workers),
            header.dimension,
            header.stripe_count,
            header.prime,
            decoded_length,
            max_liars,
        )
        return None if decoded is None else DecodedSlice(decoded.residues, bool(decoded.liars))

    base, *patches = inputs.rounds
    if base.kind == "shard":
        code = (len(base.workers), base.stripe_count, base.prime)
        return DecodedSlice(decode_shard_messages(list(messages.values()), *code, length), False)
    block_count = -(-length // (STRIPE_BLOCK_LENGTH * base.stripe_count))
    for patch in patches:
        patched = decode_round(patch, block_count * STRIPE_BLOCK_LENGTH)
        if patched is None:
            return None
        index = base.workers.index(patch.patched_worker)
        messages[base.round_id][index] = pack_residues(patched.residues, base.prime)
    return decode_round(base, length)
