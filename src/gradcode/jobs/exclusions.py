"""Repeats the check of the proofs behind a job's exclusions."""

from collections.abc import Callable

import msgspec
import numpy as np

from gradcode.jobs.control_entry import read_control_state
from gradcode.jobs.reader import HistoryError, Log
from gradcode.pki.credentials import Identity
from gradcode.protocol.evidence.proofs import (
    Proof,
    Recomputation,
    check_proof,
    decode_proofs,
    get_disputed_shards,
    is_statement_signed,
)
from gradcode.protocol.statements import compute_step_id
from gradcode.schema.records import CONTROL_STREAM, Exclusion
from gradcode.training.chain import Checkpoint
from gradcode.training.shard import JobResources

# Returns the hexadecimal public keys that are recorded for a name and a key generation.
KeyLister = Callable[[str, int], list[str]]


async def list_exclusions(log: Log, job_id: str) -> list[Exclusion]:
    """Return every exclusion that job_id has caused, including incompatible and lifted ones."""
    control = await read_control_state(log, await log.read_head(CONTROL_STREAM))
    items = [*(item.exclusion for item in control.readmissions), *control.exclusions.values()]
    return [item for item in dict.fromkeys(items) if item.job_id == job_id]


async def read_proof(log: Log, exclusion: Exclusion) -> Proof | None:
    """Return None if the evidence has format 1. Raise HistoryError if it lacks the proof."""
    try:
        proofs = decode_proofs(bytes(await log.read_blob(exclusion.evidence)))
    except (KeyError, OSError, msgspec.DecodeError) as error:
        raise HistoryError(f"its evidence is missing or malformed: {error}") from error
    for proof in proofs:
        if proof.statement.signer.name == exclusion.name:
            return proof
    if proofs:
        raise HistoryError("its evidence holds no statement of that worker")
    return None


def verify_signer_key(signer: Identity, list_keys: KeyLister) -> bool:
    """Return False if no key of signer is recorded. Raise HistoryError if only others are."""
    keys = list_keys(signer.name, signer.key_generation)
    if keys and signer.public_key.hex() not in keys:
        raise HistoryError(
            f"its statement's key {signer.public_key.hex()} was never enrolled for that name"
        )
    return bool(keys)


def repeat_proof(job: JobResources, parent: Checkpoint, proof: Proof) -> bool:
    """Return whether the recomputation contradicts the statement of proof.

    Raise HistoryError unless that is a signed statement about the step after parent.
    """
    context, version = proof.context, parent.state.version + 1
    if (context.version, context.parent_id) != (version, parent.weights_id):
        raise HistoryError(f"its statement is not about the weights of version {version - 1}")
    start, stop = get_disputed_shards(proof.statement)
    is_signed = is_statement_signed(compute_step_id(context), proof.statement)
    if not (is_signed and 0 <= start < stop <= job.spec.shard_count):
        raise HistoryError("its statement has an invalid signature or shard")
    scales = np.frombuffer(context.scales, np.float32)
    results = {
        shard: job.compute_shard(parent.state.weights, version, shard, scales)
        for shard in range(start, stop)
    }
    return check_proof(proof, Recomputation(job, context, results)) is not None
