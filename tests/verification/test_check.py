"""Each test is named after a rule of verification.check."""

import numpy as np
import pytest
from simulation.schedule import Schedule

from gradcode.common.hashing import compute_short_digest
from gradcode.compression.layout import Layout
from gradcode.pki.credentials import Identity
from gradcode.schema.config import CodingConfig
from gradcode.training.numerics import QuantizedShard
from gradcode.verification.check import Check, SignedVouch, summarize_shard

KEY = bytes(range(32))
TRUE, FALSE = b"true", b"false"


def create_spec(audits=1):
    coding = CodingConfig(max_liars=2, audits=audits)
    return Schedule(coding=coding, group_count=2, shards_per_group=2).create_spec()


def add_vouches(check, names, summary, shard=0, is_assigned_auditor=False):
    for name in names:
        signer = Identity(name, "worker", "site", name, b"")
        vouch = SignedVouch(signer, b"step", KEY, (shard,), (compute_short_digest(summary),), b"")
        check.add_vouch(vouch, [summary], is_assigned_auditor)


def create_vouched_check(summary=TRUE, audits=1):
    check = Check(create_spec(audits), KEY)
    add_vouches(check, "abc", summary)
    return check


def list_contradicted_names(check, summary):
    return [vouch.signer.name for vouch in check.settle_shard(0, summary)]


def test_a_shard_is_vouched_by_max_liars_plus_one_signers():
    check = Check(create_spec(), KEY)
    add_vouches(check, "ab", TRUE)
    assert check.unvouched == {0, 1, 2, 3}
    add_vouches(check, "c", TRUE)
    assert (check.unvouched, check.disputed) == ({1, 2, 3}, set())


def test_one_identity_is_one_vote():
    check = Check(create_spec(), KEY)
    add_vouches(check, "aabb", TRUE)
    assert 0 in check.unvouched


def test_signers_of_different_summaries_do_not_add_up():
    check = Check(create_spec(), KEY)
    add_vouches(check, "ab", TRUE)
    add_vouches(check, "cd", FALSE)
    assert 0 in check.unvouched & check.disputed


@pytest.mark.parametrize("error", [1, -1, 251, 2**31 - 1])
def test_vouched_fingerprints_must_add_up_to_the_claimed_sum(error):
    spec = create_spec()
    layout, check = Layout(spec.inputs.regions), Check(spec, KEY)
    vectors = np.random.default_rng(0).integers(-99, 0, (4, layout.padded_length), np.int16)
    for shard, values in enumerate(vectors):
        quantized = QuantizedShard(values, np.zeros(layout.segment_count, np.float32))
        add_vouches(check, "abc", summarize_shard(layout, KEY, quantized), shard)
    claims, total = check.get_claims(layout), vectors.sum(axis=0, dtype=np.int32)
    assert claims.find_wrong_segments(total, [0, 1], range(3)) == ()
    assert claims.find_wrong_segments(total, [1], range(3)) == (0, 1, 2)
    total[5000] += error
    assert claims.find_wrong_segments(total, [0, 1], range(3)) == (1,)
    assert claims.find_wrong_segments(total[4096:], [0, 1], range(1, 3)) == (1,)


@pytest.mark.parametrize("audits", [1, 2])
def test_a_shard_is_audited_once_enough_assigned_auditors_agree(audits):
    check = create_vouched_check(audits=audits)
    for name in "xy"[:audits]:
        assert 0 in check.unaudited
        add_vouches(check, name, TRUE, is_assigned_auditor=True)
    assert check.unaudited == {1, 2, 3}


def test_a_volunteer_or_a_replaced_auditor_cannot_approve():
    check = create_vouched_check()
    add_vouches(check, "xyz", TRUE)
    assert 0 in check.unaudited


def test_a_voucher_cannot_audit_its_own_shard():
    check = create_vouched_check()
    add_vouches(check, "a", TRUE, is_assigned_auditor=True)
    assert 0 in check.unaudited


def test_an_auditor_counts_once():
    check = create_vouched_check(audits=2)
    add_vouches(check, "xx", TRUE, is_assigned_auditor=True)
    assert 0 in check.unaudited


def test_dissent_from_anyone_after_the_audit_is_a_dispute():
    check = create_vouched_check(FALSE)
    add_vouches(check, "x", FALSE, is_assigned_auditor=True)
    add_vouches(check, "y", TRUE)
    assert check.disputed == {0}


def test_no_majority_settles_a_dispute():
    check = create_vouched_check()
    add_vouches(check, "x", FALSE)
    add_vouches(check, "defghijk", TRUE, is_assigned_auditor=True)
    assert check.disputed == {0}


def test_a_recomputation_overrides_every_statement():
    check = create_vouched_check(FALSE)
    add_vouches(check, "x", FALSE, is_assigned_auditor=True)
    add_vouches(check, "y", TRUE)
    assert list_contradicted_names(check, TRUE) == list("abcx")
    assert 0 not in check.disputed | check.unaudited | check.unvouched
    assert (check.take_false_claim(), check.take_false_claim()) == (True, False)


def test_false_dissent_convicts_the_dissenter_and_keeps_the_claim():
    check = create_vouched_check()
    add_vouches(check, "x", FALSE, is_assigned_auditor=True)
    assert list_contradicted_names(check, TRUE) == ["x"]
    assert not check.take_false_claim()


def test_only_a_false_statement_reopens_a_recomputed_shard():
    check = create_vouched_check(FALSE)
    check.settle_shard(0, TRUE)
    add_vouches(check, "x", TRUE)
    assert check.disputed == set()
    add_vouches(check, "y", FALSE)
    assert check.disputed == {0}
