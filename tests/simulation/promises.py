"""Checks a finished simulation against the promises of docs/guarantees.md."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np

from gradcode.common.hashing import compute_digest, compute_short_digest
from gradcode.protocol.messages import Plan
from gradcode.training.chain import Checkpoint, advance_checkpoint, compute_step
from gradcode.training.shard import ShardResult
from gradcode.verification.check import SignedAttestation
from gradcode.verification.summary import summarize_shard
from simulation.cluster import Simulation
from simulation.history import Commit

# For each fingerprint key and shard, the signers of the true summary and those of false ones.
Signers = dict[tuple[bytes, int], tuple[set[str], set[str]]]


def list_violations(simulation: Simulation) -> list[str]:
    return [
        *_check_versions(simulation),
        *_check_budget(simulation),
        *_check_exclusions(simulation),
        *_check_ending(simulation),
    ]


def find_forged_version(simulation: Simulation) -> int | None:
    """Return the first saved version that differs from the computation in one process."""
    return next((c.record.version for c, _, is_true in _replay(simulation) if not is_true), None)


def _replay(simulation: Simulation) -> Iterator[tuple[Commit, Checkpoint, bool]]:
    """Yield each commit, its parent and whether it is right, up to the first that is wrong."""
    numerics, parent = simulation.job.numerics, simulation.initial
    for commit in simulation.history.commits:
        payload, loss, _ = compute_step(numerics, simulation.job.task, parent)
        child = advance_checkpoint(numerics, parent, payload)
        is_true = (commit.payload, commit.record.model_digest, commit.record.weights_id) == (
            numerics.encode_payload(payload),
            compute_digest(child.state.weights.data),
            child.weights_id,
        )
        is_true &= commit.record.metrics.loss == loss
        yield commit, parent, is_true
        if not is_true:
            return
        parent = child


def _classify_signers(
    simulation: Simulation,
    plan: Plan,
    attestations: Iterable[SignedAttestation],
    parent: Checkpoint,
) -> Signers:
    job = simulation.job
    weights, scales = simulation.weights[parent.weights_id], np.frombuffer(plan.scales, np.float32)
    signers: Signers = defaultdict(lambda: (set(), set()))
    for attestation in attestations:
        key, name = attestation.key, attestation.signer.name
        for shard, digest in zip(attestation.shards, attestation.digests, strict=True):
            is_false = False
            if name in simulation.liar_names:
                result = job.compute_shard(weights, plan.version, shard, scales)
                is_false = not isinstance(result, ShardResult) or (
                    digest != compute_short_digest(summarize_shard(job.layout, key, result))
                )
            signers[key, shard][is_false].add(name)
    return signers


def _classify_scale_signers(simulation: Simulation, saved: Plan, parent: Checkpoint) -> Signers:
    """Cover the attempts from whose verified sums the scales of saved may have been refined."""
    signers: Signers = {}
    payload, _, _ = compute_step(simulation.job.numerics, simulation.job.task, parent)
    if np.array_equal(np.frombuffer(saved.scales, np.float32), payload.scales):
        return signers  # Another attempt can affect only the scales, and those are correct.
    for plan in simulation.history.plans.values():
        if plan.parent_id == saved.parent_id and plan.scales != saved.scales:
            attestations = (a for a in simulation.history.attestations if a.step_id == plan.step_id)
            signers |= _classify_signers(simulation, plan, attestations, parent)
    return signers


def _check_versions(simulation: Simulation) -> Iterator[str]:
    coding, commits = simulation.spec.config.coding, simulation.history.commits
    versions = [commit.record.version for commit in commits]
    if versions != list(range(1, len(commits) + 1)):
        yield f"P2: the saved versions are {versions}"
    for commit, parent, is_true in _replay(simulation):
        version = commit.record.version
        signers = _classify_signers(simulation, commit.plan, commit.attestations, parent)
        for (_, shard), (truthful, lying) in signers.items():
            if truthful and (missed := lying - commit.excluded_names):
                yield f"P5: {sorted(missed)} lied about shard {shard} of version {version}"
        count = max(coding.max_liars, coding.max_colluders) + 1
        count = count if coding.audits is None else coding.max_liars + 1 + coding.audits
        if not is_true:
            signers |= _classify_scale_signers(simulation, commit.plan, parent)
        is_outvoted = any(not true and len(lying) >= count for true, lying in signers.values())
        if not is_true and not is_outvoted:
            yield f"P3, P7, P9: version {version} is wrong, and no {count} workers signed a lie"


def _check_budget(simulation: Simulation) -> Iterator[str]:
    for (worker, step_id), size in simulation.history.sent_bytes.items():
        if size > simulation.spec.byte_budget and worker.name not in simulation.liar_names:
            version = simulation.history.plans[step_id].version
            yield f"P6: {worker.name} sent {size} bytes for version {version}"


def _check_exclusions(simulation: Simulation) -> Iterator[str]:
    for name, exclusion in simulation.storage.control.exclusions.items():
        if name not in simulation.liar_names:
            yield f"P8: {name} is honest, but is excluded because it {exclusion.reason}"


def _check_ending(simulation: Simulation) -> Iterator[str]:
    record, saved_count = simulation.record, len(simulation.history.commits)
    if record.state == "running":
        yield f"P4: the job is stuck: {simulation.leader.core.describe_activity()[0]}"
    elif record.invalid_version is not None:
        if (find_forged_version(simulation) or saved_count + 1) > record.invalid_version:
            yield f"P9: the job halted, although version {record.invalid_version} is right"
    elif (record.state, saved_count) != ("finished", record.target_version):
        yield f"P4: the job is {record.state} at version {saved_count}: {record.message}"
