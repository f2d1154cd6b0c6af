"""One slice of one lane at a relay: the parts that have arrived, and the work on them."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.compression.layout import Layout
from gradcode.compression.packing import pack_integers
from gradcode.pki.credentials import verify_signature
from gradcode.protocol.messages import Bounds, SignedPart, SumOrder, SumTask
from gradcode.protocol.parts import (
    IntegerArray,
    ReceivedPart,
    are_parts_consistent,
    decode_parts,
    list_decodable_subsets,
)
from gradcode.protocol.statements import encode_part_statement
from gradcode.schema.job import JobSpec
from gradcode.verification.fingerprint import compute_fingerprints

# Returns the integers around which a bundle's segments are lifted, if not zeros.
ReferenceSource = Callable[[Bounds, range], IntegerArray | None]
Evidence = tuple[SignedPart, ...]


def digest_part(part: ReceivedPart) -> SignedPart:
    return SignedPart(part.sender, part.header, compute_short_digest(part.payload))


def is_part_signed(public_key: bytes, part: SignedPart) -> bool:
    statement = encode_part_statement(part.header, part.digest)
    return bool(public_key) and verify_signature(public_key, part.header.signature, statement)


class Adder:
    """The running sum of a slice. One executor task at a time may use it."""

    def __init__(
        self,
        spec: JobSpec,
        layout: Layout,
        segments: range,
        bundles: Sequence[Bounds],
        get_reference: ReferenceSource,
    ) -> None:
        self._spec, self._layout, self._segments = spec, layout, segments
        self._bundles, self._get_reference = bundles, get_reference
        self.length = layout.get_length(segments)
        self._total: IntegerArray | None = None
        self.valid_parts: dict[Bounds, list[ReceivedPart]] = {bundle: [] for bundle in bundles}
        self.used_parts: dict[Bounds, list[ReceivedPart]] = {}
        self._spare_parts: list[ReceivedPart] = []
        self._conflicts: dict[Bounds, Evidence] = {}  # Of bundles that false parts have blocked.

    @property
    def has_spare_parts(self) -> bool:
        return bool(self._spare_parts)

    def add_parts(self, parts: Sequence[ReceivedPart], keys: Mapping[str, bytes]) -> Buffer | None:
        """Add each bundle that parts make decodable. Return the packed sum if that completes it."""
        for part in parts:
            bundle = part.header.bundle
            if bundle in self.used_parts:
                self._spare_parts.append(part)
            elif is_part_signed(keys.get(part.sender, b""), digest_part(part)):
                self.valid_parts[bundle].append(part)
                self._add_bundle(bundle)
        if self._total is None or len(self.used_parts) < len(self._bundles):
            return None
        total, self._total = self._total, None
        return pack_integers(total)

    def list_conflicts(self) -> list[Evidence]:
        """Return parts of each bundle that has enough, but of unequal sizes or with bad bytes.

        Honest senders pack the same bytes, so at least one part of each entry is false.
        """
        return list(self._conflicts.values())

    def _add_bundle(self, bundle: Bounds) -> None:
        """Try to decode bundle with its newest part."""
        valid, count = self.valid_parts[bundle], self._spec.code.stripe_count
        suspects: list[ReceivedPart] = []
        for selected in list_decodable_subsets(valid, count):
            reference = self._get_reference(bundle, self._segments)
            total = decode_parts(self._spec, self._layout, selected, reference, self._total)
            if total is not None:
                self._total, self.used_parts[bundle] = total, selected
                self._spare_parts += [p for p in valid if not any(p is s for s in selected)]
                return
            suspects = selected
        if bundle in self._conflicts or len(valid) < count:
            return
        same = [part for part in valid if len(part.payload) == len(valid[0].payload)]
        if others := [part for part in valid if len(part.payload) != len(valid[0].payload)]:
            suspects = suspects or [same[0], *others, *same[1:]][: count + 1]
        if suspects:
            self._conflicts[bundle] = tuple(map(digest_part, suspects))

    def check_parity(self, keys: Mapping[str, bytes]) -> list[Evidence]:
        """Return the parts of each bundle in which a signed spare part contradicts the others."""
        spare_parts, self._spare_parts, conflicts = self._spare_parts, [], []
        for spare in spare_parts:
            used = self.used_parts[spare.header.bundle]
            if not are_parts_consistent(self._spec, self._layout, used, spare):
                evidence = tuple(map(digest_part, [*used, spare]))
                if is_part_signed(keys.get(spare.sender, b""), evidence[-1]):
                    conflicts.append(evidence)
        return conflicts

    def trace_bundles(self, key: bytes, expected: bytes) -> list[Evidence]:
        """Return the parts of each bundle whose sum lacks its expected fingerprints."""
        rows = np.frombuffer(expected, np.uint64).reshape(-1, len(self._segments))
        wrong = []
        for bundle, row in zip(self._bundles, rows, strict=False):
            if parts := self.used_parts.get(bundle):
                reference = self._get_reference(bundle, self._segments)
                values = decode_parts(self._spec, self._layout, parts, reference)
                assert values is not None  # They have been decoded before.
                if (compute_fingerprints(key, values, self._layout, self._segments) != row).any():
                    wrong.append(tuple(map(digest_part, parts)))
        return wrong


@dataclass(eq=False)
class SliceSum:
    order: SumOrder
    task: SumTask
    adder: Adder
    parts: dict[tuple[str, Bounds], ReceivedPart] = field(default_factory=dict)
    new_parts: list[ReceivedPart] = field(default_factory=list)  # Not yet passed to the adder.
    is_busy: bool = False
    first_part_at: float | None = None
    packed: Buffer | None = None
    child_terms: dict[int, Buffer] = field(default_factory=dict)  # By lane, at a root.
    sent_task: SumTask | None = None
