"""Checks a finished simulation against the promises of docs/guarantees.md."""

from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np

from gradcode.common.hashing import compute_digest, compute_short_digest
from gradcode.protocol.evidence.proofs import is_statement_signed
from gradcode.protocol.leader.status import describe_activity
from gradcode.protocol.messages import Plan
from gradcode.training.chain import Checkpoint, advance_checkpoint, compute_step
from gradcode.training.shard import ShardResult
from gradcode.verification.summary import summarize_shard
from simulation.cluster import Simulation
from simulation.history import Commit
from simulation.processes import use_hash_signatures

# For each fingerprint key and shard, the signers of the true summary and those of false ones.
Signers = dict[tuple[bytes, int], tuple[set[str], set[str]]]


def list_violations(simulation: Simulation) -> list[str]:
    return [
        *check_versions(simulation),
        *check_budgets(simulation, simulation.liar_names.__contains__),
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


def is_digest_true(
    simulation: Simulation, plan: Plan, parent: Checkpoint, key: bytes, shard: int, digest: bytes
) -> bool:
    job, scales = simulation.job, np.frombuffer(plan.context.scales, np.float32)
    result = job.compute_shard(parent.state.weights, plan.context.version, shard, scales)
    return isinstance(result, ShardResult) and digest == compute_short_digest(
        summarize_shard(job.layout, key, result)
    )


def _list_forged_shards(
    simulation: Simulation, commit: Commit, parent: Checkpoint, count: int
) -> Iterator[tuple[bytes, int]]:
    """Yield each key and shard of which count liars have signed one false summary.

    Another attempt counts only if the saved scales are wrong, since it can affect nothing else.
    """
    history, job = simulation.history, simulation.job
    scales = compute_step(job.numerics, job.task, parent)[0].scales.tobytes()
    for (prefix, shard), by_digest in history.signers.items():
        plan, key = history.plans.get(history.step_ids.get(prefix, b"")), history.keys.get(prefix)
        is_sibling = plan and plan.context.parent_id == parent.weights_id
        if plan == commit.plan or (is_sibling and commit.plan.context.scales != scales):
            for digest, names in by_digest.items():
                if len(names & simulation.liar_names) >= count and not is_digest_true(
                    simulation, plan, parent, key, shard, digest
                ):
                    yield key, shard


def _classify_signers(simulation: Simulation, commit: Commit, parent: Checkpoint) -> Signers:
    signers: Signers = defaultdict(lambda: (set(), set()))
    for item in commit.attestations:
        is_false = item.signer.name in simulation.liar_names and not is_digest_true(
            simulation, commit.plan, parent, item.key, item.shard, item.digest
        )
        signers[item.key, item.shard][is_false].add(item.signer.name)
    return signers


def _list_unexcluded_liars(
    simulation: Simulation, commit: Commit, signers: Signers, is_true: bool
) -> Iterator[tuple[list[str], int]]:
    """Yield the signers whose false statement the leader had seen beside a true one."""
    control = simulation.storage.control
    judged_names = {*control.exclusions, *(item.exclusion.name for item in control.readmissions)}
    for (_, shard), (truthful, lying) in signers.items():
        if truthful and (missed := lying - judged_names):
            yield sorted(missed), shard
    with use_hash_signatures():
        errors = [e for e in commit.errors if is_statement_signed(commit.plan.step_id, e)]
    for error in errors if is_true else ():
        if error.signer.name not in judged_names:
            yield [error.signer.name], error.shard


def check_versions(simulation: Simulation) -> Iterator[str]:
    coding, history = simulation.spec.config.coding, simulation.history
    versions = [commit.record.version for commit in history.commits]
    if versions != list(range(1, len(versions) + 1)):
        yield f"P2: the saved versions are {versions}"
    count = max(coding.max_liars, coding.max_colluders) + 1
    count = count if coding.audits is None else coding.max_liars + 1 + coding.audits
    for commit, parent, is_true in _replay(simulation):
        version, context = commit.record.version, commit.plan.context
        signers = _classify_signers(simulation, commit, parent)
        forged = [] if is_true else list(_list_forged_shards(simulation, commit, parent, count))
        if not is_true and not forged:
            yield f"P3, P7, P9: version {version} is wrong, and no {count} workers signed a lie"
        is_halted = (simulation.record.invalid_version or version + 1) <= version
        if forged and not is_halted and all(signers[key][False] for key in forged):
            yield f"P9: an honest signer contradicted version {version}, which is still in use"
        for names, shard in _list_unexcluded_liars(simulation, commit, signers, is_true):
            yield f"P5: {names} lied about shard {shard} of version {version}"
        for shard, names in enumerate(commit.signers):
            is_recomputed = (context.parent_id, context.scales, shard) in history.recomputed_shards
            if len(names) < count and not is_recomputed:
                yield f"P9: shard {shard} of version {version} has {len(names)} signers"


def check_budgets(simulation: Simulation, is_faulty: Callable[[str], bool]) -> Iterator[str]:
    for (node, version), size in simulation.history.sent_bytes.items():
        budget = simulation.history.relay_budgets[node, version]
        budget = simulation.spec.byte_budget if node.identity.role == "worker" else budget
        if size > budget > 0 and not is_faulty(node.name):
            yield f"P6: {node.name} sent {size} bytes for version {version}"


def _check_exclusions(simulation: Simulation) -> Iterator[str]:
    for name, exclusion in simulation.storage.control.exclusions.items():
        if name not in simulation.liar_names or simulation.clients[name].identity.role != "worker":
            yield f"P8: {name} is honest, but is excluded because it {exclusion.reason}"


def describe_wait(simulation: Simulation) -> str:
    core = simulation.leader.core
    return describe_activity(core.pipeline, core.fleet)[0]


def _check_ending(simulation: Simulation) -> Iterator[str]:
    record, saved_count = simulation.record, len(simulation.history.commits)
    if record.state == "running":
        yield f"P4: the job is stuck: {describe_wait(simulation)}"
    elif record.invalid_version is not None:
        if (find_forged_version(simulation) or saved_count + 1) > record.invalid_version:
            yield f"P9: the job halted, although version {record.invalid_version} is right"
    elif (record.state, saved_count) != ("finished", record.target_version):
        yield f"P4: the job is {record.state} at version {saved_count}: {record.message}"
