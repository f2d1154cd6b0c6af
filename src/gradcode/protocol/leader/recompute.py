"""The coordinator's own computation of disputed shards, and the evidence that it yields."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np
from numpy.typing import NDArray

from gradcode.common.hashing import compute_short_digest
from gradcode.pki.credentials import Identity
from gradcode.protocol.decoder import SignedPart
from gradcode.protocol.encoding import encode_part
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.messages import encode_part_statement
from gradcode.protocol.rounds import CodedRound
from gradcode.training.shard import ShardFailure
from gradcode.verification.check import summarize_shard

EVIDENCE_FORMAT = 1


@dataclass(frozen=True)
class Conviction:
    """A signed statement that the coordinator's own computation contradicts."""

    signer: Identity
    reason: str
    statement: bytes
    signature: bytes
    details: Mapping[str, object]

    def encode_evidence(self, attempt: Attempt) -> bytes:
        evidence = {
            "format": EVIDENCE_FORMAT,
            "job_id": attempt.spec.job_id,
            "version": attempt.plan.version,
            "parent_weights_id": attempt.plan.parent_id,
            "signer": self.signer,
            "reason": self.reason,
            "statement": self.statement,
            "signature": self.signature,
            **self.details,
        }
        return msgspec.json.format(msgspec.json.encode(evidence))


@dataclass
class Recomputation:
    summaries: dict[tuple[bytes, int], bytes] = field(default_factory=dict)  # By key and shard.
    convictions: list[Conviction] = field(default_factory=list)
    total: NDArray[np.int32] | None = None
    failure: tuple[int, ShardFailure] | None = None


def recompute_shards(
    attempt: Attempt,
    shards: Sequence[int],
    keys: Sequence[bytes],
    parts: Sequence[tuple[SignedPart, CodedRound]] | None = None,
) -> Recomputation:
    """Summarize shards under each key. With parts, also sum the shards and re-encode the parts."""
    result = Recomputation()
    quantized = {}
    for shard in shards:
        computed = attempt.job.compute_shard(
            attempt.parent.weights, attempt.plan.version, shard, attempt.scales
        )
        if isinstance(computed, ShardFailure):
            return Recomputation(failure=(shard, computed))
        for key in keys:
            result.summaries[key, shard] = summarize_shard(attempt.layout, key, computed.quantized)
        if parts is not None:
            quantized[shard] = computed.quantized
    if parts is None:
        return result
    result.total = np.zeros(attempt.layout.padded_length, np.int32)
    for vector in quantized.values():
        result.total += vector.values
    for part, coded in parts:
        header, slice_index = coded.header, part.header.slice_index
        combination = coded.combinations[part.signer.name]
        expected = encode_part(
            attempt.layout,
            [quantized[shard] for shard in combination.shards],
            combination.coefficients,
            header.prime,
            header.segments or attempt.slices[slice_index],
        )
        if (digest := compute_short_digest(expected)) != part.digest:
            result.convictions.append(
                Conviction(
                    part.signer,
                    f"signed a wrong coded message for slice {slice_index} of group {header.group}",
                    encode_part_statement(header.round_id, slice_index, part.digest),
                    part.header.signature,
                    {
                        "round": msgspec.structs.asdict(header),
                        "shards": combination.shards,
                        "coefficients": combination.coefficients.tolist(),
                        "signed_digest": part.digest.hex(),
                        "recomputed_digest": digest.hex(),
                    },
                )
            )
    return result
