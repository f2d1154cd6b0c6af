"""The one check behind every exclusion: a signed statement that a recomputation contradicts."""

from collections.abc import Mapping
from typing import Literal

import msgspec
from msgspec import Struct

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.pki.credentials import Identity, verify_signature
from gradcode.protocol.messages import Bounds, SignedPart, StepContext
from gradcode.protocol.parts import add_shards, encode_part, has_packed_parts, is_header_valid
from gradcode.protocol.residue_parts import encode_with_quotients
from gradcode.protocol.statements import (
    compute_step_id,
    encode_attestation_statement,
    encode_error_statement,
    encode_part_statement,
)
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import JobResources, ShardFailure, ShardResult
from gradcode.verification.check import KEY_SIZE
from gradcode.verification.summary import summarize_shard

EVIDENCE_FORMAT = 3
PROVABLE_ERROR_KINDS = ("overflow", "non_finite")


class AttestedShard(Struct, frozen=True, tag="attestation"):
    signer: Identity
    shard: int  # The one in dispute.
    key: bytes
    shards: tuple[int, ...]
    digests: tuple[bytes, ...]
    signature: bytes

    @property
    def digest(self) -> bytes:
        return self.digests[self.shards.index(self.shard)]


class SentPart(Struct, frozen=True, tag="part_3"):
    signer: Identity
    part: SignedPart


class SentResiduePart(SentPart, frozen=True, tag="part"):
    """From the evidence or the open disputes of releases up to 0.3.0, which did not pack parts."""


class ReportedError(Struct, frozen=True, tag="error"):
    signer: Identity
    shard: int
    kind: str
    signature: bytes


Statement = AttestedShard | SentPart | SentResiduePart | ReportedError


class Proof(Struct, frozen=True):
    """Self-contained: with the job and its saved versions, anyone can repeat check_proof."""

    context: StepContext
    statement: Statement
    format: int = EVIDENCE_FORMAT


class Recomputation:
    """A coordinator's own results for some shards of the step that context describes."""

    def __init__(
        self,
        job: JobResources,
        context: StepContext,
        results: Mapping[int, ShardResult | ShardFailure],
    ) -> None:
        self.job, self.context, self.results = job, context, results
        self._digests: dict[tuple[bytes, int], bytes | None] = {}

    def get_summary_digest(self, key: bytes, shard: int) -> bytes | None:
        """Return b"" if the shard has no quantized gradient, and None if that is unknown."""
        if (key, shard) not in self._digests:
            result = self.results[shard]
            if isinstance(result, ShardResult):
                digest = compute_short_digest(summarize_shard(self.job.layout, key, result))
                self._digests[key, shard] = digest
            else:
                self._digests[key, shard] = b"" if result.kind in PROVABLE_ERROR_KINDS else None
        return self._digests[key, shard]

    @property
    def decides_parts(self) -> bool:
        """Whether the results determine every part that an honest worker can sign."""
        return all(
            isinstance(r, ShardResult) or r.kind == "overflow" for r in self.results.values()
        )

    def find_values(self, shard: int, segments: range) -> QuantizedShard | None:
        """Return the shard's integers, or None if no honest worker has those of segments."""
        if isinstance(result := self.results[shard], ShardResult):
            return result.quantized
        has_overflow = any(index in segments for index in result.overflow_segments)
        return None if has_overflow else result.partial_shard

    def compute_result_digest(self, shard: int) -> bytes | None:
        """Return a digest of all that a statement about shard is compared with, if it is known."""
        result, layout = self.results[shard], self.job.layout
        if isinstance(result, ShardResult) or result.partial_shard is None:
            return self.get_summary_digest(bytes(KEY_SIZE), shard)
        segments = sorted(set(range(layout.segment_count)).difference(result.overflow_segments))
        gather = result.partial_shard.gather_segments
        digests = (compute_short_digest(gather(layout, [index]).tobytes()) for index in segments)
        return compute_short_digest(b"".join(digests))


def get_disputed_shards(statement: Statement) -> Bounds:
    if isinstance(statement, SentPart):
        return statement.part.header.bundle
    return statement.shard, statement.shard + 1


def describe_lie(statement: Statement) -> str:
    """Return a clause whose subject is the signer."""
    if isinstance(statement, AttestedShard):
        return f"signed a wrong fingerprint of shard {statement.shard}"
    if isinstance(statement, ReportedError):
        return f"signed a false report of {statement.kind} values in shard {statement.shard}"
    start, stop = statement.part.header.bundle
    shards = f"shard {start}" if stop == start + 1 else f"shards {start} to {stop - 1}"
    return f"signed a wrong coded message for {shards}"


def is_statement_signed(step_id: bytes, statement: Statement) -> bool:
    if isinstance(statement, AttestedShard):
        fields = (statement.key, statement.shards, statement.digests)
        signature, data = statement.signature, encode_attestation_statement(step_id, *fields)
        is_valid = len(fields[1]) == len(fields[2]) and statement.shard in statement.shards
    elif isinstance(statement, SentPart):
        header, kind = statement.part.header, str(statement.__struct_config__.tag)
        data = encode_part_statement(header, statement.part.digest, kind)
        signature, is_valid = header.signature, header.step_id == step_id
    else:
        data = encode_error_statement(step_id, statement.shard, statement.kind)
        signature, is_valid = statement.signature, statement.kind in PROVABLE_ERROR_KINDS
    return is_valid and verify_signature(statement.signer.public_key, signature, data)


def check_proof(proof: Proof, truth: Recomputation) -> str | None:
    """Return the name of the worker that proof shows to have lied, or None.

    The signer's key is the one with which that name's session authenticated to the leader. Nothing
    is inferred from what any other node has said.
    """
    statement, job = proof.statement, truth.job
    if proof.context != truth.context or proof.context.job_id != job.spec.job_id:
        return None
    if not is_statement_signed(compute_step_id(proof.context), statement):
        return None
    if isinstance(statement, AttestedShard):
        expected = truth.get_summary_digest(statement.key, statement.shard)
        is_false = expected is not None and expected != statement.digest
    elif isinstance(statement, ReportedError):
        is_false = isinstance(truth.results[statement.shard], ShardResult)
    else:
        is_false = _is_part_false(statement, truth)
    return statement.signer.name if is_false else None


def _is_part_false(statement: SentPart, truth: Recomputation) -> bool:
    job, part, header = truth.job, statement.part, statement.part.header
    if not (truth.decides_parts and is_header_valid(job.layout, header)):
        return False
    spec, layout, segments = job.spec, job.layout, range(*header.segments)
    values = [truth.find_values(shard, segments) for shard in range(*header.bundle)]
    if len(shards := [item for item in values if item is not None]) < len(values):
        return True
    payload: Buffer
    if isinstance(statement, SentResiduePart) and has_packed_parts(spec):
        total = add_shards(layout, shards, segments)
        wide, payload = encode_with_quotients(spec.code, layout, total, header.point, segments)
    else:
        wide, payload = (), encode_part(spec, layout, shards, header.point, segments)
    return (wide, compute_short_digest(payload)) != (header.wide_segments, part.digest)


def encode_proof(proof: Proof) -> bytes:
    """The fields before those of the proof are for readers."""
    context, statement = proof.context, proof.statement
    heading = {"job_id": context.job_id, "version": context.version, "signer": statement.signer}
    document = heading | {"reason": describe_lie(statement)} | msgspec.structs.asdict(proof)
    return msgspec.json.format(msgspec.json.encode(document))


class _EvidenceFormat(Struct):
    format: Literal[1, 2, 3]


def decode_proofs(evidence: bytes) -> list[Proof]:
    """Return the proofs in an exclusion's evidence, or raise msgspec.DecodeError.

    Evidence of format 1 has none.
    """
    document = msgspec.json.decode(evidence)
    return [
        msgspec.convert(item, Proof)
        for item in (document if isinstance(document, list) and document else [document])
        if msgspec.convert(item, _EvidenceFormat).format > 1
    ]
