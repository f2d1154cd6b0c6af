"""check_proof accepts a signed false statement, and nothing else."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec.structs import replace as replace_fields
from protocol.protocol_fixtures import ONE_GROUP, create_identity
from simulation.cluster import Simulation
from simulation.processes import HashKey, use_hash_signatures

from gradcode.common.hashing import compute_short_digest
from gradcode.protocol.evidence.proofs import (
    AttestedShard,
    Proof,
    Recomputation,
    ReportedError,
    SentPart,
    check_proof,
    decode_proofs,
    encode_proof,
)
from gradcode.protocol.messages import LEADER, Part, SignedPart, StepContext
from gradcode.protocol.parts import encode_part
from gradcode.protocol.statements import (
    compute_step_id,
    encode_attestation_statement,
    encode_error_statement,
    encode_part_statement,
)
from gradcode.training.shard import ShardFailure
from gradcode.verification.summary import summarize_shard

KEY, FALSE_DIGEST = bytes(range(32)), bytes(16)
SIGNER = create_identity("worker-0")
sign_statement = HashKey(SIGNER.public_key).sign


@pytest.fixture
def truth():
    simulation = Simulation(ONE_GROUP)
    job, initial, scales = simulation.job, simulation.initial, simulation.probe_scales
    context = StepContext("job", 1, initial.weights_id, scales.tobytes(), b"nonce")
    results = {n: job.compute_shard(initial.state.weights, 1, n, scales) for n in range(2)}
    with use_hash_signatures():
        yield Recomputation(job, context, results)


def create_attestation(truth, is_true=False):
    summary = summarize_shard(truth.job.layout, KEY, truth.results[0]) if is_true else b""
    fields = (KEY, (1, 0), (FALSE_DIGEST, compute_short_digest(summary)))
    statement = encode_attestation_statement(compute_step_id(truth.context), *fields)
    return AttestedShard(SIGNER, 0, *fields, sign_statement(statement))


def create_part(truth, is_true=False, **changes):
    shards = [result.quantized for result in truth.results.values()]
    payload = encode_part(truth.job.spec, truth.job.layout, shards, 1, range(1))
    header = Part(compute_step_id(truth.context), (0, 2), 1, (0, 1), (), b"")
    header = replace_fields(header, **changes)
    digest = compute_short_digest(payload) if is_true else FALSE_DIGEST
    signature = sign_statement(encode_part_statement(header, digest))
    return SentPart(
        SIGNER, SignedPart(SIGNER.name, replace_fields(header, signature=signature), digest)
    )


def create_error_report(truth, kind="overflow"):
    statement = encode_error_statement(compute_step_id(truth.context), 0, kind)
    return ReportedError(SIGNER, 0, kind, sign_statement(statement))


with_each_statement = pytest.mark.parametrize(
    "create_statement", [create_attestation, create_part, create_error_report]
)


def check_statement(statement, truth):
    return check_proof(Proof(truth.context, statement), truth)


@with_each_statement
def test_a_false_statement_convicts_its_signer_also_from_stored_evidence(truth, create_statement):
    (proof,) = decode_proofs(encode_proof(Proof(truth.context, create_statement(truth))))
    assert check_proof(proof, truth) == SIGNER.name


@pytest.mark.parametrize("create_statement", [create_attestation, create_part])
def test_a_true_statement_is_refused(truth, create_statement):
    assert check_statement(create_statement(truth, is_true=True), truth) is None


@with_each_statement
def test_a_statement_under_another_key_is_refused(truth, create_statement):
    signer = replace_fields(SIGNER, public_key=KEY)
    assert check_statement(replace_fields(create_statement(truth), signer=signer), truth) is None


@with_each_statement
@pytest.mark.parametrize(
    "changes",
    [{"job_id": "other"}, {"version": 2}, {"parent_id": "other"}, {"scales": b""}, {"nonce": b""}],
    ids=lambda changes: next(iter(changes)),
)
def test_a_statement_about_another_context_is_refused(truth, create_statement, changes):
    other = Recomputation(truth.job, replace_fields(truth.context, **changes), truth.results)
    assert check_proof(Proof(other.context, create_statement(other)), truth) is None
    assert check_statement(create_statement(other), truth) is None


@with_each_statement
def test_a_recomputation_for_another_job_is_refused(truth, create_statement):
    other = Recomputation(truth.job, replace_fields(truth.context, job_id="other"), truth.results)
    assert check_statement(create_statement(other), other) is None


@with_each_statement
@pytest.mark.parametrize("kind", ["error", "unavailable"])
def test_a_recomputation_that_has_failed_proves_nothing(truth, create_statement, kind):
    statement = create_statement(truth)
    truth.results[0] = ShardFailure(kind, "")
    assert check_statement(statement, truth) is None


def test_an_overflow_contradicts_an_attestation_and_confirms_its_report(truth):
    truth.results[0] = ShardFailure("overflow", "")
    assert check_statement(create_attestation(truth), truth) == SIGNER.name
    assert check_statement(create_error_report(truth), truth) is None


@pytest.mark.parametrize(
    ("failure", "expected"),
    [(ShardFailure("overflow", "", (0,)), SIGNER.name), (ShardFailure("non_finite", ""), None)],
)
def test_part_of_a_failed_segment_is_false_only_after_an_overflow(truth, failure, expected):
    statement = create_part(truth, is_true=True)
    truth.results[0] = failure
    assert check_statement(statement, truth) == expected


def test_result_digest_of_an_overflowing_shard_covers_its_other_segments():
    simulation = Simulation(replace(ONE_GROUP, segment_count=2))
    job, weights, digests = simulation.job, simulation.initial.state.weights, []
    for factors in ((1e-6, 1), (1e-7, 1), (1e-6, 2)):
        result = job.compute_shard(weights, 1, 0, simulation.probe_scales * np.float32(factors))
        assert result.overflow_segments == (0,)
        digests.append(Recomputation(job, None, {0: result}).compute_result_digest(0))
    assert digests[0] == digests[1] != digests[2]


@pytest.mark.parametrize("kind", ["error", "unavailable"])
def test_a_report_of_a_local_failure_is_refused(truth, kind):
    assert check_statement(create_error_report(truth, kind), truth) is None


def test_an_attestation_of_other_shards_is_refused(truth):
    assert check_statement(replace_fields(create_attestation(truth), shard=3), truth) is None


@pytest.mark.parametrize("changes", [{"segments": (0, 9)}, {"point": -1}, {"wide_segments": (5,)}])
def test_a_malformed_part_is_refused(truth, changes):
    assert check_statement(create_part(truth, **changes), truth) is None


def test_a_part_that_differs_only_in_its_wide_segments_is_false(truth):
    assert check_statement(create_part(truth, True, wide_segments=(0,)), truth) == SIGNER.name


def test_a_lie_that_only_the_leader_and_an_excluded_liar_contradict_is_judged(truth):
    leader, other = Simulation(ONE_GROUP).leader, create_identity("worker-1")
    statement = create_attestation(truth)
    other_statement = replace_fields(statement, signer=other, digests=(FALSE_DIGEST,) * 2)
    leader.control.latest.exclusions[other.name] = None
    leader.core._disputes.add_statements(truth.context, [statement, other_statement], LEADER)
    leader.simulation.run_until_saved(2)
    assert SIGNER.name in leader.simulation.storage.control.exclusions
