"""Each test is named after a rule of verification.rule or verification.check."""

import numpy as np
import pytest
from simulation.schedule import Schedule

from gradcode.compression.layout import Layout
from gradcode.errors import InputError
from gradcode.job_file import load_job_config
from gradcode.pki.credentials import Identity
from gradcode.schema.config import CodingConfig
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import ShardResult
from gradcode.verification.check import Check, SignedAttestation
from gradcode.verification.summary import summarize_shard

KEY = bytes(range(32))
TRUE, FALSE = b"true", b"false"
MEMBERS, OTHERS = "abcdefghijklmnop", "ABCDEFGHIJKLMNOP"
SPEC = Schedule(coding=CodingConfig(), group_count=2, shards_per_group=2).create_spec()


def add_attestations(check, names, summary, shard=0):
    for name in names:
        signer, digests = Identity(name, "worker", "site", name, b""), (check.add_summary(summary),)
        check.add_attestation(SignedAttestation(signer, b"step", KEY, (shard,), digests, b""))


def create_check(names="", summary=TRUE):
    check = Check(SPEC, KEY, [set(MEMBERS), set(OTHERS)])
    add_attestations(check, names, summary)
    return check


def test_a_summary_is_accepted_from_max_liars_plus_one_members_of_the_group():
    check = create_check("abABC")
    assert check.unaccepted == {0, 1, 2, 3}
    add_attestations(check, "c", TRUE)
    assert (check.unaccepted, check.conflicts) == ({1, 2, 3}, set())


@pytest.mark.parametrize("names", ["abcABCDEFGH", "abcdefghijk", "ABCDEFGHabc"])
def test_a_shard_is_verified_by_its_eleventh_signer(names):
    check = create_check(names[:10])
    assert 0 in check.unverified
    add_attestations(check, names[10], TRUE)
    assert check.unverified == {1, 2, 3}


def test_no_number_of_other_workers_replaces_the_members_of_the_group():
    assert 0 in create_check("ab" + OTHERS).unverified


def test_one_identity_is_one_vote():
    assert 0 in create_check(2 * MEMBERS[:10]).unverified


def test_signers_of_different_summaries_do_not_add_up():
    check = create_check(MEMBERS[:10])
    add_attestations(check, OTHERS[:10], FALSE)
    assert 0 in check.unverified & check.conflicts


@pytest.mark.parametrize("error", [1, -1, 251, 2**31 - 1])
def test_accepted_fingerprints_must_add_up_to_the_claimed_sum(error):
    layout, check = Layout(SPEC.inputs.regions), create_check()
    vectors = np.random.default_rng(0).integers(-99, 0, (4, layout.padded_length), np.int16)
    for shard, values in enumerate(vectors):
        result = ShardResult(
            QuantizedShard(values, np.zeros(layout.segment_count, np.float32)), 0.5
        )
        add_attestations(check, "abcABC", summarize_shard(layout, KEY, result), shard)
    claims, total = check.get_claims(layout), vectors.sum(axis=0, dtype=np.int32)
    assert claims.loss == 2
    assert claims.find_wrong_segments(total, [0, 1], range(3)) == ()
    assert claims.find_wrong_segments(total, [1], range(3)) == (0, 1, 2)
    total[5000] += error
    assert claims.find_wrong_segments(total, [0, 1], range(3)) == (1,)
    assert claims.find_wrong_segments(total[4096:], [0, 1], range(1, 3)) == (1,)


def test_no_majority_settles_a_conflict():
    check = create_check(MEMBERS)
    add_attestations(check, "A", FALSE)
    add_attestations(check, OTHERS[1:], TRUE)
    assert check.conflicts == {0}


@pytest.mark.parametrize(("summary", "revision"), [(TRUE, 0), (FALSE, 1)])
def test_a_recomputation_verifies_a_shard_and_overrides_every_statement(summary, revision):
    check = create_check("abc", summary)
    add_attestations(check, "A", b"other")
    check.settle_shard(0, TRUE)
    assert 0 not in check.conflicts | check.unverified | check.unaccepted
    assert check.revision == revision


def test_only_a_false_statement_reopens_a_recomputed_shard():
    check = create_check("abc", FALSE)
    check.settle_shard(0, TRUE)
    add_attestations(check, "A", TRUE)
    assert check.conflicts == set()
    add_attestations(check, "B", FALSE)
    assert check.conflicts == {0}


@pytest.mark.parametrize(
    ("settings", "signer_count"),
    [
        ([], 11),
        (["max_colluders=20"], 21),
        (["max_colluders=0"], 3),
        (["max_liars=12"], 13),
        (["audits=1"], 4),
        (["audits=2", "max_colluders=4"], 5),
    ],
)
def test_the_count_follows_the_configuration(settings, signer_count):
    config = load_job_config(None, [f"coding.{setting}" for setting in settings])
    assert config.coding.signer_count == signer_count


def test_audits_and_max_colluders_must_agree():
    with pytest.raises(InputError, match=r"needs 11 signers .* gives 4"):
        load_job_config(None, ["coding.audits=1", "coding.max_colluders=10"])
