"""Signed statements that only a recomputation can judge, and the fault proofs that it yields."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct

from gradcode.common.hashing import compute_short_digest
from gradcode.compression.packing import pack_integers
from gradcode.pki.credentials import Identity
from gradcode.protocol.decoder import IntegerArray
from gradcode.protocol.encoding import encode_part
from gradcode.protocol.inbox import is_part_signed
from gradcode.protocol.messages import ErrorReport, PartDigest, Plan
from gradcode.protocol.rounds import CodedRound
from gradcode.protocol.statements import (
    encode_attestation_statement,
    encode_error_statement,
    encode_part_statement,
)
from gradcode.training.shard import JobResources, ShardFailure, ShardResult
from gradcode.verification.check import SignedAttestation
from gradcode.verification.summary import summarize_shard

EVIDENCE_FORMAT = 1


@dataclass(frozen=True)
class FaultProof:
    """A signed statement that the coordinator's own computation contradicts."""

    signer: Identity
    reason: str
    statement: bytes
    signature: bytes
    details: Mapping[str, object]

    def encode_evidence(self, job_id: str, version: int, parent_id: str) -> bytes:
        evidence = {
            "format": EVIDENCE_FORMAT,
            "job_id": job_id,
            "version": version,
            "parent_weights_id": parent_id,
            "signer": self.signer,
            "reason": self.reason,
            "statement": self.statement,
            "signature": self.signature,
            **self.details,
        }
        return msgspec.json.format(msgspec.json.encode(evidence))


class RelayClaim(Struct, frozen=True, array_like=True):
    """A relay has signed that parts decode to a group sum with this digest."""

    signer: Identity
    statement: bytes
    signature: bytes
    slice_index: int
    digest: bytes
    parts: tuple[PartDigest, ...]


class GroupEvidence(Struct, array_like=True):
    group: int
    members: dict[str, Identity]
    rounds: dict[bytes, CodedRound]
    parts: list[PartDigest] = msgspec.field(default_factory=list)
    relay_claims: list[RelayClaim] = msgspec.field(default_factory=list)


class Dispute(Struct, array_like=True):
    """Self-contained, so that a later leader can judge it. Its parent is a verified version."""

    job_id: str
    version: int
    parent_id: str
    scales: bytes
    slice_count: int
    shards: tuple[int, ...]
    key: bytes | None = None  # Under which the shards are summarized.
    attestations: list[SignedAttestation] = msgspec.field(default_factory=list)
    error_report: tuple[Identity, ErrorReport] | None = None
    group: GroupEvidence | None = None
    needs_sums: bool = False  # Of the shards, in Verdict.group_sums.

    @property
    def has_evidence(self) -> bool:
        is_provable = self.error_report and self.error_report[1].kind != "error"
        return bool(self.attestations or is_provable or self.group)


def create_dispute(job_id: str, plan: Plan, shards: tuple[int, ...], **fields: Any) -> Dispute:
    context = (plan.version, plan.parent_id, plan.scales, plan.slice_count)
    return Dispute(job_id, *context, shards, **fields)


@dataclass
class Verdict:
    summaries: dict[int, bytes] = field(default_factory=dict)
    proofs: list[FaultProof] = field(default_factory=list)
    group_sums: list[bytes] = field(default_factory=list)  # Packed, by slice.
    failure: tuple[int, ShardFailure] | None = None


def prove_false_attestations(
    attestations: Iterable[SignedAttestation], shard: int, true_digest: bytes
) -> Iterator[FaultProof]:
    """true_digest is empty if the shard has no quantized gradient."""
    for attestation in attestations:
        if (digest := attestation.get_digest(shard)) != true_digest:
            yield FaultProof(
                attestation.signer,
                f"signed a wrong fingerprint of shard {shard}",
                encode_attestation_statement(
                    attestation.step_id, attestation.key, attestation.shards, attestation.digests
                ),
                attestation.signature,
                {
                    "shard": shard,
                    "key": attestation.key,
                    "signed_digest": digest.hex(),
                    "recomputed_digest": true_digest.hex(),
                },
            )


def judge_dispute(
    job: JobResources, dispute: Dispute, results: Mapping[int, ShardResult | ShardFailure]
) -> Verdict:
    """Judge all but the attestations, to which more may be added while this runs."""
    verdict, computed = Verdict(), {}
    for shard, result in sorted(results.items()):
        if isinstance(result, ShardFailure):
            return Verdict(failure=(shard, result))
        computed[shard] = result
        if dispute.key:
            verdict.summaries[shard] = summarize_shard(job.layout, dispute.key, result)
    if dispute.error_report and dispute.has_evidence:
        signer, report = dispute.error_report
        reason = f"signed a false report of {report.kind} values in shard {report.shard}"
        statement = encode_error_statement(report.step_id, report.shard, report.kind)
        details = {"shard": report.shard}
        verdict.proofs.append(FaultProof(signer, reason, statement, report.signature, details))
    slices = job.layout.split_slices(dispute.slice_count)
    if dispute.needs_sums:
        verdict.group_sums = [pack_integers(_add_shards(job, computed, s)) for s in slices]
    if dispute.group:
        verdict.proofs += _prove_false_messages(job, dispute.group, slices, computed)
    return verdict


def _add_shards(
    job: JobResources, results: Mapping[int, ShardResult], segments: range
) -> IntegerArray:
    total = np.zeros(job.layout.get_length(segments), np.int32)
    for result in results.values():
        total += result.quantized.gather_segments(job.layout, segments)
    return total


def _prove_false_messages(
    job: JobResources,
    evidence: GroupEvidence,
    slices: list[range],
    results: Mapping[int, ShardResult],
) -> Iterator[FaultProof]:
    wrong_parts = set()
    for part in dict.fromkeys(
        [*evidence.parts, *(p for c in evidence.relay_claims for p in c.parts)]
    ):
        if proof := _prove_false_part(job, evidence, slices, results, part):
            wrong_parts.add(part)
            yield proof
    prime = job.spec.code.prime
    for claim in evidence.relay_claims:
        is_known = all(part.round_id in evidence.rounds for part in claim.parts)
        if is_known and wrong_parts.isdisjoint(claim.parts):
            total = _add_shards(job, results, slices[claim.slice_index])
            # Right parts decode to the sum modulo the prime, even if that wraps around.
            digest = compute_short_digest(pack_integers((total + prime // 2) % prime - prime // 2))
            if digest != claim.digest:
                index = claim.slice_index
                reason = f"signed a sum of slice {index} that its signed inputs contradict"
                details = {"group": evidence.group, "recomputed_digest": digest.hex()}
                yield FaultProof(claim.signer, reason, claim.statement, claim.signature, details)


def _prove_false_part(
    job: JobResources,
    evidence: GroupEvidence,
    slices: list[range],
    results: Mapping[int, ShardResult],
    part: PartDigest,
) -> FaultProof | None:
    coded, index = evidence.rounds.get(part.round_id), part.slice_index
    combination = coded and coded.combinations.get(part.worker)
    if not (coded and combination and 0 <= index < len(slices)):
        return None
    header, signer = coded.header, evidence.members[part.worker]
    expected = encode_part(
        job.layout,
        [results[shard].quantized for shard in combination.shards],
        combination.coefficients,
        header.prime,
        header.segments or slices[index],
    )
    digest = compute_short_digest(expected)
    if digest == part.digest or not is_part_signed(signer, part):
        return None
    return FaultProof(
        signer,
        f"signed a wrong coded message for slice {index} of group {header.group}",
        encode_part_statement(header.round_id, index, part.digest),
        part.signature,
        {
            "round": msgspec.structs.asdict(header),
            "shards": combination.shards,
            "coefficients": np.frombuffer(combination.coefficients, np.uint16).tolist(),
            "signed_digest": part.digest.hex(),
            "recomputed_digest": digest.hex(),
        },
    )
